package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.stream.IntStream;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.proto.RunKind;

/**
 * The steps that merge clusters. A cluster's <i>parent</i> is the cluster to which it has the most
 * sampled edges. It merges into its <i>root</i>: the ancestor that it reaches within three hops, or
 * the smaller of two clusters that are each other's parents.
 *
 * <p>A <i>path</i> has a code for each cluster on the way, the one nearest to the root in the top
 * bits. Each code starts with a 1. Sorting by path therefore keeps every subtree together.
 */
final class ClusterMerging {
  /** The number of hops after the first. */
  static final int FOLLOW_COUNT = 2;

  private static final int CODE_BITS = 15;
  private static final int ROOT_CODE_BITS = 32;

  /** The flag of a path that has reached its root. */
  private static final long COMPLETE = 1;

  private ClusterMerging() {}

  /** Chooses the parents, and sends each a record (parent, cluster, path). */
  static void chooseParents(ClusteringTask task) throws IOException {
    long firstRank = task.getFirstRank();
    try (LongArray parents = new LongArray(task.getRankCount(), 0);
        LongArray edgeCounts = new LongArray(task.getRankCount(), 0)) {
      try (RecordSorter links = new RecordSorter(task.getContext(), 8)) {
        task.readRecords(RunKind.SHUFFLE, links);
        links.scanRecords(
            new RecordSink() {
              private long previousCluster = -1;
              private long previousTarget;
              private long count;

              @Override
              public void addRecord(long cluster, long target, long weightBits) {
                count = cluster == previousCluster && target == previousTarget ? count + 1 : 1;
                previousCluster = cluster;
                previousTarget = target;
                int index = (int) (cluster - firstRank);
                if (count > edgeCounts.getValue(index)
                    || (count == edgeCounts.getValue(index)
                        && Priorities.getPriority(target)
                            < Priorities.getPriority(parents.getValue(index)))) {
                  edgeCounts.setValue(index, count);
                  parents.setValue(index, target);
                }
              }
            });
      }
      RecordSource records =
          sink -> {
            RecordBatch batch = new RecordBatch();
            for (int index = 0; index < parents.getLength(); index++) {
              if (edgeCounts.getValue(index) > 0) {
                batch.addRecord(
                    firstRank + index, parents.getValue(index), RecordSink.UNIT_WEIGHT, sink);
              }
            }
            batch.flushRecords(sink);
          };
      task.writeRun(RunKind.PARENTS, records);
      task.shuffleRecords(
          RunKind.SHUFFLE,
          sorter ->
              records.scanRecords(
                  (cluster, parent, _) ->
                      sorter.addRecord(parent, cluster, extendPath(0, cluster))));
      task.getResult()
          .addParentEdgeCounts(
              IntStream.range(0, edgeCounts.getLength()).mapToLong(edgeCounts::getValue).sum());
    }
  }

  /** Forwards records (ancestor, cluster, path). The last hop writes (cluster, root, path). */
  static void followParents(ClusteringTask task) throws IOException {
    long firstRank = task.getFirstRank();
    boolean isLastHop = task.getState().getIteration() == FOLLOW_COUNT - 1;
    try (LongArray parents = createIdentity(task)) {
      task.readRecords(RunKind.PARENTS, batch -> parents.scatterRecords(batch, firstRank));
      task.shuffleRecords(
          RunKind.SHUFFLE,
          sorter ->
              task.readRecords(
                  RunKind.SHUFFLE,
                  batch -> {
                    for (int index = 0; index < batch.count; index++) {
                      long parent = parents.getValue((int) (batch.keys[index] - firstRank));
                      followParent(batch, index, parent, isLastHop);
                    }
                    if (isLastHop) {
                      batch.swapKeysAndValues();
                    }
                    sorter.addBatch(batch);
                  }));
    }
  }

