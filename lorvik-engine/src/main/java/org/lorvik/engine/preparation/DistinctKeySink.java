package org.lorvik.engine.preparation;

import java.io.IOException;

/** Counts records, and forwards those whose key differs from the previous record's. */
final class DistinctKeySink implements RecordSink {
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
  public void addRecord(long key, long value, long weightBits) throws IOException {
    if (recordCount++ == 0 || key != previousKey) {
      previousKey = key;
      sink.addRecord(key, 0, UNIT_WEIGHT);
    }
  }
}
