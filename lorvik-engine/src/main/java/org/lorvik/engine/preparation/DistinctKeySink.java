package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;

/** Counts records, and forwards those whose key differs from the previous record's. */
final class DistinctKeySink implements BatchSink {
  private final RecordSink sink;
  private long recordCount;
  private long previousKey;

  DistinctKeySink(RecordSink sink) {
    this.sink = sink;
  }

  long getRecordCount() {
    return recordCount;
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    for (int index = 0; index < batch.count; index++) {
      if (recordCount++ == 0 || batch.keys[index] != previousKey) {
        previousKey = batch.keys[index];
        sink.addRecord(previousKey, 0, RecordSink.UNIT_WEIGHT);
      }
    }
  }
}
