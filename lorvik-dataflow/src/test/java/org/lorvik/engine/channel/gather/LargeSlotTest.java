package org.lorvik.engine.channel.gather;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.log.MessageLog;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ShardAssignment;

/** Frames carry 32 bits of a slot. Only manifests exist here, so the slot space costs no memory. */
class LargeSlotTest {
  private static final int SOURCE_SLOT_COUNT = 100_000;
  private static final int TARGET_PARTITION_COUNT = 3;

  /**
   * The partitions with odd indexes are the sources. They span the slots 2^31, 2^32 and 3 * 2^31.
   */
  private static final List<Integer> SLOT_COUNTS =
      List.of(
          (int) ((1L << 31) - SOURCE_SLOT_COUNT / 2), SOURCE_SLOT_COUNT,
          (int) ((1L << 31) - SOURCE_SLOT_COUNT), SOURCE_SLOT_COUNT,
          (int) ((1L << 31) - SOURCE_SLOT_COUNT), SOURCE_SLOT_COUNT);

  private final BufferManager bufferManager = new BufferManager();

  @Test
  void replaysSlotsBeyond32Bits() throws IOException {
    LayoutKey key = LayoutKey.getDefaultInstance();

    StoredGraph graph = SlotSpaces.createGraph(key, SLOT_COUNTS);
    GatherChannel channel =
        new GatherChannel(0, new ChannelSpec("values", null, key, null, true, false, -1, 0), graph);
    long[] firstSlots = graph.getFirstSlots(key);
    int[] sources = {1, 3, 5};
    Random random = new Random(1);
    try (ParallelExecutor executor = ParallelExecutor.create(3);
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
                (long) TARGET_PARTITION_COUNT * sources.length * SOURCE_SLOT_COUNT)) {
      long[][] ghosts = new long[TARGET_PARTITION_COUNT][];
      for (int target = 0; target < ghosts.length; target++) {
        ghosts[target] =
            Arrays.stream(sources)
                .mapToObj(source -> LongStream.range(firstSlots[source], firstSlots[source + 1]))
                .flatMapToLong(slots -> slots)
                .filter(_ -> random.nextInt(4) == 0)
                .toArray();
        inbox.addPartition(target, ghosts[target]);
      }
      inbox.buildIndex(context.executor);

      List<NativeBuffer> payloads = new ArrayList<>();
      for (int source : sources) {
        payloads.addAll(replaySource(context, inbox, source, firstSlots[source]));
      }
      inbox.receiveChunks(payloads.stream().map(Chunk::takePayload).toList());

      for (int target = 0; target < ghosts.length; target++) {
        try (NativeBuffer values = NativeBuffer.allocateLongs(ghosts[target].length, 0)) {
          try (var _ = bufferManager.openWorkingSet()) {
            inbox.getGhosts(target).copyValues(values.getAddress());
          }
          assertThat(values.getSegment().toArray(ValueLayout.JAVA_LONG)).isEqualTo(ghosts[target]);
        }
      }
    } finally {
      bufferManager.freeUnusedBuffers();
    }
  }

  /** Logs each slot's global number as its value, and returns the payloads for {@code inbox}. */
  private List<NativeBuffer> replaySource(
      ExchangeContext context, DenseInbox inbox, int partition, long firstSlot) {
    BoundChannel channel = context.channels.getFirst();
    NativeBuffer entry =
        bufferManager.acquireBuffer(DifferenceCodec.getMaxEncodedSize(SOURCE_SLOT_COUNT));
    try (NativeBuffer values = NativeBuffer.allocateLongs(SOURCE_SLOT_COUNT, 0)) {
      for (int index = 0; index < SOURCE_SLOT_COUNT; index++) {
        NativeMemory.setLong(values.getAddress(), index, firstSlot + index);
      }
      DifferenceCodec.encodeValues(values.getAddress(), SOURCE_SLOT_COUNT, entry.getAddress());
    }
    LogSegment segment = new MessageLog(0).addSegment(0);
    segment.addEntry(Chunk.Type.VALUES.getEntryKey(0, channel.getIndex()), entry);

    ShardAssignment shard =
        ShardAssignment.newBuilder().setFirstPartition(partition).setPartitionCount(1).build();
    return SlotSpaces.replaySegment(context, shard, segment, inbox);
  }
}
