package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.InputChunk;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Shuffles the chunks' edges as (source index, target index). The indexes of string ids are their
 * integer ids, so it also samples those.
 */
final class NumberingStage implements PreparationStage {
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
    PreparationState state = task.getState();
    PreparationResult.Builder result = PreparationResult.newBuilder();
    long stringCount = task.getStringIdCount();
    int partitionCount = InputStage.getInput(task.getContext().spec()).getPartitionCount();
    try (ShuffleReader positions =
            task.openRuns(
                state.getIdRunsList(), IdPositions.getFirstKeys(state.getInputChunksCount()));
        RecordSorter edges = RecordSorter.createForShuffle(task, 9);
        PartitionSampler sampler = new PartitionSampler(task, partitionCount)) {
      BatchSink sink =
          batch -> {
            if (stringCount > 0) {
              ShuffleSink.addDirections(task, batch, sampler::addEdges);
            }
            ShuffleSink.addDirections(task, batch, edges);
          };
      task.forEachItem(chunk -> readChunk(task, chunk, positions, sink));
      if (stringCount > 0) {
        long share = Math.ceilDiv(stringCount, task.getTaskCount());
        long firstId = share * task.getTaskIndex();
        LongStream.range(firstId, Math.min(stringCount, firstId + share))
            .forEach(sampler::addVertex);
        sampler.finishSamples(result);
      }
      return result.addAllEdgeRuns(edges.finishRuns()).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    if (planner.getStringIdCount() > 0) {
      return InputStage.planPartitions(planner, results, PreparationPhase.WRITE_ADJACENCY);
    }
    return TaskBounds.assignTasks(
        planner.getContext(),
        planner.createNextState(PreparationPhase.WRITE_ADJACENCY, results.getEdgeRunsList()),
        planner.getFirstVertexIds().length,
        _ -> 1);
  }

  private static void readChunk(
      PreparationTask task, int chunkIndex, ShuffleReader positions, BatchSink sink)
      throws IOException {
    InputChunk chunk = task.getState().getInputChunks(chunkIndex);
    long[] firstRangeIndexes =
        task.getState().getFirstRangeIndexesList().stream().mapToLong(Long::longValue).toArray();
    try (NativeBuffer indexesByNumber =
        NativeBuffer.allocate((long) chunk.getIdCount() * Long.BYTES)) {
      long address = indexesByNumber.getAddress();
      try (IntArray numbersByRank = new IntArray(chunk.getIdCount());
          ShuffleReader numbers = new ShuffleReader(task, List.of(chunk.getNumberRun()))) {
        numbers.readBatches(
            0,
            batch -> {
              for (int index = 0; index < batch.count; index++) {
                numbersByRank.setValue((int) batch.keys[index], (int) batch.values[index]);
              }
            });
        positions.readBatches(
            chunkIndex,
            batch -> {
              IdPositions.decodeRecords(batch, firstRangeIndexes);
              for (int index = 0; index < batch.count; index++) {
                NativeMemory.setLong(
                    address, numbersByRank.getValue((int) batch.keys[index]), batch.values[index]);
              }
            });
      }
      try (ShuffleReader edges = new ShuffleReader(task, chunk.getEdgeRunsList())) {
        edges.readBatches(
            0,
            batch -> {
              convertNumbersToIndexes(address, batch.keys, batch.count);
              convertNumbersToIndexes(address, batch.values, batch.count);
              sink.addBatch(batch);
            });
      }
    }
  }

  private static void convertNumbersToIndexes(long indexesAddress, long[] column, int count) {
    for (int index = 0; index < count; index++) {
      // An int index needs no bounds check.
      int number = (int) column[index];
      column[index] = NativeMemory.getLong(indexesAddress, number);
    }
  }
}
