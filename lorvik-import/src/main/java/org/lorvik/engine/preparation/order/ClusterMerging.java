package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.RunKind;

/**
 * The steps that merge clusters, which they name by the keys of their labels. A cluster's
 * <i>parent</i> is the cluster to which it has the most sampled edges. It merges into its
 * <i>root</i>: the ancestor that it reaches within four hops, or the smaller of two clusters that
 * are each other's parents.
 *
 * <p>A <i>path</i> has a code for each cluster on the way, the one nearest to the root in the top
 * bits. Each code starts with a 1. Sorting by path therefore keeps every subtree together.
 */
final class ClusterMerging {
  /** The number of hops after the first. */
  static final int FOLLOW_COUNT = 3;

  private static final int CODE_BITS = 15;
  private static final int ROOT_CODE_BITS = 32;

  /** The flag of a path that has reached its root. */
  private static final long COMPLETE = 1;

  private ClusterMerging() {}

  /** Chooses the parents, and sends each a record (parent, cluster, path). */
  static void chooseParents(ClusteringTask task) throws IOException {
    RecordBatch stored = new RecordBatch();
    task.writeRun(
        RunKind.PARENTS,
        sink -> {
          task.shuffleRecords(
              RunKind.SHUFFLE,
              sorter ->
                  ParentSelection.chooseParents(
                      task,
                      (cluster, parent, _) -> {
                        stored.addRecord(task.getFirstRank(), cluster, parent, sink);
                        sorter.addRecord(parent, cluster, extendPath(0, cluster));
                      }));
          stored.flushRecords(sink);
        });
  }

  /** Forwards records (ancestor, cluster, path). The last hop writes (cluster, root, path). */
  static void followParents(ClusteringTask task) throws IOException {
    boolean isLastHop = task.getState().getIteration() == FOLLOW_COUNT - 1;
    try (KeyMap parents = createClusterMap(task)) {
      task.readRecords(
          RunKind.PARENTS,
          task.getFirstRank(),
          1,
          batch -> putValues(batch.values, batch.weights, batch.count, parents));
      task.shuffleRecords(
          RunKind.SHUFFLE,
          sorter ->
              task.readKeyRecords(
                  batch -> {
                    for (int index = 0; index < batch.count; index++) {
                      long parent = parents.getOrDefault(batch.keys[index], batch.keys[index]);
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
    try (KeyMap roots = createClusterMap(task);
        KeyMap paths = createClusterMap(task)) {
      task.readKeyRecords(
          batch -> {
            putValues(batch.keys, batch.values, batch.count, roots);
            putValues(batch.keys, batch.weights, batch.count, paths);
          });
      task.writeRun(
          RunKind.RESPONSES,
          sink ->
              KeyLookup.scanRequests(
                  task,
                  RunKind.LABEL_REQUESTS,
                  batch -> {
                    for (int index = 0; index < batch.count; index++) {
                      long cluster = batch.values[index];
                      batch.values[index] = roots.getOrDefault(cluster, cluster);
                      batch.weights[index] = paths.getOrDefault(cluster, 0) & ~COMPLETE;
                    }
                    sink.addBatch(batch);
                  }));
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
        RowRouting.sampleKeys(task, keys);
      } else {
        LabelPropagation.sendLabels(task, labels);
      }
      keys.writeKeys(task);
    }
  }

  /** Replaces each slot by the root that was received for it, and prepends the path to the key. */
  private static void replaceSlots(ClusteringTask task, LongArray slots, SortKeys keys)
      throws IOException {
    int slotCount = task.getState().getLabelSlotCounts(task.getIndex());
    try (LongArray roots = new LongArray(task.getBufferManager(), slotCount);
        LongArray paths = new LongArray(task.getBufferManager(), slotCount)) {
      KeyLookup.readResponses(task, roots, paths);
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

  private static KeyMap createClusterMap(ClusteringTask task) {
    return task.createKeyMap(task.getState().getClusterCounts(task.getIndex()));
  }

  private static void putValues(long[] keys, long[] values, int count, KeyMap map) {
    for (int index = 0; index < count; index++) {
      map.putIfAbsent(keys[index], values[index]);
    }
  }
}
