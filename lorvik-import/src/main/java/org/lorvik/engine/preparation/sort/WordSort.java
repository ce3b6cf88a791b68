package org.lorvik.engine.preparation.sort;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** A stable radix sort of off-heap words, which works on heap arrays that fit in the L2 cache. */
public final class WordSort implements AutoCloseable {
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_TOP_DIGIT_BITS = 7;
  private static final int MAX_CHUNK_COUNT = 1 << 16;
  private static final int BUCKET_COUNT_SHIFT = 14;

  private final BufferManager manager;
  private final int[] positions = new int[1 << MAX_DIGIT_BITS];
  private long[] chunk = new long[0];
  private long[] otherChunk = new long[0];
  private NativeBuffer scratch;
  private long resultAddress;
  private int firstBit;

  public WordSort(BufferManager manager) {
    this.manager = manager;
    scratch = manager.allocateBuffer(0);
  }

  /** Copies {@code count} off-heap words from index {@code first} to {@code target[start]}. */
  public static void loadWords(long address, long first, long[] target, int start, int count) {
    MemorySegment.copy(
        getSegment(address, first, count),
        ValueLayout.JAVA_LONG_UNALIGNED,
        0,
        target,
        start,
        count);
  }

  /** Copies {@code count} words from {@code source[start]} to the off-heap index {@code first}. */
  public static void storeWords(long[] source, int start, long address, long first, int count) {
    MemorySegment.copy(
        source,
        start,
        getSegment(address, first, count),
        ValueLayout.JAVA_LONG_UNALIGNED,
        0,
        count);
  }

  /**
   * Passes the words through {@code conversion}, and sorts the results by their bits from {@code
   * newFirstBit} up to {@code endBit}.
   */
  public void sortWords(
      NativeBuffer words,
      int count,
      int newFirstBit,
      int endBit,
      ObjIntConsumer<long[]> conversion) {
    if (chunk.length < Math.min(count, MAX_CHUNK_COUNT)) {
      chunk = new long[(int) Math.min(2L * count, MAX_CHUNK_COUNT)];
      otherChunk = new long[chunk.length];
    }
    if (count > chunk.length && scratch.getSize() < words.getSize()) {
      NativeBuffer larger = manager.allocateBuffer(words.getSize());
      scratch.close();
      scratch = larger;
    }
    resultAddress = words.getAddress();
    firstBit = newFirstBit;
    sortRange(resultAddress, 0, count, endBit, conversion);
  }

  @Override
  public void close() {
    scratch.close();
  }

  /** Sorts words that are equal from {@code endBit} up into the same indexes of the result. */
  private void sortRange(
      long source, int start, int end, int endBit, ObjIntConsumer<long[]> conversion) {
    if (end - start > chunk.length && endBit > firstBit) {
      splitRange(source, start, end, endBit, conversion);
      return;
    }
    for (int first = start; first < end; first += chunk.length) {
      int count = loadChunk(source, first, end, conversion);
      int maxDigitBits = Math.clamp(BitPacking.countBits(count) - 1, 4, MAX_DIGIT_BITS);
      for (int shift = firstBit; shift < endBit; ) {
        int digitBits = Math.ceilDiv(endBit - shift, Math.ceilDiv(endBit - shift, maxDigitBits));
        sortChunkByDigit(count, shift, (1 << digitBits) - 1);
        shift += digitBits;
      }
      storeWords(chunk, 0, resultAddress, first, count);
    }
  }

  /** Moves the words to the other off-heap buffer by their top digit, and sorts each bucket. */
  private void splitRange(
      long source, int start, int end, int endBit, ObjIntConsumer<long[]> conversion) {
    long target = source == resultAddress ? scratch.getAddress() : resultAddress;
    int usefulBits = BitPacking.countBits((end - start) >> BUCKET_COUNT_SHIFT);
    int shift = Math.max(firstBit, endBit - Math.min(usefulBits, MAX_TOP_DIGIT_BITS));
    int mask = (1 << (endBit - shift)) - 1;
    int[] bucketEnds = new int[mask + 1];
    for (int first = start; first < end; first += chunk.length) {
      countDigits(chunk, loadChunk(source, first, end, conversion), shift, mask, bucketEnds);
    }
    convertCountsToStarts(bucketEnds, mask, start);
    for (int first = start; first < end; first += chunk.length) {
      sortChunkByDigit(loadChunk(source, first, end, conversion), shift, mask);
      for (int digit = 0, chunkStart = 0; digit <= mask; chunkStart = positions[digit++]) {
        storeWords(chunk, chunkStart, target, bucketEnds[digit], positions[digit] - chunkStart);
        bucketEnds[digit] += positions[digit] - chunkStart;
      }
    }
    for (int digit = 0, first = start; digit <= mask; first = bucketEnds[digit++]) {
      sortRange(target, first, bucketEnds[digit], shift, (_, _) -> {});
    }
  }

  private int loadChunk(long source, int first, int end, ObjIntConsumer<long[]> conversion) {
    int count = Math.min(chunk.length, end - first);
    loadWords(source, first, chunk, 0, count);
    conversion.accept(chunk, count);
    return count;
  }

  /** Leaves each digit's end index in the positions. */
  private void sortChunkByDigit(int count, int shift, int mask) {
    Arrays.fill(positions, 0, mask + 1, 0);
    countDigits(chunk, count, shift, mask, positions);
    convertCountsToStarts(positions, mask, 0);
    long[] sorted = otherChunk;
    scatterWords(chunk, count, shift, mask, positions, sorted);
    otherChunk = chunk;
    chunk = sorted;
  }

  private static MemorySegment getSegment(long address, long first, int count) {
    return NativeMemory.getSegment(address + first * Long.BYTES, (long) count * Long.BYTES);
  }

  private static void countDigits(long[] words, int count, int shift, int mask, int[] counts) {
    for (int index = 0; index < count; index++) {
      counts[(int) (words[index] >>> shift) & mask]++;
    }
  }

  private static void convertCountsToStarts(int[] counts, int mask, int firstStart) {
    for (int digit = 0, start = firstStart; digit <= mask; digit++) {
      int count = counts[digit];
      counts[digit] = start;
      start += count;
    }
  }

  private static void scatterWords(
      long[] words, int count, int shift, int mask, int[] starts, long[] target) {
    for (int index = 0; index < count; index++) {
      long word = words[index];
      target[starts[(int) (word >>> shift) & mask]++] = word;
    }
  }
}
