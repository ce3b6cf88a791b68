package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's export slots on one channel, packed from its outboxes or read from its log.
 *
 * <p>An always-dense channel holds differences from the previous superstep, which every target
 * either has consumed or, having just been restored, does not need: the first superstep of a shard
 * and the superstep of a checkpoint hold whole values.
 */
final class ExportVector implements AutoCloseable {
  private static final int NO_SUPERSTEP = Integer.MIN_VALUE;

  private final ExchangeContext context;
  private final BoundChannel channel;
  private final int firstSlot;
  private final int[] partitionOffsets;
  private final NativeBuffer latestValues;

  // By partition, and null for one without slots or, in a replay, without subscribed slots.
  private final @Nullable PackedSlots[] encoded;
  private final @Nullable PackedSlots[] replayed;
  private Part.Type encodedType = Part.Type.VALUES;
  private volatile Part.Type replayedType = Part.Type.VALUES;
  private int encodedSuperstep = NO_SUPERSTEP;
  private boolean isEncodingCurrent;
  private @Nullable List<Part> replayedParts;

  ExportVector(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    this.context = context;
    this.channel = channel;
    long[] firstSlots = context.graph.getFirstSlots(channel.getLayoutKey());
    int firstPartition = shard.getFirstPartition();
    this.firstSlot = (int) firstSlots[firstPartition];
    this.partitionOffsets = new int[shard.getPartitionCount() + 1];
    for (int index = 0; index < partitionOffsets.length; index++) {
      partitionOffsets[index] =
          Math.toIntExact(firstSlots[firstPartition + index] - firstSlots[firstPartition]);
    }
    this.encoded = new PackedSlots[shard.getPartitionCount()];
    this.replayed = new PackedSlots[encoded.length];
    long keptCount = channel.spec().alwaysDense() ? partitionOffsets[encoded.length] : 0;
    this.latestValues = NativeBuffer.allocate(keptCount * Long.BYTES);
  }

  /** Chooses what {@link #encodePartition} writes. An epoch change can repeat a superstep. */
  void beginEncoding(int superstep, boolean isCheckpointed) {
    isEncodingCurrent = superstep == encodedSuperstep && !isCheckpointed;
    if (!isEncodingCurrent) {
      boolean hasPrevious = channel.spec().alwaysDense() && superstep - 1 == encodedSuperstep;
      encodedType = hasPrevious && !isCheckpointed ? Part.Type.DIFFERENCES : Part.Type.VALUES;
      encodedSuperstep = superstep;
    }
  }

  /** Makes the next encoding hold whole values. */
  void clearHistory() {
    encodedSuperstep = NO_SUPERSTEP;
  }

  void encodePartition(int threadIndex, int partitionIndex, Outbox outbox) {
    int count = getSlotCount(partitionIndex);
    if (count == 0 || isEncodingCurrent) {
      return;
    }
    long values = context.secondScratches[threadIndex].reserveLongs(count);
    outbox.writeExportVector(values, context.scratches[threadIndex]);
    boolean keepsValues = channel.spec().alwaysDense();
    if (!keepsValues) {
      DifferenceCodec.swapWithZero(values, count, channel.spec().getAbsentBits());
    }
    long previous =
        keepsValues
            ? latestValues.getAddress() + (long) partitionOffsets[partitionIndex] * Long.BYTES
            : values;
    long previousMask = encodedType == Part.Type.DIFFERENCES ? -1 : 0;
    releaseSlots(encoded, partitionIndex);
    try (NativeBuffer column =
        context.pool.acquireBuffer(DifferenceCodec.getMaxEncodedSize(count))) {
      CompilationBarrier.runSeparately(
          () ->
              column.truncateSize(
                  DifferenceCodec.encodeValues(
                      values, count, previous, previousMask, column.getAddress())));
      encoded[partitionIndex] = PackedSlots.indexColumn(column, count, context.pool);
    }
  }

  /** Adds an encoded partition to {@code segment}. */
  void logPartition(int partitionIndex, LogSegment segment) {
    PackedSlots slots = encoded[partitionIndex];
    if (slots != null) {
      segment.addChunk(
          encodedType.getChunkKey(partitionIndex, channel.index()), slots.column().shareBuffer());
    }
  }

  /**
   * Makes {@link #buildPayload} use what {@link #replayPartition} loads, until {@link #endReplay}.
   */
  void beginReplay(List<Part> subscriptions) {
    replayedParts =
        subscriptions.stream().filter(part -> part.channel() == channel.index()).toList();
  }

