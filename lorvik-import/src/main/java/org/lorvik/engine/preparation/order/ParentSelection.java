package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;

/**
 * Chooses the parent of each cluster of a task: the cluster to which it has the most sampled edges.
 */
final class ParentSelection implements RecordSink {
  private final LongArray clusterKeys;
  private final RecordSink parents;
  private long cluster = -1;
  private long target;
  private long edgeCount;
  private long parent;
  private long parentEdgeCount;
  private long totalEdgeCount;
  private int clusterCount;

  private ParentSelection(LongArray clusterKeys, RecordSink parents) {
    this.clusterKeys = clusterKeys;
    this.parents = parents;
  }

  /** Passes a record (cluster, parent) for each cluster with a link to {@code parents}. */
  static void chooseParents(ClusteringTask task, RecordSink parents) throws IOException {
    try (KeyMap numbers = task.createKeyMap();
        LongArray clusterKeys = new LongArray(task.getBufferManager(), 0);
        RecordSorter links = new RecordSorter(task.getContext(), 6)) {
      // A cluster's number and a key sort as one word.
      BatchSink decoder =
          RowShuffle.createDecoder(
              false,
              row -> {
                int number = (int) numbers.putIfAbsent(row.id, numbers.getSize());
                clusterKeys.reserveLength(number + 1);
                clusterKeys.setValue(number, row.id);
                for (int index = 0; index < row.count; index++) {
                  links.addRecord(number, row.values[index], RecordSink.UNIT_WEIGHT);
                }
              });
      ParentSelection selection = new ParentSelection(clusterKeys, parents);
      task.forEachBucket(
          (bucket, rows) -> {
            numbers.resetBuckets(bucket, bucket + 1, numbers.getSize());
            rows.scanBatches(decoder);
            links.scanRecords(selection);
            selection.finishCluster();
            links.clearRecords();
          });
      task.getResult()
          .addParentEdgeCounts(selection.totalEdgeCount)
          .addClusterCounts(selection.clusterCount);
    }
  }

  /** Receives sorted records (cluster number, target). The smallest target wins a tie. */
  @Override
  public void addRecord(long newCluster, long newTarget, long weightBits) throws IOException {
    if (newCluster != cluster) {
      finishCluster();
      cluster = newCluster;
    }
    edgeCount = newTarget == target ? edgeCount + 1 : 1;
    target = newTarget;
    if (edgeCount > parentEdgeCount) {
      parentEdgeCount = edgeCount;
      parent = target;
    }
  }

  private void finishCluster() throws IOException {
    if (parentEdgeCount > 0) {
      parents.addRecord(clusterKeys.getValue((int) cluster), parent, RecordSink.UNIT_WEIGHT);
      totalEdgeCount += parentEdgeCount;
      clusterCount++;
    }
    cluster = -1;
    edgeCount = 0;
    parentEdgeCount = 0;
  }
}
