package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** A label channel, against its definition on a plain channel. */
class LabelChannelTest {
  @Property(tries = 20, seed = "1")
  void onlyADifferentModeActivatesAVertex(@ForAll long seed, @ForAll Direction direction) {
    LocalResult expected =
        ScriptedProgram.runWith(
            MostFrequentValueTest.createHubGraph(new Random(seed))::runJob,
            schema -> new PlainProgram(schema, direction));
    LocalResult actual =
        ScriptedProgram.runWith(
            MostFrequentValueTest.createHubGraph(new Random(seed))::assertDeterministic,
            schema -> new LabelProgram(schema, direction));
    assertThat(actual.getLongValues()).isEqualTo(expected.getLongValues());
  }

  @Test
  void sendingIsRejected() {
    for (BiConsumer<Vertex, LongChannel> sender :
        List.<BiConsumer<Vertex, LongChannel>>of(
            (vertex, channel) -> vertex.sendToNeighbors(channel, 1),
            (vertex, channel) -> vertex.sendMessage(channel, 0, 1),
            (vertex, channel) -> vertex.sendAlongEdge(channel, 0, 1))) {
      ScriptedProgram.assertFails(
          ScriptedProgram.createJob().addEdge(0, 0),
          "channel 'votes' sends its label property",
          schema -> {
            LongChannel votes =
                schema.addLabelChannel("votes", Direction.BOTH, schema.addLongProperty("label"));
            return vertex -> sender.accept(vertex, votes);
          });
    }
  }

  /** Hashes each call's superstep and mode. Some vertices stay active, and deviate now and then. */
  private abstract static class HashingProgram implements VertexProgram {
    private static final int LAST_SUPERSTEP = 20;

    final LongProperty hash;
    final LongProperty label;

    HashingProgram(Schema schema) {
      hash = schema.addLongProperty("hash");
      label = schema.addLongProperty("label");
    }

    /** Returns whether the vertex halts. */
    boolean updateLabel(Vertex vertex, boolean hasMode, long mode) {
      int superstep = vertex.getSuperstep();
      vertex.setValue(hash, 31 * vertex.getValue(hash) + mode + superstep * (hasMode ? 3L : 5L));
      long[] values = MostFrequentValueTest.VALUES;
      boolean deviates = superstep == 0 || vertex.getRandom().nextInt(6) == 0;
      vertex.setValue(label, deviates ? values[vertex.getRandom().nextInt(values.length)] : mode);
      return vertex.getId() % 19 != 0;
    }

    @Override
    public void computeMaster(Master master) {
      if (master.getSuperstep() == LAST_SUPERSTEP) {
        master.haltJob();
      }
    }
  }

  private static final class LabelProgram extends HashingProgram {
    private final LongChannel votes;

    LabelProgram(Schema schema, Direction direction) {
      super(schema);
      votes = schema.addLabelChannel("votes", direction, label);
    }

    @Override
    public void computeVertex(Vertex vertex) {
      if (updateLabel(vertex, vertex.hasMessage(votes), vertex.getCombinedMessage(votes))) {
        vertex.voteToHalt();
      }
    }
  }

  private static final class PlainProgram extends HashingProgram {
    private final LongProperty isHalted;
    private final LongChannel votes;

    PlainProgram(Schema schema, Direction direction) {
      super(schema);
      isHalted = schema.addLongProperty("is_halted");
      votes = schema.addLongChannel("votes", ChannelOptions.toNeighbors(direction));
    }

    @Override
    public void computeVertex(Vertex vertex) {
      LongMessages messages = vertex.getMessages(votes);
      boolean hasMode = messages.getCount() > 0;
      long mode = hasMode ? MostFrequentValueTest.findMode(messages) : 0;
      if (vertex.getValue(isHalted) == 0 || (hasMode && mode != vertex.getValue(label))) {
        vertex.setValue(isHalted, updateLabel(vertex, hasMode, mode) ? 1 : 0);
      }
      vertex.sendToNeighbors(votes, vertex.getValue(label));
    }
  }
}