  /** Loads a partition's chunk, unless no subscription names any of its slots. */
  void replayPartition(int partitionIndex, LogSegment segment) throws IOException {
    if (!isSubscribed(partitionIndex)) {
      return;
    }
    Part.Type type =
        segment.hasChunk(Part.Type.VALUES.getChunkKey(partitionIndex, channel.index()))
            ? Part.Type.VALUES
            : Part.Type.DIFFERENCES;
    replayedType = type;
    try (NativeBuffer column =
        segment.loadChunk(type.getChunkKey(partitionIndex, channel.index()), context.pool)) {
      replayed[partitionIndex] =
          PackedSlots.indexColumn(column, getSlotCount(partitionIndex), context.pool);
    }
  }

  void endReplay() {
    if (replayedParts != null) {
      replayedParts = null;
      releaseAllSlots(replayed);
    }
  }

  /** Returns the values that one part of a subscription names. */
  NativeBuffer buildPayload(Part subscription, boolean isOnSameHost) {
    boolean isReplay = replayedParts != null;
    // Whole values are always packed, so that the code of a replay is compiled before a crash. A
    // mode channel's differences are mostly 0, and its receivers skip those.
    if (isOnSameHost
        && !isReplay
        && encodedType == Part.Type.DIFFERENCES
        && !channel.spec().isMode()) {
      return buildPlainPayload(subscription);
    }
    int count = subscription.count();
    NativeBuffer payload =
        Part.createPayload(
            context.pool,
            isReplay ? replayedType : encodedType,
            channel.index(),
            subscription.offset(),
            count,
            DifferenceCodec.getMaxEncodedSize(count));
    @Nullable PackedSlots[] sources = isReplay ? replayed : encoded;
    CompilationBarrier.runSeparately(() -> selectValues(subscription, sources, payload));
    return payload;
  }

  @Override
  public void close() {
    releaseAllSlots(encoded);
    releaseAllSlots(replayed);
    latestValues.close();
  }

  private NativeBuffer buildPlainPayload(Part subscription) {
    int count = subscription.count();
    NativeBuffer payload =
        Part.createPayload(
            context.pool,
            Part.Type.PLAIN_VALUES,
            channel.index(),
            subscription.offset(),
            count,
            (long) count * Long.BYTES);
    long slots = subscription.data();
    long source = latestValues.getAddress();
    long target = payload.getAddress() + Part.HEADER_BYTES;
    int first = firstSlot;
    CompilationBarrier.runSeparately(
        () -> {
          for (int index = 0; index < count; index++) {
            NativeMemory.setLong(
                target, index, NativeMemory.getLong(source, getInt(slots, index) - first));
          }
        });
    return payload;
  }

  private void selectValues(
      Part subscription, @Nullable PackedSlots[] sources, NativeBuffer payload) {
    long slots = subscription.data();
    int count = subscription.count();
    long target = payload.getAddress() + Part.HEADER_BYTES;
    int size = DifferenceCodec.getDataOffset(count);
    for (int start = 0; start < count; ) {
      int partitionIndex = findPartition(getInt(slots, start) - firstSlot);
      PackedSlots source = Objects.requireNonNull(sources[partitionIndex]);
      int end =
          DenseInbox.findSlot(
              slots, start, count, firstSlot + partitionOffsets[partitionIndex + 1]);
      size =
          DifferenceCodec.copyValues(
              source.column().getAddress(),
              source.index().getAddress(),
              slots,
              firstSlot + partitionOffsets[partitionIndex],
              start,
              end,
              target,
              size);
      start = end;
    }
    DifferenceCodec.finishColumn(target, count);
    payload.truncateSize((long) Part.HEADER_BYTES + size);
  }

  private boolean isSubscribed(int partitionIndex) {
    int startSlot = firstSlot + partitionOffsets[partitionIndex];
    for (Part part : Objects.requireNonNull(replayedParts)) {
      int index = DenseInbox.findSlot(part.data(), 0, part.count(), startSlot);
      if (index < part.count()
          && getInt(part.data(), index) - startSlot < getSlotCount(partitionIndex)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the last partition that starts at or before {@code offset}, which holds that slot. */
  private int findPartition(int offset) {
    int low = 0;
    for (int high = encoded.length; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (partitionOffsets[middle] <= offset) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int getSlotCount(int partitionIndex) {
    return partitionOffsets[partitionIndex + 1] - partitionOffsets[partitionIndex];
  }

  private static void releaseAllSlots(@Nullable PackedSlots[] partitions) {
    for (int index = 0; index < partitions.length; index++) {
      releaseSlots(partitions, index);
    }
  }

  private static void releaseSlots(@Nullable PackedSlots[] partitions, int partitionIndex) {
    PackedSlots slots = partitions[partitionIndex];
    if (slots != null) {
      partitions[partitionIndex] = null;
      slots.close();
    }
  }
}
