package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.SortedRun;

/** Writes records whose keys ascend as one run, or as none if there are no records. */
public final class AscendingRunWriter implements RecordSink, BatchSink, AutoCloseable {
  private final SortContext task;
  private final RecordBatch batch = new RecordBatch();
  private final BatchSink batchSink = this::writeBatch;
  private @Nullable RunWriter writer;

  public AscendingRunWriter(SortContext task) {
    this.task = task;
  }

  @Override
  public void addRecord(long key, long value, long weightBits) throws IOException {
    batch.addRecord(key, value, weightBits, batchSink);
  }

  public void addRecord(long key, long value) throws IOException {
    addRecord(key, value, UNIT_WEIGHT);
  }

  @Override
  public void addBatch(RecordBatch records) throws IOException {
    batch.flushRecords(batchSink);
    writeBatch(records);
  }

  public List<SortedRun> finishRuns() throws IOException {
    batch.flushRecords(batchSink);
    return writer == null ? List.of() : List.of(writer.commitRun());
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private void writeBatch(RecordBatch records) throws IOException {
    task.checkCancellation();
    if (writer == null) {
      writer = new RunWriter(task, task.getMemoryBytes(16));
    }
    writer.addBatch(records);
  }
}
