package org.lorvik.testkit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testkit.ScriptedProgram.assertFails;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.program.ChannelSpec;

/** A channel of most frequent values, against a plain channel that carries the same messages. */
class MostFrequentValueTest {
  private static final int VERTEX_COUNT = 60;
  static final long[] VALUES = {
    0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, ChannelSpec.UNCOMBINED_ABSENT_BITS
  };

  private interface Sender {
    void sendValues(Vertex vertex, long mode, List<LongChannel> channels);
  }

  @Property(tries = 15, seed = "1")
  void everySendMethodIsCounted(
      @ForAll Random random, @ForAll Direction direction, @ForAll boolean isAlwaysDense) {
    ChannelOptions options = ChannelOptions.toNeighbors(direction);
    LocalJob job = createHubGraph(random).setSeed(random.nextLong());

    ScriptedProgram.runWith(
        job::assertDeterministic,
        schema ->
            createProgram(
                schema,
                isAlwaysDense ? options.withAlwaysDense() : options,
                6,
                MostFrequentValueTest::sendRandomly));
  }

  @Property(tries = 15, seed = "2")
  void convergingAndAlternatingLabelsAreCounted(@ForAll Random random) {
    LocalJob job = createHubGraph(random);
    ChannelOptions options = ChannelOptions.toNeighbors(Direction.BOTH).withAlwaysDense();
    long perturbedId = random.nextInt(VERTEX_COUNT);
    Sender sender =
        (vertex, mode, channels) -> {
          boolean isPerturbed = vertex.getId() == perturbedId && vertex.getSuperstep() > 8;
          long label = vertex.getSuperstep() == 0 ? vertex.getId() : mode;
          for (LongChannel channel : channels) {
            vertex.sendToNeighbors(channel, isPerturbed ? -vertex.getSuperstep() / 5 : label);
            if (isPerturbed && vertex.getSuperstep() % 5 == 0) {
              vertex.sendMessage(channel, vertex.getSuperstep(), -7);
            }
          }
        };

    ScriptedProgram.runWith(
        job::assertDeterministic, schema -> createProgram(schema, options, 24, sender));
  }

  @Test
  void rowsAndPartialsMayBeLongerThanOneRun() {
    LocalJob job = ScriptedProgram.createJob().setPartitionCount(3);
    for (int id = 1; id < 210_000; id++) {
      job.addEdge(id, 0);
    }
    Sender sender =
        (vertex, _, channels) ->
            channels.forEach(
                channel -> vertex.sendToNeighbors(channel, vertex.getId() * 7919 % 100_003));

    LocalResult result =
        ScriptedProgram.runWith(
            job::runJob,
            schema -> createProgram(schema, ChannelOptions.toNeighbors(Direction.OUT), 1, sender));

    assertThat(result.getLongValues().get(0L)).isPositive();
  }

  @Test
  void rejectsUnsupportedOptions() {
    ChannelOptions options = ChannelOptions.toNeighbors(Direction.OUT).withMostFrequentValue();
    for (Consumer<Schema> declaration :
        List.<Consumer<Schema>>of(
            schema -> schema.addDoubleChannel("votes", options),
            schema -> schema.addBytesChannel("votes", options),
            schema -> schema.addLongChannel("votes", options.withCombiner(Combiner.MIN)),
            schema ->
                schema.addLongChannel(
                    "votes", ChannelOptions.toVertices().withMostFrequentValue()))) {
      LocalJob job = ScriptedProgram.createJob().addEdge(0, 1);
      assertFails(
          job,
          "channel 'votes'",
          schema -> {
            schema.addLongProperty("mode");
            declaration.accept(schema);
            return Vertex::voteToHalt;
          });
    }
  }

  /** Has a hub, parallel edges, self-loops, isolated vertices and two-vertex components. */
  static LocalJob createHubGraph(Random random) {
    LocalJob job = ScriptedProgram.createJob().setPartitionCount(1 + random.nextInt(8));
    int hubId = random.nextInt(VERTEX_COUNT / 2);
    int linkedCount = VERTEX_COUNT - 8;
    for (int id = 0; id < VERTEX_COUNT; id++) {
      job.addVertex(id);
      for (int count = id < linkedCount ? random.nextInt(4) : 0; count > 0; count--) {
        job.addEdge(id, random.nextInt(3) > 0 ? hubId : random.nextInt(id + 1));
      }
    }
    return job.addEdge(linkedCount, linkedCount + 1).addEdge(linkedCount + 2, VERTEX_COUNT - 1);
  }

  private static void sendRandomly(Vertex vertex, long mode, List<LongChannel> channels) {
    RandomGenerator random = vertex.getRandom();
    // Odd supersteps have few senders, which selects the sparse encoding.
    int sendCount = vertex.getSuperstep() % 2 == 0 || vertex.getId() == 7 ? random.nextInt(4) : 0;
    for (int send = 0; send < sendCount; send++) {
      long value = random.nextInt(8) == 0 ? mode : VALUES[random.nextInt(VALUES.length)];
      int method = random.nextInt(6);
      long targetId = random.nextInt(VERTEX_COUNT);
      for (LongChannel channel : channels) {
        if (method == 0) {
          vertex.sendMessage(channel, targetId, value);
        } else if (method == 1 && vertex.getOutDegree() > 0) {
          vertex.sendAlongEdge(channel, 0, value);
        } else {
          vertex.sendToNeighbors(channel, value);
        }
      }
    }
  }

  /** Returns a program that fails its job if the two channels disagree. */
  private static VertexProgram createProgram(
      Schema schema, ChannelOptions options, int lastSuperstep, Sender sender) {
    LongProperty output = schema.addLongProperty("modes");
    LongChannel counted = schema.addLongChannel("counted", options.withMostFrequentValue());
    LongChannel plain = schema.addLongChannel("plain", options);
    return vertex -> {
      LongMessages messages = vertex.getMessages(plain);
      long expected = messages.getCount() == 0 ? 0 : findMode(messages);
      assertThat(vertex.hasMessage(counted)).isEqualTo(messages.getCount() > 0);
      assertThat(vertex.getCombinedMessage(counted)).isEqualTo(expected);
      vertex.setValue(output, 31 * vertex.getValue(output) + expected);
      if (vertex.getSuperstep() < lastSuperstep) {
        sender.sendValues(vertex, expected, List.of(counted, plain));
      } else {
        vertex.voteToHalt();
      }
    };
  }

  static long findMode(LongMessages messages) {
    return IntStream.range(0, messages.getCount())
        .mapToObj(messages::getLong)
        .collect(groupingBy(value -> value, counting()))
        .entrySet()
        .stream()
        .min(Map.Entry.<Long, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
        .orElseThrow()
        .getKey();
  }
}
