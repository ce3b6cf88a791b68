package org.lorvik.engine.preparation.task;

import java.io.IOException;
import java.util.Objects;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;

/** An off-heap array of int32, initially zero. */
public final class IntArray implements AutoCloseable {
  private final NativeBuffer buffer;
  private final long address;
  private final int length;

  public IntArray(BufferManager manager, int length) {
    this.length = length;
    buffer = manager.allocateBuffer((long) length * Integer.BYTES);
    buffer.getSegment().fill((byte) 0);
    address = buffer.getAddress();
  }

  public long getAddress() {
    return address;
  }

  public int getLength() {
    return length;
  }

  public int getValue(int index) {
    return NativeMemory.getInt(address, Objects.checkIndex(index, length));
  }

  public void setValue(int index, int value) {
    NativeMemory.setInt(address, Objects.checkIndex(index, length), value);
  }

  /** Passes a record (index, value) for each element to {@code sink}. */
  public void scanEntries(BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    for (int index = 0; index < length; index++) {
      batch.addRecord(index, getValue(index), RecordSink.UNIT_WEIGHT, sink);
    }
    batch.flushRecords(sink);
  }

  @Override
  public void close() {
    buffer.close();
  }
}
