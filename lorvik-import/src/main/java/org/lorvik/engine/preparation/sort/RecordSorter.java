package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.proto.SortedRun;

/**
 * Sorts any number of records in bounded memory, spilling sorted runs to storage. The records are
 * either scanned in order by the same task, or handed to the next stage as runs.
 */
public final class RecordSorter implements RecordSink, RunSorter, RecordSource {
  // A larger buffer costs page faults and cache misses, and only saves the readers some requests.
  // In remote storage the requests cost more.
  private static final long MIN_USEFUL_BYTES = 32 << 20;
  private static final long USEFUL_BYTES_PER_READER = 512 << 10;
  private static final int REMOTE_FACTOR = 4;

  private final SortContext task;
  private final long maxBytes;
  private final long memoryBytes;
  private final boolean sortsValues;
  private final List<SortedRun> runs = new ArrayList<>();
  // Single records that are not yet in the buffer.
  private final RecordBatch pending = new RecordBatch();
  private final RecordBatch scanned = new RecordBatch();
  private SortBuffer records;
  private long spilledCount;
  private boolean sorted;
  private boolean isBufferChosen;

  /** Creates a sorter that uses at most {@code memoryShare} sixteenths of the task's memory. */
  public RecordSorter(SortContext task, int memoryShare) {
    this(task, memoryShare, true);
  }

  private RecordSorter(SortContext task, int memoryShare, boolean sortsValues) {
    this.sortsValues = sortsValues;
    this.task = task;

    maxBytes = task.getMemoryBytes(memoryShare);
    memoryBytes = Math.min(maxBytes, getUsefulBytes(task));
    records =
        new PackedRecords(
            task.getBufferManager(), memoryBytes < maxBytes ? memoryBytes / 2 : memoryBytes);
  }

  /** Returns the buffer size beyond which larger runs cost more than they save. */
  public static long getUsefulBytes(SortContext task) {
    long localBytes =
        Math.max(MIN_USEFUL_BYTES, (task.getTaskCount() + 1) * USEFUL_BYTES_PER_READER);
    return task.getRequestConcurrency() > 1 ? REMOTE_FACTOR * localBytes : localBytes;
  }

  /** Creates a sorter that orders only the keys, which is all that the next stage needs. */
  public static RecordSorter createForShuffle(SortContext task, int memoryShare) {
    return new RecordSorter(task, memoryShare, false);
  }

  @Override
  public void addRecord(long key, long value, long weightBits) throws IOException {
    pending.addRecord(key, value, weightBits, this);
  }

  /** Leaves {@code batch} unchanged. */
  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    addRecords(batch, 0, batch.count);
  }

  /** Adds the records of {@code batch} from {@code firstIndex} up to {@code endIndex}. */
  public void addRecords(RecordBatch batch, int firstIndex, int endIndex) throws IOException {
    if (!isBufferChosen && GroupedRecords.isSuitable(batch)) {
      replaceBuffer(
          sortsValues
              ? new SortedRows(task.getBufferManager(), batch.isWeighted(), maxBytes)
              : new GroupedRecords(task.getBufferManager(), batch.isWeighted(), memoryBytes));
    }
    isBufferChosen = true;
    for (int start = firstIndex; start < endIndex; ) {
      if (records.getCount() == records.getMaxCount()) {
        spillRecords();
      }
      int end = start + Math.min(endIndex - start, records.getMaxCount() - records.getCount());
      if (records.tryAddRecords(batch, start, end)) {
        sorted = false;
        start = end;
      } else {
        spillRecords();
        replaceBuffer(
            records instanceof GroupedRecords || records instanceof SortedRows
                ? new PackedRecords(task.getBufferManager(), memoryBytes)
                : new RecordBuffer(task.getBufferManager(), batch.isWeighted(), memoryBytes));
      }
    }
  }

  public long getRecordCount() {
    return spilledCount + records.getCount() + pending.count;
  }

  /** Scans the records in sorted order. */
  @Override
  public void scanBatches(BatchSink sink) throws IOException {
    pending.flushRecords(this);
    if (runs.isEmpty()) {
      scanBuffer(sink);
    } else {
      try (ShuffleReader reader = new ShuffleReader(task, finishRuns())) {
        reader.mergeRuns(sink);
      }
    }
  }

  @Override
  public List<SortedRun> finishRuns() throws IOException {
    pending.flushRecords(this);
    spillRecords();
    return runs;
  }

  /** Returns every run, and starts again without records. */
  public List<SortedRun> takeRuns() throws IOException {
    List<SortedRun> finishedRuns = List.copyOf(finishRuns());
    runs.clear();
    spilledCount = 0;
    return finishedRuns;
  }

  /** A reader holds one block of every run, and reads the whole index of every run. */
  public static int getBlockBytes(long sortMemoryBytes) {
    return Math.clamp(sortMemoryBytes >> 13, 64, 1 << 16);
  }

  /** Discards the records and deletes their runs, but keeps the memory. */
  public void clearRecords() throws IOException {
    pending.count = 0;
    records.clearRecords();
    for (SortedRun run : runs) {
      task.getStorage().deleteRecursively(run.getLocation());
    }
    runs.clear();
    spilledCount = 0;
  }

  @Override
  public void close() {
    records.close();
  }

  private void replaceBuffer(SortBuffer newRecords) {
    records.close();
    records = newRecords;
  }

  private void scanBuffer(BatchSink sink) throws IOException {
    if (!sorted) {
      records.sortRecords(sortsValues);
      sorted = true;
    }
    for (int first = 0; first < records.getCount(); ) {
      scanned.count = Math.min(RecordBatch.CAPACITY, records.getCount() - first);
      records.getRecords(first, scanned);
      first += scanned.count;
      scanned.flushRecords(sink);
    }
  }

  private void spillRecords() throws IOException {
    if (records.getCount() == 0) {
      return;
    }
    task.checkCancellation();
    runs.add(RunWriter.writeRun(task, memoryBytes, this::scanBuffer));
    spilledCount += records.getCount();
    records.clearRecords();
  }
}
