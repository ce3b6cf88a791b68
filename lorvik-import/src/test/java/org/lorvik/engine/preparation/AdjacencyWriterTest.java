package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.adjacency.AdjacencyWriter;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.storage.Durability;

class AdjacencyWriterTest {
  private static final int PARTITION_VERTEX_COUNT = 1 << 30;

  /** The manifest declares billions of vertices, and only the first one has stored edges. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 1025})
  void keepsTargetsBeyond32Bits(int partitionCount) throws IOException {
    long vertexCount = (long) partitionCount * PARTITION_VERTEX_COUNT;
    long[] targets = new Random(1).longs(1000, 0, vertexCount).sorted().toArray();
    targets[targets.length - 1] = vertexCount - 1;
    TaskContext context =
        new TestCluster()
            .createContext(JobSpec.newBuilder(), GraphRequirements.getDefaultInstance(), 1 << 20);
    ManifestReference reference =
        ManifestReference.newBuilder()
            .setName(StoredGraph.GRAPH_NAME)
            .setLocation("mem:/graph/manifest")
            .setDataDirectory("mem:/graph")
            .build();
    PreparationTask task =
        new PreparationTask(
            context,
            new BufferManager(),
            PreparationState.newBuilder()
                .setDestination(reference)
                .addTaskBounds(0)
                .addTaskBounds(1)
                .build(),
            0);
    GraphManifest.Builder manifest = GraphManifest.newBuilder().setName(reference.getName());
    try (SectionWriter sections = new SectionWriter(task, "edges");
        AdjacencyWriter writer =
            new AdjacencyWriter(
                new BufferManager(), sections, Adjacency.getTargetBitCount(vertexCount), false)) {
      writer.startPartition(1);
      RecordBatch batch = new RecordBatch();
      BatchSink sink = edges -> writer.addEdges(edges, 0, edges.count, _ -> 0);
      for (long target : targets) {
        batch.addRecord(0, target, 0, sink);
      }
      batch.flushRecords(sink);
      writer.finishPartition(0);
      manifest.addAllColumns(sections.commitFile().getColumnsList());
    }
    SectionColumn.Builder ids = manifest.addColumnsBuilder().setKind(SectionKind.VERTEX_IDS);
    for (long partition = 0; partition < partitionCount; partition++) {
      manifest.getPropertiesBuilder().addFirstVertexIds(partition * PARTITION_VERTEX_COUNT);
      ids.addElementCounts(PARTITION_VERTEX_COUNT);
      // The second column is TARGETS. Its added entries are the partitions without edges.
      manifest.getColumnsBuilder(1).addElementCounts(0);
    }
    Sections.writeMessageFile(
        context.storage(),
        reference.getLocation(),
        Durability.DURABLE,
        SectionKind.MANIFEST,
        manifest.build());

    StoredGraph graph =
        StoredGraph.open(
            context.storage(),
            GraphDescriptor.newBuilder().addManifests(reference).build().toByteString());

    assertThat(graph.getVertexCount()).isEqualTo(vertexCount);
    try (Adjacency edges = graph.loadAdjacency(0, EdgeDirection.OUT, false)) {
      assertThat(IntStream.range(0, edges.getFirstEdge(1)).mapToLong(edges::getTarget).toArray())
          .isEqualTo(targets);
    }
  }
}
