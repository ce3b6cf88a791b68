package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.SortedRun;

/**
 * Sorts records stably by a small key, and writes them as runs of (key, value, task index). A
 * reader of one key so receives its values in the order in which they were added.
 */
final class CountingShuffle implements BatchSink, AutoCloseable {
  /** A key, a value and its sorted copy, and the old array while one grows. */
  private static final int BYTES_PER_RECORD = 32;

  private final SortContext context;
  private final int maxCount;
  private final int[] offsets;
  private final LongArray keys;
  private final LongArray values;
  private final LongArray sortedValues;
  private final List<SortedRun> runs = new ArrayList<>();
  private int count;

  CountingShuffle(SortContext context, int keyCount, int memoryShare) {
    this.context = context;
    maxCount =
        Math.clamp(
            Math.min(
                context.getMemoryBytes(memoryShare) / BYTES_PER_RECORD,
                RecordSorter.getUsefulBytes(context) / BYTES_PER_RECORD),
            RecordBatch.CAPACITY,
            Integer.MAX_VALUE / 2);
    offsets = new int[keyCount + 1];
    keys = new LongArray(context.getBufferManager(), 0);
    values = new LongArray(context.getBufferManager(), 0);
    sortedValues = new LongArray(context.getBufferManager(), 0);
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    if (count + batch.count > maxCount) {
      writeRun();
    }
    keys.reserveLength(count + batch.count, maxCount);
    values.reserveLength(count + batch.count, maxCount);
    keys.setValues(count, batch.keys, 0, batch.count);
    values.setValues(count, batch.values, 0, batch.count);
    count += batch.count;
    for (int index = 0; index < batch.count; index++) {
      offsets[(int) batch.keys[index] + 1]++;
    }
  }

  List<SortedRun> finishRuns() throws IOException {
    writeRun();
    return runs;
  }

  @Override
  public void close() {
    keys.close();
    values.close();
    sortedValues.close();
  }

  private void writeRun() throws IOException {
    if (count == 0) {
      return;
    }
    sortedValues.reserveLength(count);
    for (int key = 1; key < offsets.length; key++) {
      offsets[key] += offsets[key - 1];
    }
    for (int first = 0; first < count; first += RecordBatch.CAPACITY) {
      scatterValues(first, Math.min(count, first + RecordBatch.CAPACITY));
    }
    runs.add(RunWriter.writeRun(context, context.getMemoryBytes(4), this::scanRecords));
    Arrays.fill(offsets, 0);
    count = 0;
  }

  private void scatterValues(int start, int end) {
    for (int index = start; index < end; index++) {
      sortedValues.setValue(offsets[(int) keys.getValue(index)]++, values.getValue(index));
    }
  }

  private void scanRecords(BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    Arrays.fill(batch.weights, context.getTaskIndex());
    for (int key = 0, position = 0; position < count; ) {
      int length = Math.min(offsets[key] - position, RecordBatch.CAPACITY - batch.count);
      batch.fillKeys(batch.count, batch.count + length, key);
      sortedValues.getValues(position, batch.values, batch.count, length);
      position += length;
      batch.count += length;
      if (batch.count == RecordBatch.CAPACITY) {
        batch.flushRecords(sink);
      } else {
        key++;
      }
    }
    batch.flushRecords(sink);
  }
}
