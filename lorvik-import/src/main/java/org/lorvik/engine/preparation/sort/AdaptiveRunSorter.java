package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.proto.SortedRun;

/**
 * Uses a {@link RowSorter} until the rows turn out to be short, which would make its runs small.
 */
final class AdaptiveRunSorter implements RunSorter {
  private final SortContext task;
  private final int memoryShare;
  private final List<SortedRun> runs = new ArrayList<>();
  private RunSorter sorter;

  AdaptiveRunSorter(SortContext task, int memoryShare, RecordBatch firstBatch) {
    this.task = task;
    this.memoryShare = memoryShare;
    sorter =
        GroupedRecords.isSuitable(firstBatch)
            ? new RowSorter(
                task,
                Math.min(task.getMemoryBytes(memoryShare), RecordSorter.getUsefulBytes(task)),
                RowSorter.hasNearValues(task, firstBatch))
            : RecordSorter.createForShuffle(task, memoryShare);
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    sorter.addBatch(batch);
    if (sorter instanceof RowSorter rows && rows.hasShortRows()) {
      runs.addAll(rows.finishRuns());
      RunSorter records = RecordSorter.createForShuffle(task, memoryShare);
      rows.close();
      sorter = records;
    }
  }

  @Override
  public List<SortedRun> finishRuns() throws IOException {
    return Stream.concat(runs.stream(), sorter.finishRuns().stream()).toList();
  }

  @Override
  public void close() {
    sorter.close();
  }
}
