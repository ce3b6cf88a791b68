package org.lorvik.engine.channel.monotone;

import java.util.Arrays;

/** A binary min-heap of vertices by rank. The order of equal ranks depends only on the calls. */
final class VertexHeap {
  private long[] ranks = new long[256];
  private int[] vertices = new int[ranks.length];
  private int size;

  int getSize() {
    return size;
  }

  long getMinRank() {
    return ranks[0];
  }

  void addVertex(int vertex, long rank) {
    if (size == ranks.length) {
      ranks = Arrays.copyOf(ranks, 2 * size);
      vertices = Arrays.copyOf(vertices, 2 * size);
    }
    siftUp(size++, vertex, rank);
  }

  int removeMinVertex() {
    int minVertex = vertices[0];
    int last = --size;
    // The last entry usually belongs near a leaf, so the descent does not compare with it.
    int index = 0;
    for (int child = 1; child < last; child = 2 * index + 1) {
      child -= (int) CandidateTable.maskLess(ranks[Math.min(child + 1, last - 1)], ranks[child]);
      ranks[index] = ranks[child];
      vertices[index] = vertices[child];
      index = child;
    }
    siftUp(index, vertices[last], ranks[last]);
    return minVertex;
  }

  void clearVertices() {
    size = 0;
  }

  private void siftUp(int start, int vertex, long rank) {
    int index = start;
    for (int parent = (index - 1) >> 1;
        index > 0 && rank < ranks[parent];
        parent = (index - 1) >> 1) {
      ranks[index] = ranks[parent];
      vertices[index] = vertices[parent];
      index = parent;
    }
    ranks[index] = rank;
    vertices[index] = vertex;
  }
}
