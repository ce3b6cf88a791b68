package org.lorvik.engine.preparation.sort;

import java.io.IOException;

/**
 * Receives batches that are not empty. It may change a batch's keys and values, and must not keep
 * it.
 */
public interface RowSink {
  void addRows(RowBatch rows) throws IOException;

  /** Returns a sink that passes the same records to {@code sink}. */
  static RowSink expandRows(BatchSink sink) {
    RecordBatch batch = new RecordBatch();
    return rows -> {
      batch.count = 0;
      rows.appendRecords(0, 0, rows.count, batch);
      sink.addBatch(batch);
    };
  }

  /** Returns a sink that passes the same records to this one, and leaves its batches unchanged. */
  default BatchSink groupRecords() {
    RowBatch rows = new RowBatch(RecordBatch.CAPACITY);
    return batch -> {
      rows.setRecords(batch, 0, batch.count, batch.isWeighted());
      addRows(rows);
    };
  }
}