  /** Responds to the requests for labels with their roots and paths. */
  static void sendRoots(ClusteringTask task) throws IOException {
    long firstRank = task.getFirstRank();
    try (LongArray roots = createIdentity(task);
        LongArray paths = new LongArray(task.getRankCount(), 0)) {
      task.readRecords(
          RunKind.SHUFFLE,
          batch -> {
            roots.scatterRecords(batch, firstRank);
            for (int index = 0; index < batch.count; index++) {
              paths.setValue(
                  (int) (batch.keys[index] - firstRank), batch.weights[index] & ~COMPLETE);
            }
          });
      RankLookup.writeResponses(task, RunKind.LABEL_REQUESTS, firstRank, roots, paths);
    }
  }

  /** Labels each vertex with its root. The last merge completes and samples the sort keys. */
  static void mergeClusters(ClusteringTask task) throws IOException {
    try (LongArray labels = task.readArray(RunKind.LABEL_SLOTS);
        SortKeys keys = new SortKeys(task)) {
      replaceSlots(task, labels, keys);
      if (task.getState().getIsLastMerge()) {
        for (int vertex = 0; vertex < labels.getLength(); vertex++) {
          long code = SortKeys.getCode(labels.getValue(vertex), ROOT_CODE_BITS);
          keys.prependBits(vertex, code, ROOT_CODE_BITS);
        }
        PartitionAssignment.sampleKeys(task, keys);
      } else {
        task.writeArray(RunKind.LABELS, labels);
        RankLookup.writeResponses(task, RunKind.NEIGHBOR_REQUESTS, task.getFirstRank(), labels);
      }
      keys.writeKeys(task);
    }
  }

  /** Replaces each slot by the root that was received for it, and prepends the path to the key. */
  private static void replaceSlots(ClusteringTask task, LongArray slots, SortKeys keys)
      throws IOException {
    try (LongArray roots = new LongArray(slots.getLength() + 1, 0);
        LongArray paths = new LongArray(slots.getLength() + 1, 0)) {
      int[] nextSlot = {RankLookup.EMPTY_SLOT + 1};
      task.readRecords(
          RunKind.RESPONSES,
          task.getIndex(),
          1,
          batch -> {
            roots.setValues(nextSlot[0], batch.values, batch.count);
            paths.setValues(nextSlot[0], batch.weights, batch.count);
            nextSlot[0] += batch.count;
          });
      for (int vertex = 0; vertex < slots.getLength(); vertex++) {
        int slot = (int) slots.getValue(vertex);
        long path = paths.getValue(slot);
        int codeCount = Math.ceilDiv(Long.SIZE - Long.numberOfTrailingZeros(path), CODE_BITS);
        // A 0 terminates the path, and sorts a cluster's own vertices before its descendants.
        int bitCount = codeCount * CODE_BITS + 1;
        keys.prependBits(vertex, path >>> (Long.SIZE - bitCount), bitCount);
        slots.setValue(vertex, roots.getValue(slot));
      }
    }
  }

  private static void followParent(RecordBatch batch, int index, long parent, boolean isLastHop) {
    long ancestor = batch.keys[index];
    long path = batch.weights[index];
    if ((path & COMPLETE) != 0 || parent == ancestor) {
      return;
    }
    // A collision of two codes only ends a path early.
    boolean isCycle = (extendPath(0, parent) ^ path) >>> (Long.SIZE - CODE_BITS) == 0;
    if (ancestor < parent && (isCycle || isLastHop)) {
      batch.weights[index] = path | COMPLETE;
    } else {
      batch.keys[index] = parent;
      batch.weights[index] = isCycle ? path << CODE_BITS | COMPLETE : extendPath(path, ancestor);
    }
  }

  private static long extendPath(long path, long cluster) {
    long code = SortKeys.getCode(cluster, CODE_BITS) << (Long.SIZE - CODE_BITS);
    return Long.MIN_VALUE | code | path >>> CODE_BITS;
  }

  private static LongArray createIdentity(ClusteringTask task) {
    return LongArray.createSequence(task.getFirstRank(), task.getRankCount());
  }
}
