package org.lorvik.engine.preparation.derived.update;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.PartitionStart;
import org.lorvik.engine.proto.SectionKind;

/**
 * Chooses the partitions of an updated graph in id order. Each old partition stays one, unless it
 * grows beyond 1.5 times the target cost, as the last does when new ids are appended.
 */
final class PartitionCutter {
  /** Partitions of up to this many edges plus vertices may grow with the graph. */
  private static final long MIN_COST_LIMIT = 1 << 21;

  private final StoredGraph graph;
  private final long targetCost;
  private final List<PartitionStart> starts = new ArrayList<>();

  /** The index after the old partition that is being read. */
  private long endIndex;

  private long oldEdgeCount;
  private long cost;
  private boolean isSplit;

  PartitionCutter(DerivationTask task) {
    graph = task.getGraph();
    int partitionCount = graph.getPartitionCount();
    long oldCost = graph.getEdgeCount() + graph.getVertexCount();
    targetCost =
        Math.min(
            Math.ceilDiv(task.countRecords(), partitionCount),
            Math.max(MIN_COST_LIMIT, 2 * oldCost / partitionCount));
    oldEdgeCount =
        graph.getAdjacencyTable(EdgeDirection.OUT)
            .getFirstElementIndexes(SectionKind.TARGETS)[task.task.getFirstItem()];
  }

  /** Adds the next vertex, whose {@code oldIndex} is negative if it is new. */
  void addVertex(long position, long oldIndex, int oldDegree, int addedDegree) {
    boolean startsPartition = starts.isEmpty();
    if (oldIndex >= endIndex) {
      // The new vertices before the graph's first one have already started its partition.
      startsPartition |= endIndex > 0;
      endIndex = graph.getFirstVertexIndexes()[graph.findPartition(oldIndex) + 1];
    }
    if (startsPartition) {
      mergeSmallRemainder();
    }
    if (startsPartition || cost >= targetCost) {
      starts.add(
          PartitionStart.newBuilder().setPosition(position).setFirstEdge(oldEdgeCount).build());
      isSplit = !startsPartition;
      cost = 0;
    }
    cost += 1L + oldDegree + addedDegree;
    oldEdgeCount += oldDegree;
  }

  List<PartitionStart> finishStarts() {
    mergeSmallRemainder();
    return starts;
  }

  private void mergeSmallRemainder() {
    if (isSplit && 2 * cost < targetCost) {
      starts.removeLast();
    }
  }
}
