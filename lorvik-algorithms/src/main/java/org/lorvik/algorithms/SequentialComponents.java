package org.lorvik.algorithms;

import java.util.function.IntPredicate;
import org.lorvik.algorithms.louvain.KeyTable;
import org.lorvik.api.Direction;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.IntArray;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.PartitionEdges;
import org.lorvik.api.Schema;

/**
 * Collects a subgraph in one partition, which finds its strong components by Tarjan's algorithm.
 */
final class SequentialComponents {
  // A row is a vertex's index, id and out-degree, and then its neighbors' indexes.
  private static final int HEADER_LENGTH = 3;
  // The low link of a vertex whose component is complete. That of an unvisited vertex is 0.
  private static final int DONE = Integer.MAX_VALUE;

  private final LongChannel labels;
  private final PartitionChannel rows;

  /** A vertex receives its component's smallest id on {@code labels}, unless that is its own. */
  SequentialComponents(Schema schema, LongChannel labels) {
    this.labels = labels;
    rows = schema.addPartitionChannel("subgraph_rows");
  }

  void sendEdges(GraphPartition partition, IntPredicate containsPosition) {
    PartitionEdges edges = partition.getEdges(Direction.OUT);
    int receiver = partition.findPartition(0);
    long firstIndex = partition.getFirstVertexIndex(partition.getNumber());
    for (int position = 0; position < partition.getVertexCount(); position++) {
      if (containsPosition.test(position)) {
        int start = edges.getFirstEdge(position);
        int end = edges.getFirstEdge(position + 1);
        partition.sendToPartition(rows, receiver, firstIndex + position);
        partition.sendToPartition(rows, receiver, partition.getVertexId(position));
        partition.sendToPartition(rows, receiver, (long) end - start);
        for (int edge = start; edge < end; edge++) {
          partition.sendToPartition(rows, receiver, edges.getNeighborIndex(edge));
        }
      }
    }
  }

  /** Called in the superstep after {@link #sendEdges}. */
  void sendLabels(GraphPartition partition) {
    Search search = new Search(partition);
    for (int vertex = 0; vertex < search.vertices.getCount(); vertex++) {
      if (search.lowLinks.getInt(vertex) == 0) {
        search.searchFrom(vertex);
      }
    }
  }

  /** A depth-first search without recursion. Vertices are numbered in the order of their rows. */
  private final class Search {
    private final GraphPartition partition;
    private final LongMessages messages;
    private final KeyTable vertices;
    // Where each vertex's row starts in the messages, and then their count.
    private final IntArray rowStarts;
    private final IntArray nextEntries;
    // A visited vertex's own link is its height on the stack, from 1.
    private final IntArray lowLinks;
    private final IntArray stack;
    private final IntArray path;
    private int stackHeight;

    Search(GraphPartition partition) {
      this.partition = partition;
      messages = partition.getMessages(rows);
      vertices = SmallestIds.createTable(partition);
      rowStarts = partition.createScratchArray(IntArray.class, 0);
      for (int start = 0;
          start < messages.getCount();
          start += HEADER_LENGTH + (int) messages.getLong(start + 2)) {
        vertices.internKey(messages.getLong(start));
        rowStarts.addInt(start);
      }
      rowStarts.addInt(messages.getCount());
      nextEntries = partition.createScratchArray(IntArray.class, vertices.getCount());
      lowLinks = partition.createScratchArray(IntArray.class, vertices.getCount());
      stack = partition.createScratchArray(IntArray.class, vertices.getCount());
      path = partition.createScratchArray(IntArray.class, vertices.getCount());
    }

    void searchFrom(int root) {
      visitVertex(root, 0);
      for (int depth = 0; depth >= 0; ) {
        int vertex = path.getInt(depth);
        int child = findUnvisitedNeighbor(vertex);
        if (child >= 0) {
          visitVertex(child, ++depth);
        } else {
          depth--;
          int height = lowLinks.getInt(vertex) - 1;
          if (stack.getInt(height) == vertex) {
            popComponent(height);
          }
        }
      }
    }

    private void visitVertex(int vertex, int depth) {
      path.setInt(depth, vertex);
      stack.setInt(stackHeight++, vertex);
      lowLinks.setInt(vertex, stackHeight);
      nextEntries.setInt(vertex, rowStarts.getInt(vertex) + HEADER_LENGTH);
    }

    /**
     * Returns -1 if none is left. The next call starts at the same edge, and takes its low link.
     */
    private int findUnvisitedNeighbor(int vertex) {
      for (int entry = nextEntries.getInt(vertex), end = rowStarts.getInt(vertex + 1);
          entry < end;
          entry++) {
        int neighbor = vertices.findKey(messages.getLong(entry));
        int lowLink = neighbor < 0 ? DONE : lowLinks.getInt(neighbor);
        if (lowLink == 0) {
          nextEntries.setInt(vertex, entry);
          return neighbor;
        }
        lowLinks.setInt(vertex, Math.min(lowLinks.getInt(vertex), lowLink));
      }
      return -1;
    }

    private void popComponent(int height) {
      long smallestId = Long.MAX_VALUE;
      for (int index = height; index < stackHeight; index++) {
        smallestId = Math.min(smallestId, getId(stack.getInt(index)));
      }
      while (stackHeight > height) {
        int vertex = stack.getInt(--stackHeight);
        lowLinks.setInt(vertex, DONE);
        if (getId(vertex) != smallestId) {
          partition.sendToVertex(labels, vertices.getKey(vertex), smallestId);
        }
      }
    }

    private long getId(int vertex) {
      return messages.getLong(rowStarts.getInt(vertex) + 1);
    }
  }
}
