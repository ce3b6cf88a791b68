package org.lorvik.engine.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.lorvik.engine.memory.NativeMemory;

/** Stores ascending int64 values as LEB128 differences, the first of them from 0. */
public final class DeltaCoding {
  private static final int MAX_DELTA_BYTES = 10;

  private DeltaCoding() {}

  /** Appends the difference between a value and its predecessor. */
  public static void appendDelta(SectionBuilder section, long delta) {
    long address = section.reserveBytes(MAX_DELTA_BYTES);
    for (; (delta & -128) != 0; delta >>>= 7) {
      NativeMemory.setByte(address++, 0, (byte) (delta | 128));
    }
    NativeMemory.setByte(address, 0, (byte) delta);
    section.appendReservedBytes(address + 1);
  }

  /** Fills {@code values} from the differences at {@code address}. */
  static void decodeValues(long address, MemorySegment values) {
    long value = 0;
    for (long offset = 0; offset < values.byteSize(); offset += Long.BYTES) {
      byte next;
      int shift = 0;
      do {
        next = NativeMemory.getByte(address++, 0);
        value += (next & 127L) << shift;
        shift += 7;
      } while (next < 0);
      values.set(ValueLayout.JAVA_LONG_UNALIGNED, offset, value);
    }
  }
}
