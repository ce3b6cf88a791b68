package org.lorvik.engine.preparation;

import java.io.IOException;

/** A sequence of records that can be scanned repeatedly. */
interface RecordSource {
  void scanBatches(BatchSink sink) throws IOException;

  default void scanRecords(RecordSink sink) throws IOException {
    scanBatches(batch -> batch.scanRecords(sink));
  }
}
