package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordSink;

/** String ids off-heap, each followed by 1 to 16 zero bytes, so that it fills whole records. */
final class PackedStrings implements AutoCloseable {
  private static final int RECORD_BYTES = 2 * Long.BYTES;

  private final SectionBuilder bytes;
  private long size;
  private long address;

  PackedStrings(BufferManager manager) {
    bytes = new SectionBuilder(manager);
  }

  /** Returns whether a record with the second field {@code word} is its string's last. */
  static boolean endsString(long word) {
    return word >>> (Long.SIZE - Byte.SIZE) == 0;
  }

  /** Returns the offset of the next string. */
  long getSize() {
    return size;
  }

  void addString(byte[] string) {
    int paddedLength = (string.length / RECORD_BYTES + 1) * RECORD_BYTES;
    MemorySegment target =
        NativeMemory.getSegment(appendBytes(paddedLength), paddedLength).fill((byte) 0);
    MemorySegment.copy(string, 0, target, ValueLayout.JAVA_BYTE, 0, string.length);
  }

  /** Appends a record of {@link #scanRecords}. */
  void addRecord(long firstWord, long secondWord) {
    long target = appendBytes(RECORD_BYTES);
    NativeMemory.setLong(target, 0, firstWord);
    NativeMemory.setLong(target, 1, secondWord);
  }

  /** Passes the string at {@code offset} as records with {@code key}. */
  void scanRecords(long offset, long key, RecordSink sink) throws IOException {
    for (long record = address + offset, end = findLastRecord(offset);
        record <= end;
        record += RECORD_BYTES) {
      sink.addRecord(key, NativeMemory.getLong(record, 0), NativeMemory.getLong(record, 1));
    }
  }

  byte[] getString(long offset) {
    long last = findLastRecord(offset);
    long secondWord = NativeMemory.getLong(last, 1);
    int paddingBits =
        secondWord != 0
            ? Long.numberOfLeadingZeros(secondWord)
            : Long.SIZE + Long.numberOfLeadingZeros(NativeMemory.getLong(last, 0));
    byte[] string =
        new byte[(int) (last - address - offset) + RECORD_BYTES - paddingBits / Byte.SIZE];
    MemorySegment.copy(
        NativeMemory.getSegment(address + offset, string.length),
        ValueLayout.JAVA_BYTE,
        0,
        string,
        0,
        string.length);
    return string;
  }

  @Override
  public void close() {
    bytes.close();
  }

  private long findLastRecord(long offset) {
    long record = address + offset;
    while (!endsString(NativeMemory.getLong(record, 1))) {
      record += RECORD_BYTES;
    }
    return record;
  }

  private long appendBytes(int byteCount) {
    long target = bytes.reserveBytes(byteCount);
    bytes.appendReservedBytes(target + byteCount);
    address = target - size;
    size += byteCount;
    return target;
  }
}
