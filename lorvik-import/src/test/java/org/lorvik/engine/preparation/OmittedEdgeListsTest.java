package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparedGraph;

class OmittedEdgeListsTest {
  private static final LayoutKey KEY = LayoutKey.newBuilder().setCombined(true).build();

  @Property(tries = 40, seed = "1")
  void otherSectionsEqualThoseOfAStoredGraph(
      @ForAll long seed, @ForAll boolean isWeighted, @ForAll boolean dropsDuplicates)
      throws IOException {
    Random random = new Random(seed);
    TestCluster cluster = TestCluster.createRandomCluster(random);
    cluster.taskMemoryBytes = 4 << 20;
    InputSpec input =
        cluster.writeInput(createRows(random)).toBuilder()
            .setPartitionCount(random.nextInt(1, 9))
            .putOptions("drop_duplicate_edges", Boolean.toString(dropsDuplicates))
            .build();
    LayoutKey key =
        KEY.toBuilder().setCombined(random.nextBoolean()).setWeighted(isWeighted).build();
    GraphRequirements requirements = TestCluster.requireLayouts(List.of(key));
    PreparedGraph stored = cluster.prepareGraph(cluster.importGraph(input), requirements);
    Map<String, ByteString> expected = cluster.readSections(stored);

    PreparedGraph graph =
        cluster.prepareGraph(input, requirements.toBuilder().setOmitsEdgeLists(true).build());

    Map<String, ByteString> actual = cluster.readSections(graph);
    assertThat(actual.keySet()).noneMatch(name -> name.contains("WEIGHTS"));
    Stream.of(expected, actual)
        .forEach(
            sections -> sections.keySet().removeIf(name -> name.matches(".*(TARGETS|WEIGHTS).*")));
    assertThat(actual).isEqualTo(expected);
    assertThat(graph.getEdgeCount()).isEqualTo(stored.getEdgeCount());
    assertThatThrownBy(() -> cluster.openGraph(graph).loadAdjacency(0, EdgeDirection.OUT, false))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("Schema.omitEdgeLists");
  }

  @Example
  void declaredEdgeListIsStored() throws IOException {
    TestCluster cluster = new TestCluster();
    GraphRequirements requirements =
        TestCluster.requireLayouts(List.of(KEY)).toBuilder()
            .setOmitsEdgeLists(true)
            .addEdgeLists(LayoutKey.getDefaultInstance())
            .build();

    PreparedGraph graph = cluster.prepareGraph(cluster.writeInput("1 2\n"), requirements);

    try (Adjacency edges = cluster.openGraph(graph).loadAdjacency(0, EdgeDirection.OUT, false)) {
      assertThat(edges.getTarget(0)).isEqualTo(1);
    }
  }

  /** Returns rows in no order, some of them with the same source, and with parallel edges. */
  private static String createRows(Random random) {
    long firstId = random.nextBoolean() ? 0 : -1L << 50;
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < 300; row++) {
      long source = firstId + 20 + random.nextInt(400);
      for (int count = random.nextInt(30); count > 0; count--) {
        long target =
            random.nextInt(4) == 0
                ? firstId + random.nextInt(30)
                : source + random.nextInt(-20, 20);
        text.append("%d %d %d\n".formatted(source, target, random.nextInt(1, 4)));
      }
    }
    return text.toString();
  }
}
