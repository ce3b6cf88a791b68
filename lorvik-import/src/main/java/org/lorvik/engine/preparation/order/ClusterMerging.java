package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SortedRun;

/**
 * The steps that merge clusters, which they name by their keys. A cluster's <i>parent</i> is the
 * cluster to which it has the most links. It merges into its <i>root</i>: the ancestor that it
 * reaches within three hops, or the one with the smaller label of two clusters that are each
 * other's parents.
 *
 * <p>A <i>path</i> has a code for each cluster on the way, the one nearest to the root in the top
 * bits. Each code starts with a 1. Sorting by path therefore keeps every subtree together.
 */
final class ClusterMerging {
  /** The number of hops after the first. */
  static final int FOLLOW_COUNT = 2;

  private static final int CODE_BITS = 16;
  private static final int PATH_BITS = (FOLLOW_COUNT + 1) * CODE_BITS;
  private static final long PATH_MASK = (1L << PATH_BITS) - 1;

  /** The flag of a path that has reached its root. */
  private static final long COMPLETE = 1L << PATH_BITS;

  private ClusterMerging() {}

  /** Chooses the parents, and sends each a record (parent, cluster, path). */
  static void chooseParents(ClusteringTask task) throws IOException {
    RecordBatch parents = new RecordBatch();
    long[] mergedLinkCount = {0};
    int[] clusterCount = {0};
    task.writeOwnRun(
        RunKind.PARENTS,
        sink -> {
          task.shuffleRecords(
              RunKind.SHUFFLE,
              hops ->
                  LinkCounting.respondToRequests(
                      task,
                      RunKind.REQUESTED_KEYS,
                      (cluster, neighborLabel, linkCount) -> {
                        if (linkCount > 0) {
                          long parent = VertexKeys.getKey(neighborLabel);
                          parents.addRecord(cluster, parent, RecordSink.UNIT_WEIGHT, sink);
                          hops.addRecord(parent, cluster, extendPath(0, cluster));
                          mergedLinkCount[0] += linkCount;
                          clusterCount[0]++;
                        }
                        return cluster;
                      }));
          parents.flushRecords(sink);
        });
    task.getResult().addLinkCounts(mergedLinkCount[0]).addClusterCounts(clusterCount[0]);
  }

  /** Forwards records (ancestor, cluster, path). The last hop writes (cluster, root, path). */
  static void followParents(ClusteringTask task) throws IOException {
    boolean isLastHop = task.getState().getIteration() == FOLLOW_COUNT - 1;
    try (KeyMap parents = createClusterMap(task)) {
      parents.reserveEntries(task.getState().getClusterCounts(task.getIndex()));
      task.readOwnRecords(RunKind.PARENTS, batch -> putValues(batch, batch.values, parents));
      task.shuffleRecords(
          RunKind.SHUFFLE,
          sorter ->
              readHops(
                  task,
                  batch -> {
                    parents.prefetchKeys(batch.keys, batch.count);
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

  /** Responds to the requests with records (requester, root, path). */
  static void sendRoots(ClusteringTask task) throws IOException {
    int clusterCount = task.getState().getClusterCounts(task.getIndex());
    try (KeyMap roots = createClusterMap(task);
        KeyMap paths = createClusterMap(task)) {
      roots.reserveEntries(clusterCount);
      paths.reserveEntries(clusterCount);
      readHops(
          task,
          batch -> {
            putValues(batch, batch.values, roots);
            putValues(batch, batch.weights, paths);
          });
      for (SortedRun run : task.listOwnRuns(RunKind.REQUESTED_KEYS)) {
        task.writeRun(
            RunKind.RESPONSES,
            sink ->
                task.scanRun(
                    run,
                    batch -> {
                      roots.prefetchKeys(batch.values, batch.count);
                      paths.prefetchKeys(batch.values, batch.count);
                      for (int index = 0; index < batch.count; index++) {
                        long cluster = batch.values[index];
                        batch.values[index] =
                            VertexKeys.getLabel(roots.getOrDefault(cluster, cluster));
                        batch.weights[index] = paths.getOrDefault(cluster, 0) & PATH_MASK;
                      }
                      sink.addBatch(batch);
                    }));
      }
    }
  }

  /** A 0 terminates the path, and sorts a cluster's own sources before its descendants. */
  static void prependPath(SortKeys sortKeys, int source, long path) {
    int codeCount =
        (PATH_BITS + CODE_BITS - 1 - Long.numberOfTrailingZeros(path | COMPLETE)) / CODE_BITS;
    int bitCount = codeCount * CODE_BITS + 1;
    sortKeys.prependBits(source, path << 1 >>> (PATH_BITS + 1 - bitCount), bitCount);
  }

  private static void readHops(ClusteringTask task, BatchSink sink) throws IOException {
    task.readRecords(RunKind.SHUFFLE, task.getFirstKey(), task.getEndKey(), sink);
  }

  private static void followParent(RecordBatch batch, int index, long parent, boolean isLastHop) {
    long ancestor = batch.keys[index];
    long path = batch.weights[index];
    if ((path & COMPLETE) != 0 || parent == ancestor) {
      return;
    }
    // A collision of two codes only ends a path early.
    boolean isCycle = (extendPath(0, parent) ^ path) >>> (PATH_BITS - CODE_BITS) == 0;
    if (VertexKeys.getLabel(ancestor) < VertexKeys.getLabel(parent) && (isCycle || isLastHop)) {
      batch.weights[index] = path | COMPLETE;
    } else {
      batch.keys[index] = parent;
      batch.weights[index] =
          isCycle ? (path << CODE_BITS & PATH_MASK) | COMPLETE : extendPath(path, ancestor);
    }
  }

  private static long extendPath(long path, long cluster) {
    long code = 1L << (CODE_BITS - 1) | SortKeys.getCode(cluster, CODE_BITS - 1);
    return code << (PATH_BITS - CODE_BITS) | path >>> CODE_BITS;
  }

  private static KeyMap createClusterMap(ClusteringTask task) {
    long keyScale = Long.divideUnsigned(-1, task.getEndKey() - task.getFirstKey());
    return new KeyMap(task.getBufferManager(), task.getFirstKey(), keyScale);
  }

  private static void putValues(RecordBatch batch, long[] column, KeyMap map) {
    map.prefetchKeys(batch.keys, batch.count);
    for (int index = 0; index < batch.count; index++) {
      map.putIfAbsent(batch.keys[index], column[index]);
    }
  }
}
