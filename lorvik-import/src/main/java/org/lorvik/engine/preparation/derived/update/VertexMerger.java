package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.derived.scan.AscendingRunWriter;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.DictionaryWriter;
import org.lorvik.engine.preparation.derived.scan.TaskPositions;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;

/**
 * Merges one task's vertices for {@link VertexMergeStage}. The inner loop does no I/O, so it
 * compiles quickly.
 */
final class VertexMerger {
  private final DerivationTask task;
  private final StoredGraph graph;
  private final MergeInput old;
  private final MergeInput added;
  private final MergeInput removed;
  private final boolean isClustered;
  private final long idOffset;
  private final PartitionCutter cutter;
  private final RecordBatch vertices = new RecordBatch();
  private final RecordBatch addedMatches = new RecordBatch();
  private final RecordBatch removedMatches = new RecordBatch();
  private final RecordBatch partitions = new RecordBatch();
  private final List<byte[]> strings = new ArrayList<>();
  private long position;

  VertexMerger(DerivationTask task, MergeInput old, MergeInput added, MergeInput removed) {
    this.task = task;
    this.old = old;
    this.added = added;
    this.removed = removed;
    graph = task.getGraph();
    isClustered = graph.getIdMap().isClustered();
    idOffset =
        task.task.getState().getManifest().getProperties().getUnsignedIds() ? Long.MIN_VALUE : 0;
    cutter = new PartitionCutter(task);
    position = TaskPositions.getFirstPosition(task.task.getTaskIndex());
  }

  void writeVertices() throws IOException {
    long firstPosition = position;
    try (AscendingRunWriter vertexRun = new AscendingRunWriter(task.task);
        AscendingRunWriter addedRun = new AscendingRunWriter(task.task);
        AscendingRunWriter removedRun = new AscendingRunWriter(task.task);
        AscendingRunWriter valueRun = new AscendingRunWriter(task.task);
        DictionaryWriter dictionary =
            graph.getDictionary() == null ? null : new DictionaryWriter(task)) {
      while (loadBatches()) {
        mergeBatch();
        vertices.flushRecords(vertexRun);
        addedMatches.flushRecords(addedRun);
        removedMatches.flushRecords(removedRun);
        partitions.flushRecords(valueRun);
        if (dictionary != null) {
          dictionary.addStrings(strings);
        }
        strings.clear();
      }
      if (dictionary != null) {
        dictionary.commitFile();
      }
      task.result
          .addPositionCounts(position - firstPosition)
          .addAllPartitionStarts(cutter.finishStarts())
          .addAllVertexRuns(vertexRun.finishRuns())
          .addAllAddedRuns(addedRun.finishRuns())
          .addAllRemovedRuns(removedRun.finishRuns())
          .addAllValueRuns(valueRun.finishRuns());
    }
  }

  private boolean loadBatches() throws IOException {
    old.loadBatch();
    added.loadBatch();
    removed.loadBatch();
    return old.hasVertex() || added.hasVertex();
  }

  private void mergeBatch() {
    while (vertices.count < RecordBatch.CAPACITY
        && !old.needsBatch()
        && !added.needsBatch()
        && !removed.needsBatch()
        && (old.hasVertex() || added.hasVertex())) {
      int removedOrder = old.hasVertex() && removed.hasVertex() ? removed.compareIds(old) : 1;
      if (removedOrder < 0) {
        removed.position++;
      } else {
        addVertex(
            !old.hasVertex() ? 1 : added.hasVertex() ? old.compareIds(added) : -1,
            removedOrder == 0);
      }
    }
  }

  /**
   * Consumes the old vertex unless {@code order} is positive, and the added one unless it is
   * negative.
   */
  private void addVertex(int order, boolean hasRemovedEdges) {
    MergeInput input = order <= 0 ? old : added;
    long oldIndex = order <= 0 ? old.getIndex() : VertexMergeStage.NEW_VERTEX;
    vertices.setRecord(
        vertices.count++, position, input.batch.keys[input.position] + idOffset, oldIndex);
    if (input.hasStringIds) {
      strings.add(input.strings[input.position]);
    }
    if (!isClustered) {
      cutter.addVertex(
          position,
          oldIndex,
          order <= 0 ? old.getOutDegree() : 0,
          order >= 0 ? added.getOutDegree() : 0);
    }
    if (order >= 0) {
      long key = added.firstLookupKey + added.getIndex();
      addedMatches.setRecord(addedMatches.count++, position, key, RecordSink.UNIT_WEIGHT);
      if (isClustered) {
        partitions.setRecord(
            partitions.count++,
            key,
            order == 0 ? graph.findPartition(oldIndex) : ~position,
            RecordSink.UNIT_WEIGHT);
      }
      added.position++;
    }
    if (order <= 0) {
      if (hasRemovedEdges) {
        removedMatches.setRecord(
            removedMatches.count++,
            position,
            removed.firstLookupKey + removed.getIndex(),
            RecordSink.UNIT_WEIGHT);
        removed.position++;
      }
      old.position++;
    }
    position++;
  }
}
