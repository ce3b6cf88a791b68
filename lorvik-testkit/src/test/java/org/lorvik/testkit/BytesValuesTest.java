package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testkit.ScriptedProgram.assertFails;
import static org.lorvik.testkit.ScriptedProgram.runWith;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Schema;
import org.lorvik.engine.memory.NativeAllocator;

/** Bytes channels and properties on the engine, across placements, checkpoints and log replay. */
final class BytesValuesTest {
  private static final int LAST_SUPERSTEP = 7;

  private final LocalJob pair = ScriptedProgram.createJob().addEdge(1, 2).addEdge(2, 1);

  @Property(tries = 24, seed = "1")
  void deliversAndStoresExactBytes(
      @ForAll long seed, @ForAll Direction direction, @ForAll boolean undirected) {
    Random random = new Random(seed);
    int vertexCount = 2 + random.nextInt(60);
    LocalJob job = ScriptedProgram.createJob().setUndirected(undirected);
    job.setPartitionCount(1 + random.nextInt(5));
    Map<Long, List<Long>> senders = new HashMap<>();
    for (long source = 0; source < vertexCount; source++) {
      // Every vertex sends by id to vertex 0 or 1, and along its edges.
      senders.computeIfAbsent(source % 2, _ -> new ArrayList<>()).add(source);
      job.addVertex(source);
      for (int edge = random.nextInt(4); edge >= 0; edge--) {
        long target = (source + 1 + random.nextInt(vertexCount - 1)) % vertexCount;
        job.addEdge(source, target);
        if (undirected || direction != Direction.IN) {
          senders.computeIfAbsent(target, _ -> new ArrayList<>()).add(source);
        }
        if (undirected || direction != Direction.OUT) {
          senders.computeIfAbsent(source, _ -> new ArrayList<>()).add(target);
        }
      }
    }
    LocalResult result =
        runWith(
            job::assertDeterministic,
            schema -> {
              LongProperty count = schema.addLongProperty("count");
              List<BytesProperty> states =
                  List.of(schema.addBytesProperty("even"), schema.addBytesProperty("odd"));
              BytesChannel channel =
                  schema.addBytesChannel("values", ChannelOptions.toNeighbors(direction));
              return vertex -> {
                long id = vertex.getId();
                int superstep = vertex.getSuperstep();
                BytesProperty state = states.get(superstep % 2);
                assertThat(vertex.getValue(state)).isEqualTo(createValue(seed, id, superstep - 2));
                BytesMessages messages = vertex.getMessages(channel);
                assertThat(
                        IntStream.range(0, messages.getCount())
                            .mapToObj(index -> copyBuffer(messages.getBytes(index)))
                            .sorted()
                            .toList())
                    .isEqualTo(
                        senders.getOrDefault(superstep == 0 ? -1 : id, List.of()).stream()
                            .map(sender -> createValue(seed, sender, superstep - 1))
                            .sorted()
                            .toList());
                vertex.setValue(count, vertex.getValue(count) + messages.getCount());
                ByteBuffer value = createValue(seed, id, superstep);
                vertex.setValue(state, value);
                if (superstep == LAST_SUPERSTEP) {
                  vertex.voteToHalt();
                } else {
                  vertex.sendToNeighbors(channel, value);
                  vertex.sendMessage(channel, id % 2, value);
                }
              };
            });
    assertThat(result.getLongValues())
        .hasSize(vertexCount)
        .containsEntry(0L, (long) LAST_SUPERSTEP * senders.get(0L).size());
    assertThat(NativeAllocator.getAllocatedBytes()).isZero();
  }

