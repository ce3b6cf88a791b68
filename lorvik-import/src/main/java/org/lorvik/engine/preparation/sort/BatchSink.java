package org.lorvik.engine.preparation.sort;

import java.io.IOException;

/** Receives batches that are not empty. It may change a batch, and must not keep it. */
public interface BatchSink {
  void addBatch(RecordBatch batch) throws IOException;
}
