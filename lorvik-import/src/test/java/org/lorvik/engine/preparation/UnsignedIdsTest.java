package org.lorvik.engine.preparation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Random;
import java.util.function.LongFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.formats.input.IdType;

class UnsignedIdsTest {
  private static final GraphRequirements REQUIREMENTS = GraphRequirements.getDefaultInstance();

  @Property(tries = 30, seed = "1")
  void graphEqualsThatOfTheIdsMinusTwoToThe63(@ForAll long seed, @ForAll boolean importFirst)
      throws IOException {
    Random random = new Random(seed);
    long[] ids = random.longs(600, 0, random.nextBoolean() ? 50 : Long.MAX_VALUE).toArray();
    long largeId = random.nextLong() | Long.MIN_VALUE;
    ids[random.nextInt(ids.length)] = largeId;
    TestCluster reference = new TestCluster();
    PreparedGraph expected =
        reference.prepareGraph(
            writeEdges(reference, ids, id -> Long.toString(id + Long.MIN_VALUE)), REQUIREMENTS);

    TestCluster cluster = TestCluster.createRandomCluster(random);
    cluster.runner = new StoredGraphTest.RepeatingRunner(random);
    InputSpec input = writeEdges(cluster, ids, Long::toUnsignedString);
    PreparedGraph actual =
        cluster.prepareGraph(importFirst ? cluster.importGraph(input) : input, REQUIREMENTS);

    assertThat(cluster.readSections(actual)).isEqualTo(reference.readSections(expected));
    assertThat(reference.openGraph(expected).getIdType()).isEqualTo(IdType.INTEGER);
    StoredGraph graph = cluster.openGraph(actual);
    assertThat(graph.getIdType()).isEqualTo(IdType.UNSIGNED);
    assertThat(graph.formatIntegerId(largeId + Long.MIN_VALUE))
        .isEqualTo(Long.toUnsignedString(largeId));
  }

  @ParameterizedTest
  @CsvSource({
    "-5, 9223372036854775808, 1",
    "9223372036854775808, -5, 1",
    "1, -5, 9223372036854775808",
    "1, 9223372036854775808, -5"
  })
  void rejectsUnsignedAndNegativeIds(String firstId, String lastId, String vertexId)
      throws IOException {
    TestCluster cluster = TestCluster.createRandomCluster(new Random(1));
    cluster.files.writeFile("mem:/vertices.txt", vertexId.getBytes(UTF_8));
    InputSpec input =
        cluster.writeInput(firstId + " 2\n" + "1 2\n".repeat(5000) + lastId + " 2\n").toBuilder()
            .setVertexFileLocation("mem:/vertices.txt")
            .build();
    assertThatThrownBy(() -> cluster.prepareGraph(input, REQUIREMENTS))
        .hasMessageContainingAll("id -5 is negative", "id 9223372036854775808 is at least 2^63");
  }

  private static InputSpec writeEdges(TestCluster cluster, long[] ids, LongFunction<String> format)
      throws IOException {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < ids.length; index++) {
      text.append(format.apply(ids[index])).append(index % 2 == 0 ? ' ' : '\n');
    }
    return cluster.writeInput(text.toString()).toBuilder().setPartitionCount(4).build();
  }
}
