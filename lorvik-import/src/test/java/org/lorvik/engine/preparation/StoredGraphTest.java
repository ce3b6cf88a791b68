package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.VertexTable;
import org.lorvik.engine.job.StageRunner;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeAllocator;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.LayoutMemory;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;

class StoredGraphTest {
  private static final LayoutKey OUT_COMBINED = LayoutKey.newBuilder().setCombined(true).build();

  @Property(tries = 150, seed = "1")
  void layoutsDeliverExactlyTheModelsEdges(@ForAll long seed, @ForAll boolean importFirst)
      throws IOException {
    long allocatedBytes = NativeAllocator.getAllocatedBytes();
    Random random = new Random(seed);
    ModelGraph model = ModelGraph.createRandomGraph(random);
    TestCluster cluster = TestCluster.createRandomCluster(random);
    List<LayoutKey> keys = random.ints(3, 0, 12).mapToObj(TestCluster.ALL_KEYS::get).toList();
    InputSpec input = model.writeText(cluster.files, random);

    PreparedGraph graph =
        cluster.prepareGraph(
            importFirst ? cluster.importGraph(input) : input, TestCluster.requireLayouts(keys));

    new GraphDecoder(cluster.openGraph(graph)).assertMatches(model, keys);
    assertThat(NativeAllocator.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }

  @Property(tries = 60, seed = "2")
  void bytesDoNotDependOnOrderSplitsOrCluster(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    assertSameBytes(
        ModelGraph.createRandomGraph(random),
        TestCluster.createRandomCluster(random),
        random,
        TestCluster.ALL_KEYS);
  }

  @Test
  void sampledBoundsAreBalancedAndDoNotDependOnTheCluster() throws IOException {
    Random random = new Random(3);
    TestCluster cluster = new TestCluster();
    cluster.taskMemoryBytes = 256 << 10;

    PreparedGraph graph =
        assertSameBytes(createHubGraph(random, 0), cluster, random, List.of(OUT_COMBINED));

    assertThat(graph.getPartitionCostsCount()).isEqualTo(Math.round(0.16384 * Math.sqrt(280_000)));
    long meanSize =
        (graph.getEdgeCount() + graph.getVertexCount()) / graph.getPartitionCostsCount();
    StoredGraph stored = cluster.openGraph(graph);
    for (int partition = 0; partition < stored.getPartitionCount(); partition++) {
      assertThat((double) PreparedGraphs.countEdgesAndVertices(stored, partition))
          .isStrictlyBetween(meanSize * 0.7, meanSize * 1.3);
    }
  }

  @Test
  void costIncludesTheMessagesThatAHubReceives() throws IOException {
    Random random = new Random(7);
    TestCluster cluster = new TestCluster();
    List<Long> costs =
        cluster
            .prepareGraph(
                createHubGraph(random, 32).writeText(cluster.files, random),
                TestCluster.requireLayouts(List.of(LayoutKey.getDefaultInstance())))
            .getPartitionCostsList();
    assertThat(costs.subList(1, costs.size())).allMatch(cost -> 2 * cost < costs.getFirst());
  }

  @Property(tries = 10, seed = "8")
  void duplicateAttemptsLeaveFilesOnlyInTheLayoutStagingDirectory(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    TestCluster cluster = new TestCluster();
    cluster.taskMemoryBytes = 256;
    InputSpec input =
        cluster.importGraph(
            cluster.writeInput("1 2\n2 3\n3 4\n4 1\n".repeat(20)).toBuilder()
                .setPartitionCount(4)
                .build());
    cluster.runner = new RepeatingRunner(random);
    cluster.prepareGraph(input, TestCluster.requireLayouts(List.of(OUT_COMBINED)));

    String prefix = "mem:/graph/layouts/";
    List<String> expected = new ArrayList<>(List.of(prefix + "out-combined.manifest"));
    StoredGraph.readManifest(cluster.files, expected.getFirst())
        .getColumnsList()
        .forEach(column -> column.getFileNamesList().forEach(name -> expected.add(prefix + name)));
    assertThat(cluster.listFiles(prefix + "_staging-")).isNotEmpty();
    assertThat(cluster.listFiles(prefix + "out-")).hasSameElementsAs(expected);
  }

  @Test
  void hubWithWideEntriesMatchesTheModel() throws IOException {
    Random random = new Random(4);
    ModelGraph model = createHubGraph(random, 2);
    TestCluster cluster = new TestCluster();
    cluster.taskMemoryBytes = 1 << 20;
    List<LayoutKey> keys =
        List.of(OUT_COMBINED, LayoutKey.newBuilder().setDirection(EdgeDirection.BOTH).build());

    StoredGraph graph =
        cluster.openGraph(
            cluster.prepareGraph(
                model.writeText(cluster.files, random), TestCluster.requireLayouts(keys)));

    new GraphDecoder(graph).assertMatches(model, keys);
    try (PartitionLayout layout = graph.loadLayout(0, OUT_COMBINED)) {
      assertThat(layout.getSlicedRows().isWide()).isTrue();
    }
  }

  @Property(tries = 20, seed = "5")
  void repeatedTasksAndPlanningStepsDoNotChangeTheGraph(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    TestCluster cluster = new TestCluster();
    cluster.taskMemoryBytes = 2048;
    cluster.runner = new RepeatingRunner(random);
    assertSameBytes(
        ModelGraph.createRandomGraph(random), cluster, random, TestCluster.ALL_KEYS.subList(6, 10));
  }

  @Test
  void memoryEstimateCoversWhatTheReadersAllocate() throws IOException {
    Random random = new Random(6);
    TestCluster cluster = new TestCluster();
    InputSpec input = createHubGraph(random, 4).writeText(cluster.files, random);
    PreparedGraph prepared =
        cluster.prepareGraph(
            input,
            GraphRequirements.newBuilder()
                .addLayouts(OUT_COMBINED)
                .addEdgeLists(OUT_COMBINED)
                .addEdgeLists(OUT_COMBINED.toBuilder().setFactored(true))
                .setStateBytesPerVertex(5)
                .addLayoutMemory(
                    LayoutMemory.newBuilder()
                        .setLayout(OUT_COMBINED)
                        .setBytesPerExportSlot(16)
                        .setBytesPerGhost(24))
                .build());
    StoredGraph graph = cluster.openGraph(prepared);

    long bytesBefore = NativeAllocator.getAllocatedBytes();
    try (VertexTable vertices = graph.loadVertices(0);
        Adjacency _ = graph.loadAdjacency(0, EdgeDirection.OUT, false);
        PartitionLayout layout = graph.loadLayout(0, OUT_COMBINED)) {
      // The estimate counts decoded ids.
      var _ = vertices.getIdsAddress();
      long loadedBytes = NativeAllocator.getAllocatedBytes() - bytesBefore;
      assertThat(prepared.getPartitionMemoryBytes(0))
          .isEqualTo(
              loadedBytes
                  + 5L * vertices.getVertexCount()
                  + 16 * graph.getFirstSlots(OUT_COMBINED)[1]
                  + 24L * layout.getGhostCount());
    }
  }

  private static PreparedGraph assertSameBytes(
      ModelGraph model, TestCluster cluster, Random random, List<LayoutKey> keys)
      throws IOException {
    TestCluster reference = new TestCluster();
    reference.threadCount = 1;
    GraphRequirements requirements = TestCluster.requireLayouts(keys);
    PreparedGraph expected =
        reference.prepareGraph(model.writeText(reference.files, random), requirements);
    PreparedGraph actual =
        cluster.prepareGraph(model.writeText(cluster.files, random), requirements);

    assertThat(cluster.openGraph(actual).getIdMap().getFirstIds())
        .isEqualTo(reference.openGraph(expected).getIdMap().getFirstIds());
    assertThat(cluster.readSections(actual)).isEqualTo(reference.readSections(expected));
    return actual;
  }

  /** Returns 280,000 edges, of which a quarter lead to vertex 0. */
  private static ModelGraph createHubGraph(Random random, int partitionCount) {
    int vertexCount = 210_000;
    List<Edge> lines = new ArrayList<>();
    for (long source = 0; source < vertexCount; source++) {
      lines.add(new Edge(source * 3, random.nextLong(vertexCount) * 3, RecordSink.UNIT_WEIGHT));
      if (source % 3 == 0) {
        lines.add(new Edge(source * 3, 0, RecordSink.UNIT_WEIGHT));
      }
    }
    return new ModelGraph(lines, List.of(), false, partitionCount);
  }

  /** Runs every call twice under different attempt names, and returns either result. */
  record RepeatingRunner(Random random) implements StageRunner {
    @Override
    public ByteString runTask(TaskContext context, Stage stage, int taskIndex) throws IOException {
      ByteString first =
          new GraphPreparation(new BufferManager()).runTask(context, stage, taskIndex);
      ByteString second =
          new GraphPreparation(new BufferManager())
              .runTask(SequentialStageDriver.createAttempt(context, "again"), stage, taskIndex);
      return random.nextBoolean() ? first : second;
    }

    @Override
    public StagePlan planNextStage(TaskContext context, Stage stage, List<ByteString> results)
        throws IOException {
      StagePlan first =
          new GraphPreparation(new BufferManager()).planNextStage(context, stage, results);
      StagePlan second =
          new GraphPreparation(new BufferManager())
              .planNextStage(SequentialStageDriver.createAttempt(context, "again"), stage, results);
      return random.nextBoolean() ? first : second;
    }
  }
}
