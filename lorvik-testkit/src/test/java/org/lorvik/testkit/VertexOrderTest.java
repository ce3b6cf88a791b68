package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

class VertexOrderTest {
  /** Answers each in-neighbor with a random number, and adds up the answers that it gets. */
  public static final class RandomReplies implements VertexProgram {
    private final LongProperty sum;
    private final LongChannel channel;

    public RandomReplies(Schema schema, Parameters parameters) {
      sum = schema.addLongProperty("sum");
      channel = schema.addLongChannel("channel", ChannelOptions.toNeighbors(Direction.OUT));
    }

    @Override
    public void computeVertex(Vertex vertex) {
      if (vertex.getSuperstep() == 0) {
        vertex.sendToNeighbors(channel, vertex.getId());
      }
      LongMessages messages = vertex.getMessages(channel);
      for (int index = 0; index < messages.getCount(); index++) {
        if (vertex.getSuperstep() == 1) {
          vertex.sendMessage(channel, messages.getLong(index), vertex.getValue(sum));
        } else {
          vertex.setValue(sum, vertex.getValue(sum) + messages.getLong(index));
        }
      }
      vertex.setValue(sum, vertex.getValue(sum) + vertex.getRandom().nextLong());
      vertex.voteToHalt();
    }
  }

  /**
   * Vertex 0 sends ascending numbers to {@code target}, which counts those that arrive in order.
   */
  public static final class NumberedMessages implements VertexProgram {
    private static final int MESSAGE_COUNT = 100_000;

    private final long target;
    private final LongProperty orderedCount;
    private final LongChannel channel;

    public NumberedMessages(Schema schema, Parameters parameters) {
      target = parameters.getLong("target", 0);
      orderedCount = schema.addLongProperty("ordered_count");
      channel = schema.addLongChannel("channel", ChannelOptions.toVertices());
    }

    @Override
    public void computeVertex(Vertex vertex) {
      if (vertex.getSuperstep() == 0 && vertex.getId() == 0) {
        for (int number = 0; number < MESSAGE_COUNT; number++) {
          vertex.sendMessage(channel, target, number);
          vertex.sendMessage(channel, 0, number);
        }
      }
      LongMessages messages = vertex.getMessages(channel);
      for (int index = 0;
          index < messages.getCount() && messages.getLong(index) == index;
          index++) {
        vertex.setValue(orderedCount, index + 1);
      }
      vertex.voteToHalt();
    }
  }

  @Property(tries = 20, seed = "1")
  void idsAndRandomNumbersIgnoreTheOrder(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 9) int partitionCount) {
    Random random = new Random(seed);
    long[] ids = random.longs(random.nextInt(2, 200)).toArray();
    ids[0] = Long.MIN_VALUE;
    ids[1] = Long.MAX_VALUE;
    LocalJob job = LocalJob.forProgram(RandomReplies.class).setPartitionCount(partitionCount);
    for (int edge = 0; edge < 2 * ids.length; edge++) {
      job.addEdge(ids[edge / 2], ids[random.nextInt(ids.length)]);
    }
    LocalResult expected = job.addVertex(random.nextLong()).runJob();

    assertThat(job.setClustered(true).assertDeterministic().getLongValues())
        .isEqualTo(expected.getLongValues());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesToOneIdKeepTheirOrder(boolean clustered) {
    assertThat(createNumberedJob(clustered, 34).assertDeterministic().getLongValues())
        .containsEntry(0L, (long) NumberedMessages.MESSAGE_COUNT)
        .containsEntry(34L, (long) NumberedMessages.MESSAGE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"false, 35", "true, 35", "true, -9223372036854775808", "true, 9223372036854775807"})
  void messageToUnknownIdFailsTheJob(boolean clustered, long target) {
    assertThatThrownBy(createNumberedJob(clustered, target)::runJob)
        .hasMessage("a message was sent to vertex " + target + ", which does not exist");
  }

  /** The vertices are the even numbers below 100. */
  private static LocalJob createNumberedJob(boolean clustered, long target) {
    LocalJob job = LocalJob.forProgram(NumberedMessages.class).setParameter("target", target);
    for (long id = 0; id < 100; id += 2) {
      job.addEdge(id, id % 14);
    }
    return job.setClustered(clustered);
  }
}
