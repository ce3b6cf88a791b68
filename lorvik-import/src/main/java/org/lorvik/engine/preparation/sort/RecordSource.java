package org.lorvik.engine.preparation.sort;

import java.io.IOException;

/** A sequence of records that can be scanned repeatedly. */
public interface RecordSource {
  void scanBatches(BatchSink sink) throws IOException;

  default void scanRecords(RecordSink sink) throws IOException {
    scanBatches(batch -> batch.scanRecords(sink));
  }

  /** Returns a view without the records that repeat their predecessor's key and value. */
  default RecordSource omitDuplicates() {
    return sink -> {
      RecordBatch distinct = new RecordBatch();
      scanRecords(
          (key, value, weightBits) -> {
            int last = distinct.count - 1;
            if (last < 0 || distinct.keys[last] != key || distinct.values[last] != value) {
              if (distinct.count == RecordBatch.CAPACITY) {
                distinct.flushRecords(sink);
              }
              distinct.setRecord(distinct.count++, key, value, weightBits);
            }
          });
      distinct.flushRecords(sink);
    };
  }
}
