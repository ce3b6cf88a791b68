package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import org.lorvik.engine.checkpoint.ReceivedStates;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CopyStates;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.storage.InMemoryStorage;

/** No differences refer to the values that an abandoned pre-copy has left in its preload. */
class AbandonedPrecopyTest {
  private static final int PARTITION_COUNT = 4;
  private static final long DENSE_CHANNELS = 1;
  private static final ShardAssignment OLD_SHARD =
      ShardAssignment.newBuilder().setPartitionCount(PARTITION_COUNT).build();
  private static final ShardAssignment NEW_SHARD = OLD_SHARD.toBuilder().setId(1).build();

  /** Sends another value in each superstep. */
  public static final class DenseProgram implements VertexProgram {
    private final LongChannel sums;

    public DenseProgram(Schema schema, Parameters parameters) {
      var _ = schema.addLongProperty("output");
      sums =
          schema.addLongChannel(
              "sums",
              ChannelOptions.toNeighbors(Direction.OUT)
                  .withCombiner(Combiner.SUM)
                  .withAlwaysDense());
    }

    @Override
    public void computeVertex(Vertex vertex) {
      vertex.sendToNeighbors(sums, vertex.getSuperstep() + 1L);
    }
  }

  private final InMemoryStorage storage = new InMemoryStorage();
  private final BufferManager bufferManager = new BufferManager();
  private final Configure.Builder configuration = Configure.newBuilder();
  private final ShardSet shards =
      PathGraphs.createShardSet(storage, bufferManager, ParallelExecutor.create(1));
  private final ShardSupersteps supersteps = shards.getSupersteps();
  // Both shards have the same range, and so the same subscription to themselves.
  private final List<Chunk> subscription = new ArrayList<>();
  private final ShardLoad preload;

  /** Runs the supersteps 0 and 1, with a round of a pre-copy only after the first. */
  AbandonedPrecopyTest() throws IOException {
    var program =
        configuration
            .getRunBuilder()
            .setCheckpointInterval(100)
            .getProgramBuilder()
            .setClassName(DenseProgram.class.getName());
    var schema = ProgramClass.load(program.build(), storage).createInstance().schema();
    configuration.setGraphDescriptor(
        PathGraphs.importGraph(
            storage, PARTITION_COUNT, "%d %d\n", ChannelKinds.collectRequirements(schema)));
    shards.configureShards(configuration.build(), List.of(OLD_SHARD), Map.of());
    shards.sendSubscriptions(
        OLD_SHARD.getId(),
        List.of(OLD_SHARD),
        (_, _, _, payload) -> subscription.add(Chunk.takePayload(payload)));
    preload = Objects.requireNonNull(shards.createLoad(NEW_SHARD, () -> false));
    preload.preloadShard(List.of());

    supersteps.startSuperstep(OLD_SHARD.getId(), null, new ArrayList<>(), null);
    supersteps.continueSupersteps(List.of(OLD_SHARD.getId()), () -> false);
    runRound(CopyStates.newBuilder().setFirstSuperstep(0).setSuperstep(0));
    runSuperstepAfter(0);
  }

  @AfterEach
  void freeMemory() {
    shards.close();
    subscription.forEach(Chunk::closePayload);
    bufferManager.freeUnusedBuffers();
  }

  @Test
  void nextPrecopyStartsWithAKeyframe() throws IOException {
    runRound(CopyStates.newBuilder().setFirstSuperstep(1).setSuperstep(1));
    runSuperstepAfter(1);
    runRound(CopyStates.newBuilder().setFirstSuperstep(1).setSuperstep(2).setIsFinal(true));
    configuration.getHandoverBuilder().setSuperstep(2).addShardIds(NEW_SHARD.getId());

    checkNewShardSendsWholeValues(1);
  }

  @Test
  void shardThatIsRestoredFromThePreloadSendsWholeValues() throws IOException {
    TakeCheckpoint request =
        TakeCheckpoint.newBuilder().setSuperstep(1).setDirectory("mem:/checkpoint").build();
    try (ShardSnapshot snapshot =
        supersteps.takeSnapshots(request, /* hasCopy= */ false).getFirst()) {
      configuration
          .getCheckpointBuilder()
          .setSuperstep(1)
          .setDirectory(request.getDirectory())
          .addAllBlocks(ShardSnapshot.writeFile(List.of(snapshot), storage, request));
    }
    shards.dropSelectedShards(_ -> true);

    checkNewShardSendsWholeValues(1);
  }

  private void checkNewShardSendsWholeValues(int superstep) throws IOException {
    shards.addPreload(NEW_SHARD, preload);
    shards.configureShards(configuration.build(), List.of(NEW_SHARD), Map.of());

    List<Chunk> chunks = deliverOutboxes(NEW_SHARD, superstep);

    chunks.forEach(Chunk::closePayload);
    assertThat(chunks).extracting(Chunk::type).containsOnly(Chunk.Type.VALUES);
  }

  private void runRound(CopyStates.Builder round) throws IOException {
    shards
        .getFutureShards()
        .addSuperstep(
            round.addShards(NEW_SHARD).setDenseChannels(DENSE_CHANNELS).build(),
            Map.of(NEW_SHARD, preload),
            new ReceivedStates(round.getSuperstep(), new BitSet()));
  }

  private void runSuperstepAfter(int superstep) {
    SuperstepRecord previous =
        SuperstepRecord.newBuilder()
            .setSuperstep(superstep)
            .setDenseChannels(DENSE_CHANNELS)
            .build();
    supersteps.startSuperstep(
        OLD_SHARD.getId(), previous, deliverOutboxes(OLD_SHARD, superstep), null);
    supersteps.continueSupersteps(List.of(OLD_SHARD.getId()), () -> false);
  }

  private List<Chunk> deliverOutboxes(ShardAssignment shard, int superstep) {
    List<Chunk> chunks = new ArrayList<>();
    supersteps.deliverOutboxes(
        shard.getId(),
        superstep,
        new Delivery(
            DENSE_CHANNELS,
            List.of(shard),
            Map.of(shard.getId(), subscription),
            (_, _, _, payload) -> chunks.add(Chunk.takePayload(payload))));
    return chunks;
  }
}
