package org.lorvik.engine.graph;

import java.io.IOException;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;

/**
 * The out-edges or in-edges of one partition, each row sorted by target and then by weight bits.
 *
 * <p>DEGREES holds one int32 per vertex and a final 0. TARGETS holds {@link #getTargetBitCount}
 * bits per edge, least significant first. WEIGHTS holds one double per edge.
 */
public final class Adjacency implements AutoCloseable {
  private final OwnedBuffers buffers;
  private final long offsetsAddress;
  private final long targetsAddress;
  private final long weightsAddress;
  private final int targetBitCount;
  private final long targetMask;

  Adjacency(
      OwnedBuffers buffers,
      SectionTable table,
      int partition,
      long graphVertexCount,
      boolean withWeights)
      throws IOException {
    this.buffers = buffers;
    offsetsAddress = buffers.loadPayload(table, SectionKind.DEGREES, partition);
    targetsAddress = buffers.loadPayload(table, SectionKind.TARGETS, partition);
    weightsAddress = withWeights ? buffers.loadPayload(table, SectionKind.WEIGHTS, partition) : 0;
    targetBitCount = getTargetBitCount(graphVertexCount);
    targetMask = (1L << targetBitCount) - 1;
    int vertexCount = table.getElementCount(SectionKind.DEGREES, partition);
    for (int vertex = 0, offset = 0; vertex <= vertexCount; vertex++) {
      int degree = NativeMemory.getInt(offsetsAddress, vertex);
      NativeMemory.setInt(offsetsAddress, vertex, offset);
      offset += degree;
    }
  }

  /** Returns the width of a stored target. */
  public static int getTargetBitCount(long graphVertexCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(graphVertexCount - 1);
  }

  /** Returns the index of a vertex's first edge, or the edge count for the vertex count. */
  public int getFirstEdge(int vertex) {
    return NativeMemory.getInt(offsetsAddress, vertex);
  }

  public int getDegree(int vertex) {
    return getFirstEdge(vertex + 1) - getFirstEdge(vertex);
  }

  /** Returns the dense global index of the edge's other endpoint. */
  public long getTarget(int edge) {
    long bitOffset = (long) edge * targetBitCount;
    long word = NativeMemory.getLongAtOffset(targetsAddress, bitOffset >>> 3);
    return (word >>> (bitOffset & 7)) & targetMask;
  }

  /**
   * Reads the first and last bytes of edges {@code [start, end)}, which brings them to the cache.
   */
  public long prefetchEdges(int start, int end) {
    long sum = getTarget(start) + getTarget(Math.max(start, end - 1));
    if (weightsAddress != 0) {
      int last = Math.max(start, end - 1);
      sum +=
          NativeMemory.getLong(weightsAddress, start)
              + NativeMemory.getLong(weightsAddress, last)
              + NativeMemory.getLong(weightsAddress, (start + last) >>> 1);
    }
    return sum;
  }

  /**
   * Returns the first of the edges {@code [start, end)} whose target has its bit set, or {@code
   * end}.
   */
  public int findMarkedEdge(int start, int end, long bitmap) {
    long targets = targetsAddress;
    long mask = targetMask;
    int step = targetBitCount;
    long endOffset = (long) end * step;
    int edge = start;
    // Most rows are short, and a loop that the compiler cannot count has no set-up cost.
    for (long offset = (long) start * step; offset != endOffset; offset += step, edge++) {
      long target = (NativeMemory.getLongAtOffset(targets, offset >>> 3) >>> (offset & 7)) & mask;
      int word = (int) (target >>> 6);
      if ((NativeMemory.getLong(bitmap, word) >>> target & 1) != 0) {
        break;
      }
    }
    return edge;
  }

  /** Returns the edge's weight, or 1 if no weights were loaded. */
  public double getWeight(int edge) {
    return weightsAddress == 0 ? 1 : NativeMemory.getDouble(weightsAddress, edge);
  }

  @Override
  public void close() {
    buffers.freeBuffers();
  }
}
