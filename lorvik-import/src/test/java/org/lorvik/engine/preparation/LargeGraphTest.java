package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.GhostSection;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.adjacency.GeneratedAdjacencyStage;
import org.lorvik.engine.preparation.layout.ExportStage;
import org.lorvik.engine.preparation.layout.RowStage;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GenerateSpec;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.LayoutMemory;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.SectionColumn;

/**
 * Prepares the first and the last rows of a grid with billions of vertices, which wraps around. The
 * partitions between them exist only as counts in the manifests.
 */
class LargeGraphTest {
  private static final int SMALL_COUNT = 100;
  private static final int LARGE_COUNT = 1 << 30;
  private static final long LARGE_SECTION_BYTES = 5L << 30;
  private static final LayoutKey KEY = LayoutKey.newBuilder().setCombined(true).build();

  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 9})
  void countsPass32Bits(int largePartitionCount) throws IOException {
    long largeTotal = (long) largePartitionCount * LARGE_COUNT;
    long vertexCount = largeTotal + 2 * SMALL_COUNT;
    int lastPartition = largePartitionCount + 1;
    GenerateSpec grid =
        GenerateSpec.newBuilder()
            .setModel("grid")
            .setVertexCount(vertexCount)
            .setEdgeCount(4 * vertexCount)
            .build();
    TaskContext generation = createContext(JobSpec.newBuilder().setGenerate(grid));
    TaskContext run = createContext(JobSpec.newBuilder().setRun(RunSpec.getDefaultInstance()));
    PreparationState.Builder state =
        PreparationState.newBuilder()
            .setTemporaryDirectory("mem:/runs")
            .addAllTaskBounds(List.of(0, 1, lastPartition, lastPartition + 1));
    GraphProperties.Builder properties =
        GraphProperties.newBuilder().addFirstVertexIds(Long.MIN_VALUE);
    for (long index = 0; index <= largePartitionCount; index++) {
      properties.addFirstVertexIds(SMALL_COUNT + index * LARGE_COUNT);
    }
    Manifests.startManifest(run, state, properties);

    PreparationState.Builder exports =
        runStage(new GeneratedAdjacencyStage(), generation, run, state);
    exports
        .clearTaskBounds()
        .addAllTaskBounds(state.getTaskBoundsList())
        .setTemporaryDirectory("mem:/runs");
    PreparationState.Builder rows = runStage(new ExportStage(), run, run, exports);
    NextStep last = finishStage(new RowStage(), run, run, rows);

    PreparedGraph prepared = ((NextStep.Finish) last).plan().getGraph();
    assertThat(prepared.getVertexCount()).isEqualTo(vertexCount);
    assertThat(prepared.getEdgeCount()).isEqualTo(largeTotal + 8 * SMALL_COUNT);
    assertThat(prepared.getPartitionMemoryBytes(1)).isGreaterThan(4 * LARGE_SECTION_BYTES);
    assertThat(prepared.getPartitionCosts(1)).isGreaterThan(4L * LARGE_COUNT);
    StoredGraph graph = cluster.openGraph(prepared);
    long width = (long) Math.sqrt((double) vertexCount);
    try (Adjacency edges = graph.loadAdjacency(0, EdgeDirection.OUT, false)) {
      assertThat(IntStream.range(0, edges.getFirstEdge(1)).mapToLong(edges::getTarget).toArray())
          .containsExactly(1, width, vertexCount - width, vertexCount - 1);
    }
    // Every vertex has a slot, so a slot is a vertex index. Vertex 0 and the last are neighbours.
    assertThat(readGhosts(graph, 0)).containsExactly(vertexCount - 1);
    assertThat(readGhosts(graph, lastPartition)).containsExactly(0);
  }

  private TaskContext createContext(JobSpec.Builder spec) {
    return cluster.createContext(
        spec,
        TestCluster.requireLayouts(List.of(KEY)).toBuilder()
            .addLayoutMemory(
                LayoutMemory.newBuilder()
                    .setLayout(KEY)
                    .setBytesPerExportSlot(16)
                    .setBytesPerGhost(24))
            .build(),
        1 << 20);
  }

  private static long[] readGhosts(StoredGraph graph, int partition) throws IOException {
    try (GhostSection ghosts = graph.loadGhosts(partition, KEY)) {
      return ghosts.decodeSlots();
    }
  }

  private static PreparationState.Builder runStage(
      PreparationStage stage,
      TaskContext context,
      TaskContext planner,
      PreparationState.Builder state)
      throws IOException {
    return ((NextStep.RunStage) finishStage(stage, context, planner, state)).state();
  }

  /** Runs the first and the last of three tasks, and invents the result of the middle one. */
  private static NextStep finishStage(
      PreparationStage stage,
      TaskContext context,
      TaskContext planner,
      PreparationState.Builder builder)
      throws IOException {
    PreparationState state = builder.build();
    PreparationResult first =
        stage.runTask(new PreparationTask(context, new BufferManager(), state, 0));
    PreparationResult.Builder results = first.toBuilder();
    for (SectionColumn column : first.getColumnsList()) {
      for (int partition = 1; partition < state.getTaskBounds(2); partition++) {
        results.addColumns(
            column.toBuilder().setElementCounts(0, LARGE_COUNT).setLengths(0, LARGE_SECTION_BYTES));
      }
    }
    results.mergeFrom(stage.runTask(new PreparationTask(context, new BufferManager(), state, 2)));
    NextStep next =
        stage.finishStage(
            new PreparationTask(
                planner, new BufferManager(), state, PreparationTask.PLANNING_INDEX),
            results.build());
    return next instanceof NextStep.PlanLayouts(var graph)
        ? LayoutPlanner.planLayouts(
            new PreparationTask(
                planner, new BufferManager(), state, PreparationTask.PLANNING_INDEX),
            graph)
        : next;
  }
}
