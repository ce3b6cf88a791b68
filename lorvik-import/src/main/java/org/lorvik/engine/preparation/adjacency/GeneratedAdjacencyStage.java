package org.lorvik.engine.preparation.adjacency;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.preparation.generate.GenerateStage;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.AscendingListWriter;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.formats.generator.GraphGenerator;

/** Writes the ids and out-edges of the graph that {@code EdgeSampleStage} sampled. */
public final class GeneratedAdjacencyStage implements PreparationStage {
  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    GraphGenerator generator = GenerateStage.createGenerator(task.getContext());
    long vertexCount = generator.getDenseVertexCount();
    long[] firstIds = task.getFirstDenseIds(vertexCount);
    int chunkCount = generator.getChunkCount();
    boolean hasLocality = generator.getFirstSource(chunkCount) > 0;
    long firstId = firstIds[task.getFirstItem()];
    long endId = firstIds[task.getEndItem()];
    // The edges are sorted one chunk at a time, or one partition at a time if all were shuffled.
    long[] bounds =
        (hasLocality
                ? IntStream.rangeClosed(0, chunkCount).mapToLong(generator::getFirstSource)
                : Arrays.stream(firstIds))
            .map(id -> Math.clamp(id, firstId, endId))
            .toArray();
    boolean weighted = task.getState().getManifest().getProperties().getWeighted();
    try (ShuffleReader reader =
            new ShuffleReader(
                task, task.getState().getEdgeRunsList(), bounds, 0, bounds.length - 1);
        RecordSorter edges = new RecordSorter(task, 10);
        SectionWriter writer = new SectionWriter(task, "edges");
        AdjacencyWriter adjacency =
            new AdjacencyWriter(
                task.getBufferManager(),
                writer,
                Adjacency.getTargetBitCount(vertexCount),
                weighted)) {
      writeIds(task, firstIds, writer);
      PartitionSplitter splitter =
          new PartitionSplitter(task, firstIds, new SortedSink(firstIds, adjacency));
      for (int range = 0; range < bounds.length - 1; range++) {
        task.checkCancellation();
        long firstSource = bounds[range];
        long endSource = bounds[range + 1];
        if (hasLocality && firstSource < endSource) {
          GenerateStage.generateRecords(
              generator,
              range,
              (source, target, weightBits) -> {
                if (source >= firstSource && source < endSource) {
                  edges.addRecord(source, target, weightBits);
                }
              });
        }
        reader.readBatches(range, edges);
        edges.scanBatches(splitter);
        edges.clearRecords();
      }
      splitter.finishPartitions(endId);
      return writer.commitFile().build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    return Manifests.publishManifest(planner, results.getColumnsList());
  }

  static void writeIds(PreparationTask task, long[] firstIds, SectionWriter writer)
      throws IOException {
    try (SectionBuilder section = new SectionBuilder(task.getBufferManager())) {
      task.forEachItem(
          partition -> {
            SectionWriter.checkElementCount(firstIds[partition + 1] - firstIds[partition]);
            AscendingListWriter ids = new AscendingListWriter(section);
            LongStream.range(firstIds[partition], firstIds[partition + 1]).forEach(ids::addValue);
            writer.writeSection(section, SectionKind.VERTEX_IDS, partition, ids.getCount());
          });
    }
  }

  /** Writes records that are already sorted. */
  private static final class SortedSink implements PartitionSplitter.Sink {
    private final long[] firstIds;
    private final AdjacencyWriter adjacency;
    private int startedPartition = -1;

    SortedSink(long[] firstIds, AdjacencyWriter adjacency) {
      this.firstIds = firstIds;
      this.adjacency = adjacency;
    }

    @Override
    public void addRange(int partition, RecordBatch edges, int start, int end) {
      startPartition(partition);
      adjacency.addEdges(edges, start, end, source -> (int) (source - firstIds[partition]));
    }

    @Override
    public void finishPartition(int partition) throws IOException {
      startPartition(partition);
      adjacency.finishPartition(partition);
    }

    private void startPartition(int partition) {
      if (partition != startedPartition) {
        startedPartition = partition;
        adjacency.startPartition((int) (firstIds[partition + 1] - firstIds[partition]));
      }
    }
  }
}
