package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.algorithms.BreadthFirstSearch;
import org.lorvik.algorithms.ConnectedComponents;
import org.lorvik.algorithms.PageRank;
import org.lorvik.algorithms.ShortestPaths;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

class VertexValuesTest {
  private static final int VERTEX_COUNT = 60;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceFileEqualsSourceParameter(boolean isClustered) {
    for (var program : List.of(PageRank.class, BreadthFirstSearch.class, ShortestPaths.class)) {
      LocalJob job =
          createJob(program, isClustered).addSource(41).addSource(3).addSource(3).addSource(999);
      assertThatThrownBy(job::runJob).hasMessageContaining("lacks 1, including '999'");
      assertThat(job.setSkipMissingSources(true).assertDeterministic().getTextValues())
          .isEqualTo(
              createJob(program, isClustered)
                  .setParameter("source", "3,41")
                  .runJob()
                  .getTextValues());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageRankContinuesFromRanksOfAnyScale(boolean isClustered) {
    LocalJob continued =
        createJob(PageRank.class, isClustered)
            .setParameter("iterations", 5)
            .addVertexValues(999, 0.5);
    createJob(PageRank.class, isClustered)
        .setParameter("iterations", 2)
        .runJob()
        .getDoubleValues()
        .forEach((id, rank) -> continued.addVertexValues(id, 100 * rank));
    Map<Long, Double> actual = continued.assertDeterministic().getDoubleValues();

    createJob(PageRank.class, isClustered)
        .setParameter("iterations", 7)
        .runJob()
        .getDoubleValues()
        .forEach((id, rank) -> assertThat(actual.get(id)).isCloseTo(rank, withinPercentage(1e-9)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageRankTeleportsInProportionToSourceWeights(boolean isClustered) {
    // Vertex 4 is dangling. The repeated row counts once, and the missing source not at all.
    Map<Long, Double> ranks =
        LocalJob.forProgram(PageRank.class)
            .setClustered(isClustered)
            .addEdge(1, 2)
            .addEdge(2, 3)
            .addEdge(3, 1)
            .addEdge(3, 4)
            .addSource(1, 3)
            .addSource(2, 0)
            .addSource(4, 1)
            .addSource(1, 3)
            .addSource(9, 5)
            .setSkipMissingSources(true)
            .setParameter("iterations", 1)
            .setParameter("damping", 0.5)
            .assertDeterministic()
            .getDoubleValues();
    assertThat(ranks).isEqualTo(Map.of(1L, 0.625 * 0.75, 2L, 0.375, 3L, 0.0, 4L, 0.625 * 0.25));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2, different weights for the id '1'",
    "2, 0, but sum to 0.0",
    "2, 1e300, but sum to 1.0E300",
    "2, -1, at least 0",
    "2, Infinity, finite"
  })
  void pageRankRefusesInvalidSourceWeights(long id, double weight, String expectedMessage) {
    assertThatThrownBy(
            createJob(PageRank.class, false).addSource(1, 0).addSource(id, weight)::runJob)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void pageRankStopsAtOnceFromConvergedRanks() {
    LocalJob job = createJob(PageRank.class, false).setParameter("tolerance", 1e-9);
    job.runJob().getDoubleValues().forEach((id, rank) -> job.addVertexValues(id, 3 * rank));
    assertThat(job.runJob().getSummary()).containsEntry("iterations", "1");
  }

  @Test
  void pageRankGivesANewVertexTheUniformRank() {
    // The initial ranks 1.5 and 0.5 become 0.75 and 0.25.
    LocalJob job =
        LocalJob.forProgram(PageRank.class).addEdge(1, 2).addEdge(2, 1).addVertexValues(1, 1.5);
    assertThat(
            job.setParameter("iterations", 1)
                .setParameter("damping", 0.5)
                .runJob()
                .getDoubleValues())
        .isEqualTo(Map.of(1L, 0.375, 2L, 0.625));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesInputColumnsToOutputColumns(boolean isClustered) {
    LocalJob job = createJob(ScriptedProgram.class, isClustered);
    for (long id = 0; id < VERTEX_COUNT; id += 2) {
      job.addVertexValues(id, Long.MAX_VALUE - id, id / 8.0);
    }
    LocalResult result =
        ScriptedProgram.runWith(
            job::assertDeterministic,
            schema -> {
              DoubleProperty score = schema.addDoubleProperty("score");
              LongProperty count = schema.addLongProperty("count");
              LongProperty self = schema.addVertexIdProperty("self");
              schema.addInputColumn(count, -1);
              schema.addInputColumn(score, Double.NaN);
              schema.addOutputColumn(self);
              schema.addOutputColumn(count);
              return vertex -> {
                vertex.setValue(self, vertex.getId());
                // The others' input values must survive two checkpoints without a change.
                if (vertex.getId() > 0 || vertex.getSuperstep() == 8) {
                  vertex.voteToHalt();
                }
              };
            });

    for (long id = 0; id < VERTEX_COUNT; id++) {
      assertThat(result.getDoubleValues("score"))
          .containsEntry(id, id % 2 == 0 ? id / 8.0 : Double.NaN);
      assertThat(result.getLongValues("count"))
          .containsEntry(id, id % 2 == 0 ? Long.MAX_VALUE - id : -1);
      assertThat(result.getLongValues("self")).containsEntry(id, id);
    }
  }

  @Test
  void refusesUnreadTablesAndInvalidColumns() {
    assertThatThrownBy(createJob(ConnectedComponents.class, false).addSource(1)::runJob)
        .hasMessageContaining("does not read a source file");
    assertThatThrownBy(createJob(ConnectedComponents.class, false).addVertexValues(1, 2)::runJob)
        .hasMessageContaining("does not read vertex values");
    assertThatThrownBy(
            createJob(PageRank.class, false).addSource(1).setParameter("source", 1)::runJob)
        .hasMessageContaining("either parameter 'source' or a source file");
    assertDeclarationFails(
        "requires --vertex-values",
        schema -> schema.addInputColumn(schema.addLongProperty("b"), 0));
    assertDeclarationFails(
        "several output columns are named 'A'",
        schema -> schema.addOutputColumn(schema.addLongProperty("A")));
    assertDeclarationFails(
        "must not be 'id'", schema -> schema.addOutputColumn(schema.addLongProperty("id")));
  }

  private static void assertDeclarationFails(String expectedText, Consumer<Schema> declaration) {
    ScriptedProgram.assertFails(
        ScriptedProgram.createJob().addEdge(1, 2),
        expectedText,
        schema -> {
          schema.addLongProperty("a");
          declaration.accept(schema);
          return Vertex::voteToHalt;
        });
  }

  private static LocalJob createJob(Class<? extends VertexProgram> program, boolean isClustered) {
    LocalJob job = LocalJob.forProgram(program).setClustered(isClustered);
    Random random = new Random(1);
    for (int id = 0; id < VERTEX_COUNT; id++) {
      job.addVertex(id);
      // Most edges stay in a class modulo 4, so clusters interleave. Some vertices are dangling.
      for (int edge = 0; edge < id % 5; edge++) {
        job.addEdge(id, (id + 4 * random.nextInt(15) + edge / 3) % VERTEX_COUNT);
      }
    }
    return job;
  }
}
