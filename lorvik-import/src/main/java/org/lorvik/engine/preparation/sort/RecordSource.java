package org.lorvik.engine.preparation.sort;

import java.io.IOException;

/** A sequence of records that can be scanned repeatedly. */
public interface RecordSource {
  void scanBatches(BatchSink sink) throws IOException;

  default void scanRecords(RecordSink sink) throws IOException {
    scanBatches(batch -> batch.scanRecords(sink));
  }
}
