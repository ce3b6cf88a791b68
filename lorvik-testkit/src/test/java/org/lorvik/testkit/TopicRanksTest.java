package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.algorithms.PageRank;

/** PageRank with a topic column in its source file. */
class TopicRanksTest {
  private static LocalJob createJob(boolean isWeighted) {
    Random random = new Random(6);
    LocalJob job =
        LocalJob.forProgram(PageRank.class)
            .setParameter("iterations", 7)
            .setParameter("weighted", isWeighted)
            .setClustered(isWeighted);
    for (int count = 0; count < 900; count++) {
      job.addEdge(count % 200, random.nextInt(1 + random.nextInt(250)), random.nextInt(3));
    }
    return job;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachTopicHasBitsOfItsOwnJob(boolean isWeighted) {
    List<String> topics = List.of("sports", "7", "arts and crafts");
    LocalJob job = createJob(isWeighted);
    Map<String, LocalJob> singleJobs = new HashMap<>();
    for (int row = 0; row < 14; row++) {
      // Sources have several topics, and the last rows repeat the first.
      int number = row % 12;
      String topic = topics.get(number % 3);
      job.addSource(number % 4 * 50L, 1 + number, topic);
      singleJobs
          .computeIfAbsent(topic, _ -> createJob(isWeighted))
          .addSource(number % 4 * 50L, 1 + number);
    }

    LocalResult result = job.assertDeterministic();

    singleJobs.forEach(
        (topic, single) ->
            assertThat(result.getDoubleValues(topic)).isEqualTo(single.runJob().getDoubleValues()));
    assertThat(result.getDoubleValues()).isEqualTo(result.getDoubleValues("7"));
    assertThat(result.getSummary()).containsEntry("topics", "7,arts and crafts,sports");
  }

  @Test
  void vertexValuesAreInitialRanksByTopic() {
    LocalJob job =
        LocalJob.forProgram(PageRank.class)
            .setParameter("iterations", 1)
            .setParameter("damping", 0.5)
            .addEdge(1, 2)
            .addEdge(2, 1)
            .addSource(1, 1, "a")
            .addSource(2, 1, "b")
            .addVertexValues(1, 3, 8)
            .addVertexValues(2, 1, 0);

    LocalResult result = job.runJob();

    assertThat(result.getDoubleValues("a")).isEqualTo(Map.of(1L, 0.625, 2L, 0.375));
    assertThat(result.getDoubleValues("b")).isEqualTo(Map.of(1L, 0.0, 2L, 1.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "999 | 1 | b | none of the ids in the topic 'b' of mem:/sources.txt is in the graph",
        "2 | 0 | b | the topic 'b' of mem:/sources.txt must sum to between",
        "1 | 2 | a | has different weights for the id '1'",
        "2 | 1 | A | several output columns are named 'a'",
        "2 | 1 | b.c | output column 'b.c' must have only letters",
        "2 | -1 | b | line 3"
      })
  void invalidRowFailsJob(long id, double weight, String topic, String expectedText) {
    LocalJob job =
        createJob(false)
            .setSkipMissingSources(true)
            .addSource(1, 1, "a")
            .addSource(id, weight, topic);

    assertThatThrownBy(job::runJob).hasMessageContaining(expectedText);
  }

  @Test
  void moreThan64TopicsFailJob() {
    LocalJob job = createJob(false);
    IntStream.range(0, 65).forEach(topic -> job.addSource(1, 1, "t" + topic));

    assertThatThrownBy(job::runJob).hasMessageContaining("'t64' exceeds the limit of 64 topics");
  }
}
