package org.lorvik.engine.graph;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.lorvik.engine.memory.NativeBuffer;

/**
 * Finds the rows of an {@link Adjacency} that have a target in a bitmap. Most searches end within
 * two edges, so a dense array of each row's <i>head</i> saves a cache miss per row.
 *
 * <p>A head has the first target, the second if both fit, and two flags.
 */
public final class RowSearch {
  private static final int HAS_EDGE_BIT = 62;
  private static final int HAS_TAIL_BIT = 63;

  private final Adjacency edges;
  private final long heads;
  private final int headLength;
  private final int secondShift;
  private final long targetMask;

  /** Fills {@code buffer}, which has one int64 per row. */
  RowSearch(Adjacency edges, int targetBitCount, NativeBuffer buffer) {
    this.edges = edges;
    this.heads = buffer.getAddress();
    this.headLength = 2 * targetBitCount <= HAS_EDGE_BIT ? 2 : 1;
    this.secondShift = (headLength - 1) * targetBitCount;
    this.targetMask = (1L << targetBitCount) - 1;
    int vertexCount = (int) (buffer.getSize() / Long.BYTES);
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      setLong(heads, vertex, buildHead(edges.getFirstEdge(vertex), edges.getDegree(vertex)));
    }
  }

  /**
   * Adds each vertex of the bitmap {@code candidates} that has a target in {@code marks} to the
   * bitmap {@code found}.
   *
   * @param scratch space for {@code 2 * Long.SIZE} int64
   */
  public void findRows(long candidates, long found, int wordCount, long marks, long scratch) {
    int tailCount = 0;
    for (int word = 0; word < wordCount; word++) {
      long hits = getLong(found, word);
      long tails = 0;
      long block = heads + (long) word * Long.SIZE * Long.BYTES;
      for (long bits = getLong(candidates, word) & ~hits; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        long head = getLong(block, bit);
        long mark =
            readMark(marks, head & targetMask) | readMark(marks, head >>> secondShift & targetMask);
        hits |= (mark & head >>> HAS_EDGE_BIT & 1) << bit;
        tails |= head >>> HAS_TAIL_BIT << bit;
      }
      setLong(found, word, hits);
      for (tails &= ~hits; tails != 0; tails &= tails - 1) {
        setLong(scratch, tailCount++, (long) word * Long.SIZE + Long.numberOfTrailingZeros(tails));
      }
      if (tailCount >= Long.SIZE || word == wordCount - 1) {
        searchTails(scratch, tailCount, found, marks);
        tailCount = 0;
      }
    }
  }

  private void searchTails(long vertices, int count, long found, long marks) {
    edges.prefetchRows(vertices, 0, count);
    for (int index = 0; index < count; index++) {
      int vertex = (int) getLong(vertices, index);
      int end = edges.getFirstEdge(vertex + 1);
      if (edges.findMarkedEdge(edges.getFirstEdge(vertex) + headLength, end, marks) != end) {
        setLong(found, vertex >>> 6, getLong(found, vertex >>> 6) | 1L << vertex);
      }
    }
  }

  private long buildHead(int edge, int degree) {
    if (degree == 0) {
      return 0;
    }
    return edges.getTarget(edge)
        | edges.getTarget(edge + Math.min(degree, headLength) - 1) << secondShift
        | 1L << HAS_EDGE_BIT
        | (long) ((headLength - degree) >>> 31) << HAS_TAIL_BIT;
  }

  /** Returns the target's bit as the lowest one. */
  private static long readMark(long marks, long target) {
    return getLong(marks + (target >>> 6) * Long.BYTES, 0) >>> target;
  }
}
