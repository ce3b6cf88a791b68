package org.lorvik.engine.memory;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;

/**
 * Writes a base value and then a {@link ColumnCodec} column, in which that value takes no data
 * bytes. A marker such as "unreached" would otherwise widen every block that has one to 8 bytes.
 */
public final class PropertyCodec {
  private static final int MAX_SAMPLE_COUNT = 256;

  private PropertyCodec() {}

  public static long getMaxEncodedSize(int count) {
    return Long.BYTES + ColumnCodec.getMaxEncodedSize(count);
  }

  /** Returns the encoded size. */
  public static long encodeColumn(long values, int count, long target) {
    long baseValue = count == 0 ? 0 : chooseBaseValue(values, count);
    setLong(target, 0, baseValue);
    return (long) Long.BYTES
        + ColumnCodec.encodeColumn(values, count, baseValue, target + Long.BYTES);
  }

  /** Reverses {@link #encodeColumn}, and returns the encoded size. */
  public static long decodeColumn(long source, int count, long values) {
    return (long) Long.BYTES
        + ColumnCodec.decodeColumn(source + Long.BYTES, count, getLong(source, 0), values);
  }

  /** Returns the minimum, median or maximum of a sample, whichever packs that sample best. */
  private static long chooseBaseValue(long values, int count) {
    long[] samples = new long[Math.min(count, MAX_SAMPLE_COUNT)];
    Arrays.setAll(samples, index -> getLong(values, (long) index * count / samples.length));
    Arrays.sort(samples);
    long bestValue = samples[samples.length / 2];
    for (long value : new long[] {samples[0], samples[samples.length - 1]}) {
      if (estimateSize(samples, value) < estimateSize(samples, bestValue)) {
        bestValue = value;
      }
    }
    return bestValue;
  }

  private static int estimateSize(long[] samples, long baseValue) {
    int storedCount = 0;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (long sample : samples) {
      if (sample != baseValue) {
        storedCount++;
        min = Math.min(min, sample - baseValue);
        max = Math.max(max, sample - baseValue);
      }
    }
    return storedCount * Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE);
  }
}
