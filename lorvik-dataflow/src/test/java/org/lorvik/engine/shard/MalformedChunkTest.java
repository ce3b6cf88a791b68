package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.channel.registry.ChannelKinds;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.storage.InMemoryStorage;

/** An altered chunk is rejected or decoded, without an access that the bounds checker reports. */
class MalformedChunkTest {
  private static final int PARTITION_COUNT = 8;
  private static final int SUPERSTEP_COUNT = 4;
  // By superstep. Channels 0 and 1 are always dense.
  private static final long[] DENSE_CHANNELS = {0b11, 0b111, 0b1111, 0b11};

  /** Sends every type of chunk but residuals, which {@code ResidualTest} alters. */
  public static final class EveryChannelProgram implements VertexProgram {
    private final LongProperty label;
    private final LongProperty level;
    private final LongChannel sums;
    private final LongChannel minimums;
    private final LongChannel levels;
    private final BytesChannel bytes;
    private final LongChannel votes;

    public EveryChannelProgram(Schema schema, Parameters parameters) {
      ChannelOptions options = ChannelOptions.toNeighbors(Direction.BOTH);
      label = schema.addLongProperty("label");
      level = schema.addLongProperty("level");
      var _ = schema.addLabelChannel("labels", Direction.BOTH, label);
      sums = schema.addLongChannel("sums", options.withCombiner(Combiner.SUM).withAlwaysDense());
      minimums = schema.addLongChannel("minimums", options.withCombiner(Combiner.MIN));
      levels = schema.addMonotoneChannel("levels", options.withCombiner(Combiner.MAX), level);
      bytes = schema.addBytesChannel("bytes", options);
      votes = schema.addLongChannel("votes", options.withMostFrequentValue());
    }

    @Override
    public void computeVertex(Vertex vertex) {
      long value = vertex.getId() * (1 + vertex.getSuperstep());
      BytesMessages messages = vertex.getMessages(bytes);
      for (int index = 0; index < messages.getCount(); index++) {
        value += messages.getBytes(index).remaining();
      }
      vertex.setValue(label, value + vertex.getCombinedMessage(votes));
      vertex.setValue(level, Math.max(vertex.getValue(level), vertex.getCombinedMessage(levels)));
      vertex.sendToNeighbors(sums, value);
      vertex.sendToNeighbors(minimums, value);
      vertex.sendToNeighbors(levels, vertex.getSuperstep() == 1 ? value : vertex.getSuperstep());
      vertex.sendMessage(bytes, vertex.getId() / 2, ByteBuffer.allocate((int) vertex.getId() % 20));
      vertex.sendMessage(votes, vertex.getId() / 2, ChannelSpec.UNCOMBINED_ABSENT_BITS);
    }
  }

  private final InMemoryStorage storage = new InMemoryStorage();
  private final BufferManager bufferManager = new BufferManager();
  private final Configure.Builder configuration = Configure.newBuilder();
  private final List<ShardAssignment> assignments = List.of(createShard(0), createShard(1));

  MalformedChunkTest() throws IOException {
    ProgramSpec program =
        configuration
            .getRunBuilder()
            .getProgramBuilder()
            .setClassName(EveryChannelProgram.class.getName())
            .build();
    configuration.setGraphDescriptor(
        PathGraphs.importGraph(
            storage,
            PARTITION_COUNT,
            "%d %d\n",
            ChannelKinds.collectRequirements(
                ProgramClass.load(program, storage).createInstance().schema())));
  }

  @Example
  void acceptsUnalteredChunks() throws IOException {
    Set<Chunk.Type> types = new HashSet<>();

    runSupersteps((_, payloads) -> payloads.forEach(payload -> types.add(Chunk.readType(payload))));

    assertThat(types)
        .isEqualTo(
            EnumSet.complementOf(
                EnumSet.of(
                    Chunk.Type.SLOTS,
                    Chunk.Type.PREDICTABLE_SLOTS,
                    Chunk.Type.RETAINED_RANGES,
                    Chunk.Type.RESIDUALS)));
  }

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void alteredChunkCausesNoAccessOutsideABuffer(@ForAll long seed) {
    Random random = new Random(seed);
    int alteredSuperstep = random.nextInt(1, SUPERSTEP_COUNT);

    Throwable failure =
        catchThrowable(
            () ->
                runSupersteps(
                    (superstep, payloads) -> {
                      if (superstep == alteredSuperstep) {
                        NativeBuffer payload = payloads.get(random.nextInt(payloads.size()));
                        payload.unsealContent();
                        long offset =
                            random.nextLong(Math.min(payload.getSize(), 32L << random.nextInt(8)));
                        NativeMemory.setByte(payload.getAddress(), offset, (byte) random.nextInt());
                      }
                    }));

    assertThat(String.valueOf(failure)).doesNotContain("AssertionError");
  }

  private void runSupersteps(BiConsumer<Integer, List<NativeBuffer>> onInput) throws IOException {
    List<Map<Integer, List<Chunk>>> subscriptions = List.of(new HashMap<>(), new HashMap<>());
    List<List<NativeBuffer>> inputs = List.of(new ArrayList<>(), new ArrayList<>());
    try (ShardSet shards =
        PathGraphs.createShardSet(storage, bufferManager, ParallelExecutor.create(1))) {
      shards.configureShards(configuration.build(), assignments, Map.of());
      for (ShardAssignment shard : assignments) {
        shards.sendSubscriptions(
            shard.getId(),
            assignments,
            (id, source, _, payload) ->
                subscriptions
                    .get(source.getId())
                    .computeIfAbsent(id, _ -> new ArrayList<>())
                    .add(Chunk.takePayload(payload)));
      }
      ShardSupersteps supersteps = shards.getSupersteps();
      SuperstepRecord previous = null;
      for (int superstep = 0; superstep < SUPERSTEP_COUNT; superstep++) {
        for (int id = 0; id < assignments.size(); id++) {
          onInput.accept(superstep, inputs.get(id));
          List<Chunk> chunks =
              new ArrayList<>(inputs.get(id).stream().map(Chunk::takePayload).toList());
          inputs.get(id).clear();
          supersteps.startSuperstep(id, previous, chunks, null);
          supersteps.continueSupersteps(List.of(id), () -> false);
        }
        previous =
            SuperstepRecord.newBuilder()
                .setSuperstep(superstep)
                .setDenseChannels(DENSE_CHANNELS[superstep])
                .build();
        for (int id = 0; id < assignments.size(); id++) {
          supersteps.deliverOutboxes(
              id,
              superstep,
              new Delivery(
                  DENSE_CHANNELS[superstep],
                  assignments,
                  subscriptions.get(id),
                  (_, target, _, payload) -> inputs.get(target.getId()).add(payload)));
        }
      }
    } finally {
      subscriptions.forEach(
          byShard -> byShard.values().forEach(chunks -> chunks.forEach(Chunk::closePayload)));
      inputs.forEach(payloads -> payloads.forEach(NativeBuffer::close));
      bufferManager.freeUnusedBuffers();
    }
  }

  private static ShardAssignment createShard(int id) {
    return ShardAssignment.newBuilder()
        .setId(id)
        .setFirstPartition(id * PARTITION_COUNT / 2)
        .setPartitionCount(PARTITION_COUNT / 2)
        .build();
  }
}