  @Test
  void transfersValuesAtTheLimitInSendOrder() {
    byte[] bytes = new byte[Schema.MAX_BYTES_LENGTH];
    new Random(1).nextBytes(bytes);
    ByteBuffer value = ByteBuffer.wrap(bytes);
    LocalResult result =
        runWith(
            pair.setPartitionCount(2)::assertDeterministic,
            schema -> {
              LongProperty matches = schema.addLongProperty("matches");
              BytesProperty state = schema.addBytesProperty("state");
              BytesChannel channel = schema.addBytesChannel("values", ChannelOptions.toVertices());
              return vertex -> {
                if (vertex.getSuperstep() == 0 && vertex.getId() == 1) {
                  vertex.setValue(state, value);
                  vertex.sendAlongEdge(channel, 0, vertex.getValue(state));
                  vertex.sendAlongEdge(channel, 0, ByteBuffer.allocate(0));
                } else if (vertex.hasMessage(channel)) {
                  BytesMessages messages = vertex.getMessages(channel);
                  boolean isEqual =
                      messages.getBytes(0).equals(value) && !messages.getBytes(1).hasRemaining();
                  vertex.setValue(matches, isEqual ? messages.getCount() : -1);
                }
                vertex.voteToHalt();
              };
            });
    assertThat(result.getLongValues()).isEqualTo(Map.of(1L, 0L, 2L, 2L));
  }

  @Test
  void allocatesNoHeapPerValue() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int valueCount = 200_000;
    LocalResult result =
        runWith(
            pair::runJob,
            schema -> {
              LongProperty allocatedBytes = schema.addLongProperty("allocated_bytes");
              BytesProperty state = schema.addBytesProperty("state");
              BytesChannel channel = schema.addBytesChannel("values", ChannelOptions.toVertices());
              ByteBuffer value = ByteBuffer.allocate(21);
              return vertex -> {
                BytesMessages messages = vertex.getMessages(channel);
                long start = threads.getCurrentThreadAllocatedBytes();
                for (int index = 0; index < valueCount; index++) {
                  vertex.setValue(
                      state, messages.getCount() == 0 ? value : messages.getBytes(index));
                  if (vertex.getSuperstep() < 2) {
                    vertex.sendAlongEdge(channel, 0, vertex.getValue(state));
                  }
                }
                if (vertex.getSuperstep() == 1) {
                  vertex.setValue(allocatedBytes, threads.getCurrentThreadAllocatedBytes() - start);
                }
                vertex.voteToHalt();
              };
            });
    assertThat(result.getLongValues().values()).allMatch(byteCount -> byteCount < valueCount);
  }

  @Test
  void refusesValuesPastTheLimit() {
    ByteBuffer value = ByteBuffer.allocate(Schema.MAX_BYTES_LENGTH + 1);
    assertFails(
        pair,
        "a value of property 'state' has 16777217 bytes, but the limit is 16777216",
        schema -> {
          schema.addLongProperty("output");
          BytesProperty state = schema.addBytesProperty("state");
          return vertex -> vertex.setValue(state, value);
        });
    assertFails(
        pair,
        "a value of channel 'values' has 16777217 bytes, but the limit is 16777216",
        schema -> {
          schema.addLongProperty("output");
          BytesChannel channel = schema.addBytesChannel("values", ChannelOptions.toVertices());
          return vertex -> vertex.sendMessage(channel, 1, value);
        });
  }

  @Test
  void refusesUnsupportedDeclarations() {
    assertFails(
        pair,
        "bytes property 'state' cannot be the first property",
        schema -> {
          schema.addBytesProperty("state");
          return _ -> {};
        });
    assertFails(
        pair,
        "channel 'values' carries bytes, so it cannot have a combiner",
        schema -> {
          schema.addBytesChannel("values", ChannelOptions.toVertices().withCombiner(Combiner.SUM));
          return _ -> {};
        });
    assertFails(
        pair,
        "channel 'values' has no direction",
        schema -> {
          schema.addLongProperty("output");
          BytesChannel channel = schema.addBytesChannel("values", ChannelOptions.toVertices());
          return vertex -> vertex.sendToNeighbors(channel, ByteBuffer.allocate(1));
        });
  }

  /** Returns bytes of a mostly small length, at any position and in either byte order. */
  private static ByteBuffer createValue(long seed, long id, int superstep) {
    if (superstep < 0) {
      return ByteBuffer.allocate(0);
    }
    Random random = new Random(new Random(seed + id * 1_000_003 + superstep).nextLong());
    byte[] bytes = new byte[random.nextInt(random.nextInt(50) == 0 ? 40_000 : 40)];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes)
        .position(Math.min(bytes.length, random.nextInt(5)))
        .order(random.nextBoolean() ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
  }

  private static ByteBuffer copyBuffer(ByteBuffer source) {
    return ByteBuffer.allocate(source.remaining()).put(source).flip();
  }
}
