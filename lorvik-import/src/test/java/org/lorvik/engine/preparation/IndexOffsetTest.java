package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.GhostSection;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.StageRunner;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;

/** Imports a small graph after partitions with 5 * 2^30 vertices, which exist only as counts. */
class IndexOffsetTest {
  private static final int ADDED_PARTITION_COUNT = 5;
  private static final int ADDED_VERTEX_COUNT = 1 << 30;
  private static final long OFFSET = (long) ADDED_PARTITION_COUNT * ADDED_VERTEX_COUNT;
  private static final LayoutKey KEY = LayoutKey.newBuilder().setCombined(true).build();

  @ParameterizedTest
  @CsvSource({"65536, true, false", "1048576, false, false", "1048576, false, true"})
  void indexesPass32Bits(long taskMemoryBytes, boolean hasExportStage, boolean omitsEdgeLists)
      throws IOException {
    Random random = new Random(1);
    TestCluster cluster = new TestCluster();
    String text =
        IntStream.range(0, 9000)
            .mapToObj(edge -> "%d %d\n".formatted(edge / 30 - 200, random.nextInt(400) - 200))
            .collect(Collectors.joining());
    InputSpec input = cluster.writeInput(text).toBuilder().setPartitionCount(6).build();
    GraphRequirements requirements = TestCluster.requireLayouts(List.of(KEY));
    cluster.taskMemoryBytes = 1 << 16;
    StoredGraph expected = cluster.openGraph(cluster.prepareGraph(input, requirements));
    List<String> stageNames = new ArrayList<>();
    cluster.stageListener = stage -> stageNames.add(stage.getName());
    cluster.runner = new OffsetRunner(cluster.runner, taskMemoryBytes);

    StoredGraph actual =
        cluster.openGraph(
            cluster.prepareGraph(
                input, requirements.toBuilder().setOmitsEdgeLists(omitsEdgeLists).build()));

    assertThat(stageNames.contains("build exports")).isEqualTo(hasExportStage);
    assertThat(actual.getVertexCount()).isEqualTo(OFFSET + expected.getVertexCount());
    for (int partition = 0; partition < expected.getPartitionCount(); partition++) {
      int added = ADDED_PARTITION_COUNT + partition;
      assertThat(listGhosts(actual, added))
          .containsExactly(addOffset(listGhosts(expected, partition)));
      if (!omitsEdgeLists) {
        assertThat(listTargets(actual, added))
            .containsExactly(addOffset(listTargets(expected, partition)));
      }
    }
  }

  private static long[] addOffset(long[] indexes) {
    return LongStream.of(indexes).map(index -> OFFSET + index).toArray();
  }

  private static long[] listGhosts(StoredGraph graph, int partition) throws IOException {
    try (GhostSection ghosts = graph.loadGhosts(partition, KEY)) {
      return ghosts.decodeSlots();
    }
  }

  private static long[] listTargets(StoredGraph graph, int partition) throws IOException {
    int vertexCount = graph.getAdjacencyTable(EdgeDirection.OUT).getVertexCount(partition);
    try (Adjacency edges = graph.loadAdjacency(partition, EdgeDirection.OUT, false)) {
      return IntStream.range(0, edges.getFirstEdge(vertexCount))
          .mapToLong(edges::getTarget)
          .toArray();
    }
  }

  /** Gives the added partitions to task 0 of each stage, and invents that task's results. */
  private record OffsetRunner(StageRunner delegate, long laterMemoryBytes) implements StageRunner {
    @Override
    public ByteString runTask(TaskContext context, Stage stage, int taskIndex) throws IOException {
      if (taskIndex > 0 || stage.getName().equals("read input")) {
        return delegate.runTask(context, stage, taskIndex);
      }
      PreparationResult.Builder result = PreparationResult.newBuilder();
      for (SectionColumn column :
          PreparationResult.parseFrom(delegate.runTask(context, stage, 1)).getColumnsList()) {
        SectionColumn.Builder added = result.addColumnsBuilder().setKind(column.getKind());
        boolean hasVertices =
            column.getKind() == SectionKind.VERTEX_IDS || column.getKind() == SectionKind.EXPORTS;
        added.addFileNames("none");
        for (int partition = 0; partition < ADDED_PARTITION_COUNT; partition++) {
          added.addOffsets(0).addLengths(0).addChecksums(0);
          added.addElementCounts(hasVertices ? ADDED_VERTEX_COUNT : 0);
          if (column.getUnpackedLengthsCount() > 0) {
            added.addUnpackedLengths(0);
          }
        }
      }
      return result.build().toByteString();
    }

    @Override
    public StagePlan planNextStage(TaskContext context, Stage finished, List<ByteString> results)
        throws IOException {
      TaskContext planner =
          new TaskContext(
              context.storage(),
              context.spec(),
              context.requirements(),
              context.locations(),
              context.attemptName(),
              context.clusterThreadCount(),
              finished.getName().equals("collect vertices") ? laterMemoryBytes : 1 << 16,
              context.isCancelled());
      StagePlan.Builder plan = delegate.planNextStage(planner, finished, results).toBuilder();
      PreparationState.Builder state =
          PreparationState.parseFrom(plan.getStage().getState()).toBuilder();
      if (state.getPhase() == PreparationPhase.BUILD_CHUNKS) {
        GraphProperties.Builder properties = state.getManifestBuilder().getPropertiesBuilder();
        List<Long> bounds = List.copyOf(properties.getFirstVertexIdsList());
        properties.clearFirstVertexIds();
        LongStream.rangeClosed(0, ADDED_PARTITION_COUNT)
            .forEach(index -> properties.addFirstVertexIds(Long.MIN_VALUE + index));
        properties.addAllFirstVertexIds(bounds.subList(1, bounds.size()));
      } else if (state.getPhase() != PreparationPhase.BUILD_EXPORTS) {
        return plan.build();
      }
      state.clearTaskBounds();
      IntStream.of(-ADDED_PARTITION_COUNT, 0, 2, 6)
          .forEach(bound -> state.addTaskBounds(ADDED_PARTITION_COUNT + bound));
      plan.getStageBuilder().setTaskCount(3).setState(state.build().toByteString());
      return plan.build();
    }
  }
}
