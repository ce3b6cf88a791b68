package org.lorvik.engine.graph;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;

/**
 * The out-edges or in-edges of one partition, each row sorted by target and then by weight bits.
 *
 * <p>DEGREES holds one int32 per vertex and a final 0. TARGETS holds {@link #getTargetBitCount}
 * bits per edge, least significant first. WEIGHTS holds one double per edge.
 */
public final class Adjacency implements AutoCloseable {
  /** The rows that fit in the cache between their prefetch and their use. */
  public static final int PREFETCH_ROW_COUNT = 64;

  private final OwnedBuffers buffers;
  private final BufferGroup edgesGroup;
  private final long offsetsAddress;
  private final long targetsAddress;
  private final long weightsAddress;
  private final int targetBitCount;
  private final long targetMask;
  private final int vertexCount;
  private @Nullable RowSearch rowSearch;
  private @Nullable BufferGroup headsGroup;

  // Keeps the compiler from removing the loads of a prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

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
    edgesGroup = buffers.groupNewBuffers();
    targetBitCount = getTargetBitCount(graphVertexCount);
    targetMask = (1L << targetBitCount) - 1;
    vertexCount = table.getElementCount(SectionKind.DEGREES, partition);
    for (int vertex = 0, offset = 0; vertex <= vertexCount; vertex++) {
      int degree = NativeMemory.getInt(offsetsAddress, vertex);
      NativeMemory.setInt(offsetsAddress, vertex, offset);
      offset += degree;
    }
  }

  /** Returns the width of a stored target. */
  public static int getTargetBitCount(long graphVertexCount) {
    return BitPacking.countBits(graphVertexCount - 1);
  }

  /** Returns the index of a vertex's first edge, or the edge count for the vertex count. */
  public int getFirstEdge(int vertex) {
    return NativeMemory.getInt(offsetsAddress, vertex);
  }

  int getDegree(int vertex) {
    return getFirstEdge(vertex + 1) - getFirstEdge(vertex);
  }

  /** Returns the dense global index of the edge's other endpoint. */
  public long getTarget(int edge) {
    long bitOffset = (long) edge * targetBitCount;
    long word = NativeMemory.getLong(targetsAddress + (bitOffset >>> 3), 0);
    return (word >>> (bitOffset & 7)) & targetMask;
  }

  /** Fills {@code [0, count)} of the arrays with the edges from {@code firstEdge} on. */
  public void getEdges(int firstEdge, int count, long[] targets, long[] weightBits) {
    BitPacking.unpackValues(
        targetsAddress, (long) firstEdge * targetBitCount, targetBitCount, targets, 0, count);
    if (weightsAddress == 0) {
      Arrays.fill(weightBits, 0, count, Double.doubleToRawLongBits(1));
    } else {
      BitPacking.unpackValues(
          weightsAddress, (long) firstEdge * Long.SIZE, Long.SIZE, weightBits, 0, count);
    }
  }

  /**
   * Brings the rows of {@code vertices[start, end)} to the cache. Each row of a sparse frontier
   * misses it, and these loops have no unpredictable branch, so their misses overlap.
   */
  public void prefetchRows(long vertices, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += getFirstEdge((int) NativeMemory.getLong(vertices, index));
    }
    for (int index = start; index < end; index++) {
      int vertex = (int) NativeMemory.getLong(vertices, index);
      int first = getFirstEdge(vertex);
      int last = Math.max(first, getFirstEdge(vertex + 1) - 1);
      sum += getTarget(first) + getTarget(last);
      if (weightsAddress != 0) {
        sum +=
            NativeMemory.getLong(weightsAddress, first)
                + NativeMemory.getLong(weightsAddress, last)
                + NativeMemory.getLong(weightsAddress, (first + last) >>> 1);
      }
    }
    prefetchSum = sum;
  }

  /**
   * Returns the first of the edges {@code [start, end)} whose target has its bit set, or {@code
   * end}.
   */
  int findMarkedEdge(int start, int end, long bitmap) {
    long targets = targetsAddress;
    long mask = targetMask;
    int step = targetBitCount;
    long endOffset = (long) end * step;
    int edge = start;
    // Most rows are short, and a loop that the compiler cannot count has no set-up cost.
    for (long offset = (long) start * step; offset != endOffset; offset += step, edge++) {
      long target = (NativeMemory.getLong(targets + (offset >>> 3), 0) >>> (offset & 7)) & mask;
      int word = (int) (target >>> 6);
      if ((NativeMemory.getLong(bitmap, word) >>> target & 1) != 0) {
        break;
      }
    }
    return edge;
  }

  /**
   * Sets the bit of each target of the edges {@code [start, end)}, up to the first one outside
   * {@code [startIndex, endIndex)}. Returns that edge, or {@code end}.
   *
   * @param bitmap the address that vertex 0 has in it
   */
  public int markTargets(int start, int end, long bitmap, long startIndex, long endIndex) {
    long targets = targetsAddress;
    long mask = targetMask;
    int step = targetBitCount;
    long endOffset = (long) end * step;
    int edge = start;
    for (long offset = (long) start * step; offset != endOffset; offset += step, edge++) {
      long target = (NativeMemory.getLong(targets + (offset >>> 3), 0) >>> (offset & 7)) & mask;
      if (Long.compareUnsigned(target - startIndex, endIndex - startIndex) >= 0) {
        break;
      }
      long word = bitmap + (target >>> 6) * Long.BYTES;
      NativeMemory.setLong(word, 0, NativeMemory.getLong(word, 0) | 1L << target);
    }
    return edge;
  }

  /** Returns the search of these rows, which the first call builds. */
  public RowSearch getRowSearch() {
    if (rowSearch == null) {
      NativeBuffer heads =
          buffers.addBuffer(
              edgesGroup.getManager().allocateBuffer((long) vertexCount * Long.BYTES));
      rowSearch = new RowSearch(this, targetBitCount, heads);
      heads.sealContent();
      headsGroup = buffers.groupNewBuffers();
      headsGroup.transferPinToWorkingSet();
    }
    Objects.requireNonNull(headsGroup).pinInWorkingSet();
    return rowSearch;
  }

  /** Returns the edge's weight, or 1 if no weights were loaded. */
  public double getWeight(int edge) {
    return weightsAddress == 0 ? 1 : NativeMemory.getDouble(weightsAddress, edge);
  }

  /** Pins the edges in this thread's working set. */
  public void pinEdges() {
    edgesGroup.pinInWorkingSet();
  }

  /** Lets the sections be evicted after this thread's working set. See {@link #pinEdges}. */
  public void makeEvictable() {
    buffers.transferPins();
  }

  @Override
  public void close() {
    buffers.freeBuffers();
  }
}
