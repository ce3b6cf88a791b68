package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.proto.SortedRun;

/**
 * Writes records as runs that are sorted by key, in bounded memory. Leaves its batches unchanged.
 */
public interface RunSorter extends BatchSink, AutoCloseable {
  /**
   * Returns the sorter that suits records which start with {@code firstBatch}. It uses at most
   * {@code memoryShare} sixteenths of the task's memory.
   */
  static RunSorter create(SortContext task, int memoryShare, RecordBatch firstBatch) {
    return new AdaptiveRunSorter(task, memoryShare, firstBatch);
  }

  /** Writes the buffered records and returns every run. */
  List<SortedRun> finishRuns() throws IOException;

  @Override
  void close();
}
