package org.lorvik.engine.preparation.derived.update;

import java.io.IOException;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Sends each vertex of a clustered graph to its partition, as placement_runs (partition, rank, id).
 * An old vertex stays. A new one joins most of its old neighbors, or else follows its smallest
 * vote.
 */
public final class PlacementStage implements DerivationStage {
  @Override
  public void runTask(DerivationTask task) throws IOException {
    StoredGraph graph = task.getGraph();
    try (MergedVertices vertices = new MergedVertices(task);
        ShuffleReader voteRuns =
            task.task.openRuns(task.stage.getData().getPlacementRunsList(), vertices.firstRanks);
        RecordSorter votes = new RecordSorter(task.task, 3);
        RecordSorter members = RecordSorter.createForShuffle(task.task, 7)) {
      task.task.forEachItem(
          range -> {
            long firstRank = vertices.firstRanks[range];
            try (NativeBuffer winners =
                task.task
                    .getBufferManager()
                    .allocateLongs(vertices.getVertexCount(range), Election.NO_VOTE)) {
              voteRuns.readBatches(range, votes);
              votes.scanRecords(
                  new Election(winners.getAddress(), firstRank, graph.getPartitionCount()));
              votes.clearRecords();
              vertices.readRange(
                  range,
                  batch -> {
                    for (int index = 0; index < batch.count; index++) {
                      long rank = batch.keys[index];
                      long oldIndex = batch.weights[index];
                      long winner = NativeMemory.getLong(winners.getAddress(), rank - firstRank);
                      long partition =
                          oldIndex != VertexMergeStage.NEW_VERTEX
                              ? graph.findPartition(oldIndex)
                              : (winner == Election.NO_VOTE ? rank : winner)
                                  % graph.getPartitionCount();
                      batch.setRecord(index, partition, rank, batch.values[index]);
                    }
                    members.addBatch(batch);
                  });
            }
          });
      task.result.addAllPlacementRuns(members.finishRuns());
    }
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    return new NextStep.RunStage(
        replacePlacementRuns(planner, DerivationStageKind.EXTEND_PARTITIONS, results));
  }

  static PreparationState.Builder replacePlacementRuns(
      DerivationTask planner, DerivationStageKind nextKind, PreparationResult results) {
    PreparationState.Builder state = planner.createNextState(nextKind, results);
    DerivationTask.getStageBuilder(state)
        .getDataBuilder()
        .clearPlacementRuns()
        .addAllPlacementRuns(results.getDerivation().getPlacementRunsList());
    return state;
  }

  /** Stores each vertex's winning vote, given the sorted records (rank, vote). */
  private static final class Election implements RecordSink {
    static final long NO_VOTE = -1;

    private final long winners;
    private final long firstRank;
    private final int partitionCount;
    private long previousRank = -1;
    private long previousVote;
    private long count;
    private long maxCount;

    Election(long winners, long firstRank, int partitionCount) {
      this.winners = winners;
      this.firstRank = firstRank;
      this.partitionCount = partitionCount;
    }

    @Override
    public void addRecord(long rank, long vote, long weightBits) {
      boolean isFirstVote = rank != previousRank;
      count = isFirstVote || vote != previousVote ? 1 : count + 1;
      if (isFirstVote || (vote < partitionCount && count > maxCount)) {
        NativeMemory.setLong(winners, rank - firstRank, vote);
        maxCount = count;
      }
      previousRank = rank;
      previousVote = vote;
    }
  }
}
