package org.lorvik.engine.channel.gather;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.log.MessageLog;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ShardAssignment;

class ExportVectorTest {
  private static final int SOURCE_PARTITION_COUNT = 7;
  private static final int SOURCE_COUNT = 2;
  private static final int TARGET_PARTITION_COUNT = 2;

  private final BufferManager bufferManager = new BufferManager();

  /** Each source logs whole values or differences at random, as after an interrupted checkpoint. */
  @Property(tries = 15, seed = "1")
  void inboxAddsUpReplayedDifferences(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    // With the lower limit, the inbox has several tiles and no writer keeps its pins.
    bufferManager.setLimitBytes(seed % 2 == 0 ? 3 << 20 : Long.MAX_VALUE);
    LayoutKey key = LayoutKey.getDefaultInstance();

    List<Integer> slotCounts =
        IntStream.range(0, SOURCE_COUNT * SOURCE_PARTITION_COUNT)
            .mapToObj(_ -> random.nextInt(3) == 0 ? random.nextInt(2) : random.nextInt(30_000))
            .toList();
    StoredGraph graph = SlotSpaces.createGraph(key, slotCounts);
    GatherChannel channel =
        new GatherChannel(0, new ChannelSpec("values", null, key, null, true, false, -1, 0), graph);
    int slotCount = slotCounts.stream().mapToInt(Integer::intValue).sum();
    try (ParallelExecutor executor = ParallelExecutor.create(random.nextInt(1, 4));
        ExchangeContext context =
            new ExchangeContext(
                graph,
                GraphRequirements.getDefaultInstance(),
                List.of(channel),
                bufferManager,
                executor);
        DenseInbox inbox =
            new DenseInbox(
                context,
                channel,
                TARGET_PARTITION_COUNT,
                (long) TARGET_PARTITION_COUNT * slotCount);
        NativeBuffer previous = NativeBuffer.allocateLongs(slotCount, 0);
        NativeBuffer values = NativeBuffer.allocateLongs(slotCount, 0)) {
      long[][] ghosts = new long[TARGET_PARTITION_COUNT][];
      for (int target = 0; target < ghosts.length; target++) {
        int meanGap = random.nextBoolean() ? 2 : 20_000;
        ghosts[target] =
            LongStream.range(0, slotCount).filter(_ -> random.nextInt(meanGap) == 0).toArray();
        inbox.addPartition(target, ghosts[target]);
      }
      inbox.buildIndex(context.executor);
      for (int superstep = 0; superstep < 4; superstep++) {
        long[] expected = random.longs(slotCount).map(bits -> bits >> random.nextInt(64)).toArray();
        values.getSegment().copyFrom(MemorySegment.ofArray(expected));
        List<NativeBuffer> payloads = new ArrayList<>();
        for (int source = 0; source < SOURCE_COUNT; source++) {
          ShardAssignment shard =
              ShardAssignment.newBuilder()
                  .setFirstPartition(source * SOURCE_PARTITION_COUNT)
                  .setPartitionCount(SOURCE_PARTITION_COUNT)
                  .build();
          Chunk.Type type =
              superstep == 0 || random.nextInt(3) == 0 ? Chunk.Type.VALUES : Chunk.Type.DIFFERENCES;
          LogSegment segment = logValues(graph.getFirstSlots(key), shard, type, values, previous);
          payloads.addAll(SlotSpaces.replaySegment(context, shard, segment, inbox));
        }
        inbox.receiveChunks(payloads.stream().map(Chunk::takePayload).toList());
        for (int target = 0; target < ghosts.length; target++) {
          try (NativeBuffer actual = NativeBuffer.allocateLongs(ghosts[target].length, 0)) {
            try (var _ = bufferManager.openWorkingSet()) {
              inbox.getGhosts(target).copyValues(actual.getAddress());
            }
            assertThat(actual.getSegment().toArray(ValueLayout.JAVA_LONG))
                .isEqualTo(
                    LongStream.of(ghosts[target]).map(slot -> expected[(int) slot]).toArray());
          }
        }
      }
    } finally {
      bufferManager.freeUnusedBuffers();
    }
  }

  private LogSegment logValues(
      long[] firstSlots,
      ShardAssignment shard,
      Chunk.Type type,
      NativeBuffer values,
      NativeBuffer previous) {
    LogSegment segment = new MessageLog(0).addSegment(0);
    for (int index = 0; index < shard.getPartitionCount(); index++) {
      int partition = shard.getFirstPartition() + index;
      int count = (int) (firstSlots[partition + 1] - firstSlots[partition]);
      if (count > 0) {
        long offset = firstSlots[partition] * Long.BYTES;
        NativeBuffer entry = bufferManager.acquireBuffer(DifferenceCodec.getMaxEncodedSize(count));
        long differences = values.getAddress() + offset;
        DifferenceCodec.computeDifferences(
            differences,
            count,
            previous.getAddress() + offset,
            type == Chunk.Type.VALUES ? 0 : -1,
            /* shift= */ 0,
            differences);
        DifferenceCodec.encodeValues(differences, count, entry.getAddress());
        segment.addEntry(type.getEntryKey(index, 0), entry);
      }
    }
    return segment;
  }
}
