package org.lorvik.engine.graph;

import org.lorvik.engine.memory.NativeBuffer;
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

  /** Returns the {@code count} values of a section as int64. */
  static NativeBuffer decodeValues(NativeBuffer section, int count) {
    NativeBuffer values = NativeBuffer.allocate((long) count * Long.BYTES);
    long address = Sections.getPayloadAddress(section.getAddress());
    long value = 0;
    for (int index = 0; index < count; index++) {
      byte next;
      int shift = 0;
      do {
        next = NativeMemory.getByte(address++, 0);
        value += (next & 127L) << shift;
        shift += 7;
      } while (next < 0);
      NativeMemory.setLong(values.getAddress(), index, value);
    }
    return values;
  }
}
