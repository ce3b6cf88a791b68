package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.channel.registry.ChannelKinds;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.graph.PartitionMemory;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.storage.InMemoryStorage;

/** Checks which subscriptions a worker with two shards sends under a memory limit. */
class ResidualPolicyTest {
  private static final int PARTITION_COUNT = 8;
  private static final int CHANNEL_COUNT = 12;

  public static final class ManyChannelsProgram implements VertexProgram {
    private final List<LongChannel> channels = new ArrayList<>();

    public ManyChannelsProgram(Schema schema, Parameters parameters) {
      var _ = schema.addLongProperty("value");
      ChannelOptions options =
          ChannelOptions.toNeighbors(Direction.BOTH).withCombiner(Combiner.SUM).withAlwaysDense();
      for (int index = 0; index < CHANNEL_COUNT; index++) {
        channels.add(schema.addLongChannel("c" + index, options));
      }
    }

    @Override
    public void computeVertex(Vertex vertex) {
      long value = vertex.getId() * 1_000_003 * vertex.getSuperstep();
      channels.forEach(channel -> vertex.sendToNeighbors(channel, value));
    }
  }

  private final InMemoryStorage storage = new InMemoryStorage();
  private final BufferManager manager = new BufferManager();
  private final Configure.Builder configuration = Configure.newBuilder();
  private final List<ShardAssignment> assignments = List.of(createShard(0), createShard(1));
  private final List<Chunk> sentChunks = new ArrayList<>();
  private final ShardSet shards =
      PathGraphs.createShardSet(storage, manager, ParallelExecutor.create(1));
  private final long estimatedBytes;

  ResidualPolicyTest() throws IOException {
    ProgramSpec program =
        configuration
            .getRunBuilder()
            .getProgramBuilder()
            .setClassName(ManyChannelsProgram.class.getName())
            .build();
    GraphRequirements requirements =
        ChannelKinds.collectRequirements(
            ProgramClass.load(program, storage).createInstance().schema());
    configuration.setGraphDescriptor(
        PathGraphs.importGraph(storage, PARTITION_COUNT, "%d %d\n", requirements));
    shards.configureShards(configuration.build(), assignments, Map.of());
    PartitionMemory memory = new PartitionMemory(shards.getGraph(), requirements);
    estimatedBytes = IntStream.range(0, PARTITION_COUNT).mapToLong(memory::estimateBytes).sum();
  }

  @AfterEach
  void closeResources() {
    sentChunks.forEach(Chunk::closePayload);
    shards.close();
    manager.freeUnusedBuffers();
  }

  @Test
  void acceptsResidualsWithAmpleMemory() {
    manager.setLimitBytes(100 * estimatedBytes);

    assertThat(listTypes(sendSubscriptions(0))).containsExactly(Chunk.Type.PREDICTABLE_SLOTS);
  }

  @Test
  void declinesResidualsIfOnlyTheHistoriesExceedHalfOfTheMemory() {
    assertThat(manager.getUsedBytes()).isLessThan(estimatedBytes);
    manager.setLimitBytes(2 * estimatedBytes);

    assertThat(listTypes(sendSubscriptions(0))).containsExactly(Chunk.Type.SLOTS);
  }

  @Test
  void rebuiltInboxDecodesResidualsOfItsFirstSubscription() throws IOException {
    Map<Integer, List<Chunk>> firstSubscription = sendSubscriptions(0);
    shards.dropSelectedShards(id -> id == 0);
    shards.configureShards(configuration.build(), assignments, Map.of());
    manager.setLimitBytes(2 * manager.getUsedBytes());
    sendSubscriptions(0);
    manager.setLimitBytes(Long.MAX_VALUE);

    assertThat(runSupersteps(List.of(firstSubscription, sendSubscriptions(1))))
        .contains(Chunk.Type.RESIDUALS);
  }

  @Test
  void sendsNoResidualsIfTheShardsFillTheMemory() throws IOException {
    var subscriptions = List.of(sendSubscriptions(0), sendSubscriptions(1));
    manager.setLimitBytes(estimatedBytes);
    shards.configureShards(configuration.build(), assignments, Map.of());
    manager.setLimitBytes(Long.MAX_VALUE);

    assertThat(runSupersteps(subscriptions))
        .contains(Chunk.Type.DIFFERENCES)
        .doesNotContain(Chunk.Type.RESIDUALS);
  }

  private static ShardAssignment createShard(int id) {
    return ShardAssignment.newBuilder()
        .setId(id)
        .setFirstPartition(id * PARTITION_COUNT / 2)
        .setPartitionCount(PARTITION_COUNT / 2)
        .build();
  }

  private static List<Chunk.Type> listTypes(Map<Integer, List<Chunk>> subscription) {
    return subscription.values().stream()
        .flatMap(List::stream)
        .map(Chunk::type)
        .distinct()
        .toList();
  }

  /** Returns the subscription of {@code shardId} by exporter id. */
  private Map<Integer, List<Chunk>> sendSubscriptions(int shardId) {
    Map<Integer, List<Chunk>> chunks = new HashMap<>();
    shards.sendSubscriptions(
        shardId,
        assignments,
        new PayloadSink() {
          @Override
          public void sendPayload(
              int sourceShard, ShardAssignment target, int chunkIndex, NativeBuffer payload) {
            sentChunks.add(Chunk.takePayload(payload));
            chunks
                .computeIfAbsent(target.getId(), _ -> new ArrayList<>())
                .add(sentChunks.getLast());
          }

          @Override
          public boolean prefersCompression() {
            return true;
          }

          @Override
          public List<ShardAssignment> getOwnShards() {
            return assignments;
          }
        });
    return chunks;
  }

  /** Takes the subscriptions by subscriber id, and returns the types that shard 0 has received. */
  private Set<Chunk.Type> runSupersteps(List<Map<Integer, List<Chunk>>> subscriptions) {
    long denseChannels = (1L << CHANNEL_COUNT) - 1;
    Set<Chunk.Type> types = new HashSet<>();
    ShardSupersteps supersteps = shards.getSupersteps();
    SuperstepRecord previous = null;
    for (int superstep = 0; superstep < 10; superstep++) {
      List<List<Chunk>> inputs = List.of(new ArrayList<>(), new ArrayList<>());
      for (int id = 0; previous != null && id < assignments.size(); id++) {
        supersteps.deliverOutboxes(
            id,
            superstep - 1,
            new Delivery(
                denseChannels,
                assignments,
                Map.of(0, subscriptions.get(0).get(id), 1, subscriptions.get(1).get(id)),
                (_, target, _, payload) ->
                    inputs.get(target.getId()).add(Chunk.takePayload(payload))));
      }
      inputs.getFirst().forEach(chunk -> types.add(chunk.type()));
      for (int id = 0; id < assignments.size(); id++) {
        supersteps.startSuperstep(id, previous, inputs.get(id), null);
        supersteps.continueSupersteps(List.of(id), () -> false);
      }
      previous =
          SuperstepRecord.newBuilder()
              .setSuperstep(superstep)
              .setDenseChannels(denseChannels)
              .build();
    }
    return types;
  }
}
