package org.lorvik.engine.preparation.ids;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RadixSort;
import org.lorvik.formats.generator.SplitMix;

/**
 * Copies and sorts off-heap strings.
 *
 * <p>An entry is two int32 (the length, and a field of the owner) and the bytes, padded to whole
 * words with at least one zero. Ids hold no zero byte, so words compare like the strings, and no
 * comparison needs a length.
 */
public final class StringEntries {
  /** A sort record is a key and an entry's address. */
  public static final long RECORD_BYTES = 2 * Long.BYTES;

  public static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private record Range(int start, int count, int wordIndex) {}

  private StringEntries() {}

  public static int countWords(int length) {
    return 2 + (length >>> 3);
  }

  /** Writes an entry, and returns a hash of the string. */
  public static int writeEntry(byte[] bytes, int start, int length, long entry, long seed) {
    NativeMemory.setInt(entry, 0, length);
    int wholeWordCount = length >>> 3;
    long hash = seed;
    for (int index = 0; index < wholeWordCount; index++) {
      long word = (long) WORDS.get(bytes, start + index * Long.BYTES);
      NativeMemory.setLong(entry + Long.BYTES, index, word);
      hash = ((hash ^ word) * HASH_MULTIPLIER) ^ Math.multiplyHigh(hash ^ word, HASH_MULTIPLIER);
    }
    long lastWord = readPartialWord(bytes, start + wholeWordCount * Long.BYTES, length & 7);
    NativeMemory.setLong(entry + Long.BYTES, wholeWordCount, lastWord);
    return (int) SplitMix.mixBits(hash ^ lastWord);
  }

  /** Copies an entry's string to {@code buffer}, or to a new array if that is too small. */
  public static byte[] readEntry(long entry, byte[] buffer) {
    int length = NativeMemory.getInt(entry, 0);
    byte[] bytes = length > buffer.length ? new byte[2 * length] : buffer;
    MemorySegment.copy(
        NativeMemory.getSegment(entry + Long.BYTES, length),
        ValueLayout.JAVA_BYTE,
        0,
        bytes,
        0,
        length);
    return bytes;
  }

  public static long getEntry(long records, int index) {
    return NativeMemory.getLong(records + index * RECORD_BYTES, 1);
  }

  public static void setEntry(long records, int index, long entry) {
    NativeMemory.setLong(records + index * RECORD_BYTES, 1, entry);
  }

  /**
   * Sorts records stably by their entries' first word, each tie by the next word, and so on. Space
   * for as many records again must follow them.
   */
  public static void sortRecords(long records, int count) {
    RadixSort sort = new RadixSort(2, 1);
    ArrayDeque<Range> ranges = new ArrayDeque<>(List.of(new Range(0, count, 1)));
    while (!ranges.isEmpty()) {
      Range range = ranges.pop();
      long first = records + range.start() * RECORD_BYTES;
      loadKeys(first, range.count(), range.wordIndex());
      sort.sortRecords(first, records + count * RECORD_BYTES, range.count());
      pushTies(first, range, ranges);
    }
  }

  /**
   * Returns a buffer of at least {@code requiredBytes} with the content of {@code entries}, and
   * closes that.
   */
  public static NativeBuffer growBuffer(
      NativeBuffer entries, long usedBytes, long requiredBytes, long maxBytes) {
    // The last copy is made early, while the old and the new buffer fit in memory together.
    NativeBuffer larger =
        entries
            .getManager()
            .allocateBuffer(
                requiredBytes < maxBytes / 16
                    ? 2 * requiredBytes
                    : Math.max(requiredBytes, maxBytes + maxBytes / 16));
    NativeMemory.copyBytes(
        entries.getAddress(), larger.getAddress(), Math.min(entries.getSize(), usedBytes));
    entries.close();
    return larger;
  }

  private static void loadKeys(long records, int count, int wordIndex) {
    for (int index = 0; index < count; index++) {
      long word = NativeMemory.getLong(getEntry(records, index), wordIndex);
      NativeMemory.setLong(
          records + index * RECORD_BYTES, 0, Long.reverseBytes(word) ^ Long.MIN_VALUE);
    }
  }

  private static void pushTies(long records, Range range, ArrayDeque<Range> ranges) {
    for (int start = 0, end; start < range.count(); start = end) {
      long key = NativeMemory.getLong(records + start * RECORD_BYTES, 0);
      end = start + 1;
      while (end < range.count() && NativeMemory.getLong(records + end * RECORD_BYTES, 0) == key) {
        end++;
      }
      // Strings that end in this word are equal.
      if (end - start > 1 && (byte) key != 0) {
        ranges.push(new Range(range.start() + start, end - start, range.wordIndex() + 1));
      }
    }
  }

  private static long readPartialWord(byte[] bytes, int start, int byteCount) {
    if (start + Long.BYTES <= bytes.length) {
      return (long) WORDS.get(bytes, start) & ((1L << (Byte.SIZE * byteCount)) - 1);
    }
    long word = 0;
    for (int index = byteCount - 1; index >= 0; index--) {
      word = word << 8 | (bytes[start + index] & 255L);
    }
    return word;
  }
}
