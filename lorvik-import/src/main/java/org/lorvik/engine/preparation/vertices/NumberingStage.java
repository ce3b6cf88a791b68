package org.lorvik.engine.preparation.vertices;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.ids.ChunkReader;
import org.lorvik.engine.preparation.read.EdgeShuffle;
import org.lorvik.engine.preparation.read.InputStage;
import org.lorvik.engine.preparation.read.PartitionSampler;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Shuffles the chunks' edges as (source index, target index). The indexes of string ids are their
 * integer ids, so it also samples those.
 */
public final class NumberingStage implements PreparationStage {
  /** Returns the state of this stage, given the number of ids that each task has merged. */
  static PreparationState.Builder createState(
      PreparationTask planner, PreparationResult results, LongStream idCounts) {
    PreparationState previous = planner.getState();
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.NUMBER_EDGES, List.of())
            .clearSmallIdLimit()
            .addAllRunDirectories(previous.getRunDirectoriesList())
            .addAllInputChunks(previous.getInputChunksList())
            .addAllIdRuns(results.getIdRunsList());
    long[] firstIndexes = LongStream.concat(LongStream.of(0), idCounts).toArray();
    Arrays.parallelPrefix(firstIndexes, Long::sum);
    Arrays.stream(firstIndexes).forEach(state::addFirstRangeIndexes);
    TaskBounds.assignChunks(planner.getContext(), state);
    return state;
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    PreparationResult.Builder result = PreparationResult.newBuilder();

    try (PartitionSampler sampler = new PartitionSampler(task);
        EdgeShuffle edges = new EdgeShuffle(task, sampler)) {
      ChunkReader.scanChunks(
          task, task.getFirstItem(), task.getEndItem(), RowSink.expandRows(edges));
      edges.finishRuns(result);
      sampler.finishDenseSamples(task.getStringIdCount(), result);
      return result.build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    return new NextStep.RunStage(
        InputStage.planPartitions(planner, results, PreparationPhase.WRITE_ADJACENCY));
  }
}
