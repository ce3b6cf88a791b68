package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.ClusteringResult;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.RunSet;
import org.lorvik.engine.proto.SortedRun;

/**
 * One attempt of a task of a clustering step, with its input and its output. Until the rows are
 * routed, it owns some buckets, and its <i>ranks</i> number their sources. Later ranks are
 * positions among the graph's sorted ids.
 */
final class ClusteringTask {
  /** Adds records in any order. */
  interface RecordProducer {
    void addRecords(RecordSorter sorter) throws IOException;
  }

  /** Reads the records of one bucket. */
  interface BucketAction {
    void readBucket(int bucket, RecordSource records) throws IOException;
  }

  static final int MAX_SOURCE_COUNT = 1 << 26;

  private final SortContext context;
  private final ClusteringState state;
  private final int index;
  private final ClusteringResult.Builder result = ClusteringResult.newBuilder();

  ClusteringTask(SortContext context, ClusteringState state, int index) {
    this.context = context;
    this.state = state;
    this.index = index;
  }

  static List<SortedRun> listRuns(List<RunSet> sets, RunKind kind) {
    return sets.stream()
        .filter(set -> set.getKind() == kind)
        .flatMap(set -> set.getRunsList().stream())
        .toList();
  }

  BufferManager getBufferManager() {
    return context.getBufferManager();
  }

  SortContext getContext() {
    return context;
  }

  ClusteringState getState() {
    return state;
  }

  int getIndex() {
    return index;
  }

  ClusteringResult.Builder getResult() {
    return result;
  }

  long getFirstRank() {
    return (long) index * state.getRangeSize();
  }

  int getRankCount() {
    return state.getSourceCountsCount() > 0
        ? state.getSourceCounts(index)
        : (int) Math.min(state.getRangeSize(), state.getVertexCount() - getFirstRank());
  }

  int getFirstBucket() {
    return (index << state.getBucketBits()) / state.getRangeCount();
  }

  int getEndBucket() {
    return ((index + 1) << state.getBucketBits()) / state.getRangeCount();
  }

  int getBucket(long key) {
    return VertexKeys.getBucket(key, state.getBucketBits());
  }

  /** Returns a map that needs {@link KeyMap#resetBuckets}. */
  KeyMap createKeyMap() {
    return new KeyMap(context.getBufferManager(), state.getBucketBits());
  }

  /** Returns a map for the keys of all buckets of this task. */
  KeyMap createKeyMap(int expectedSize) {
    KeyMap map = createKeyMap();
    try {
      return map.resetBuckets(getFirstBucket(), getEndBucket(), expectedSize);
    } catch (RuntimeException exception) {
      map.close();
      throw exception;
    }
  }

  RowShuffle createBucketShuffle(int memoryShare) {
    return new RowShuffle(context, 1 << state.getBucketBits(), false, memoryShare);
  }

  /** Reads the previous step's shuffle, whose keys are buckets. */
  void forEachBucket(BucketAction action) throws IOException {
    long[] buckets = LongStream.rangeClosed(0, getEndBucket()).toArray();
    try (ShuffleReader reader =
        openRuns(RunKind.SHUFFLE, buckets, getFirstBucket(), getEndBucket())) {
      for (int next = getFirstBucket(); next < getEndBucket(); next++) {
        int bucket = next;
        context.checkCancellation();
        action.readBucket(bucket, sink -> reader.readBatches(bucket, sink));
      }
    }
  }

  /** Reads the previous step's shuffle, whose keys are {@link VertexKeys}. */
  void readKeyRecords(BatchSink sink) throws IOException {
    long firstKey = VertexKeys.getFirstKey(getFirstBucket(), state.getBucketBits());
    long endKey = VertexKeys.getFirstKey(getEndBucket(), state.getBucketBits());
    readRecords(RunKind.SHUFFLE, firstKey, endKey - firstKey, sink);
  }

  void addRuns(RunKind kind, List<SortedRun> runs) {
    result.addRunSetsBuilder().setKind(kind).addAllRuns(runs);
  }

  ShuffleReader openRuns(RunKind kind, long[] firstKeys, int first, int end) throws IOException {
    return new ShuffleReader(
        context, listRuns(state.getRunSetsList(), kind), firstKeys, first, end);
  }

  /** Reads the records of {@code keyCount} keys, run by run in the order of the writing tasks. */
  void readRecords(RunKind kind, long firstKey, long keyCount, BatchSink sink) throws IOException {
    try (ShuffleReader reader = openRuns(kind, new long[] {firstKey, firstKey + keyCount}, 0, 1)) {
      reader.readBatches(
          0,
          batch -> {
            context.checkCancellation();
            sink.addBatch(batch);
          });
    }
  }

  /** Reads the records whose keys are this task's ranks. */
  void readRecords(RunKind kind, BatchSink sink) throws IOException {
    readRecords(kind, getFirstRank(), getRankCount(), sink);
  }

  /** Returns the value of each of {@code keyCount} keys, or 0 for a key without a record. */
  LongArray readArray(RunKind kind, long firstKey, int keyCount) throws IOException {
    LongArray array = new LongArray(context.getBufferManager(), keyCount, 0);
    try {
      readRecords(kind, firstKey, keyCount, batch -> array.scatterRecords(batch, firstKey));
      return array;
    } catch (IOException | RuntimeException exception) {
      array.close();
      throw exception;
    }
  }

  /** Returns the values of this task's ranks. */
  LongArray readArray(RunKind kind) throws IOException {
    return readArray(kind, getFirstRank(), getRankCount());
  }

  void writeArray(RunKind kind, long firstKey, LongArray array) throws IOException {
    writeRun(kind, sink -> array.scanRecords(firstKey, sink));
  }

  /** Writes the values of this task's ranks. */
  void writeArray(RunKind kind, LongArray array) throws IOException {
    writeArray(kind, getFirstRank(), array);
  }

  /** Writes {@code records}, whose keys ascend. There may be none. */
  void writeRun(RunKind kind, RecordSource records) throws IOException {
    try (RunWriter writer = new RunWriter(context, context.getMemoryBytes(4))) {
      boolean[] hasRecords = {false};
      records.scanBatches(
          batch -> {
            hasRecords[0] = true;
            writer.addBatch(batch);
          });
      if (hasRecords[0]) {
        addRuns(kind, List.of(writer.commitRun()));
      }
    }
  }

  /** Sorts records by key and writes them. */
  void shuffleRecords(RunKind kind, RecordProducer producer) throws IOException {
    try (RecordSorter sorter = RecordSorter.createForShuffle(context, 4)) {
      producer.addRecords(sorter);
      addRuns(kind, sorter.finishRuns());
    }
  }
}
