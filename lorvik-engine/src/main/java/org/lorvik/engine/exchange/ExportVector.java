package org.lorvik.engine.exchange;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's export slots on one channel. Each partition's slots are packed from its outbox or
 * read from the log, and then copied to every subscriber's payload while they are in the CPU cache.
 *
 * <p>An always-dense channel holds differences from the previous superstep, which every target
 * either has consumed or, having just been restored, does not need: the first superstep of a shard
 * and the superstep of a checkpoint hold whole values.
 */
final class ExportVector implements AutoCloseable {
  private static final int NO_SUPERSTEP = Integer.MIN_VALUE;
  private static final SlotWriter[] NO_WRITERS = {};

  // More ranges balance the threads better, but each ends one frame per subscriber early.
  private static final int MAX_RANGES_PER_THREAD = 4;
  private static final int MIN_MEAN_PART_LENGTH = Part.MAX_VALUE_COUNT / 2;

  /** Passes one partition that has slots to {@link #appendPartition}. */
  @FunctionalInterface
  private interface PartitionSource {
    void sendPartition(int threadIndex, int partitionIndex, SlotWriter[] writers)
        throws IOException;
  }

  private final ExchangeContext context;
  private final BoundChannel channel;
  private final int firstSlot;
  private final int[] partitionOffsets;
  private final NativeBuffer latestValues;
  private int encodedSuperstep = NO_SUPERSTEP;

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
    long keptCount = channel.spec().alwaysDense() ? partitionOffsets[shard.getPartitionCount()] : 0;
    this.latestValues = NativeBuffer.allocate(keptCount * Long.BYTES);
  }

  /** Makes the next superstep hold whole values. */
  void clearHistory() {
    encodedSuperstep = NO_SUPERSTEP;
  }

  /** Sends the outboxes of {@code partitions}, and logs them if given a segment. */
  void sendOutboxes(
      Partition[] partitions,
      int superstep,
      boolean isCheckpointed,
      @Nullable LogSegment segment,
      List<Subscriber> subscribers,
      TransferBatch batch) {
    boolean hasPrevious = channel.spec().alwaysDense() && superstep - 1 == encodedSuperstep;
    Part.Type type = hasPrevious && !isCheckpointed ? Part.Type.DIFFERENCES : Part.Type.VALUES;
    encodedSuperstep = superstep;
    // Whole values are always packed, so that the code of a replay is compiled before a crash. A
    // mode channel's differences are mostly 0, and its receivers skip those.
    boolean allowsPlainValues = type == Part.Type.DIFFERENCES && !channel.spec().isMode();
    sendPartitions(
        subscribers,
        subscriber ->
            allowsPlainValues && subscriber.isOnSameHost() ? Part.Type.PLAIN_VALUES : type,
        batch,
        (threadIndex, index, writers) ->
            encodePartition(
                threadIndex,
                index,
                partitions[index].getOutbox(channel.index()),
                type,
                segment,
                writers));
  }

  /** Sends the values in {@code segment}. It reads only the chunks with a subscribed slot. */
  void replaySegment(LogSegment segment, List<Subscriber> subscribers, TransferBatch batch) {
    int firstChunk = 0;
    while (firstChunk < partitionOffsets.length - 2 && getSlotCount(firstChunk) == 0) {
      firstChunk++;
    }
    Part.Type type =
        segment.hasChunk(Part.Type.VALUES.getChunkKey(firstChunk, channel.index()))
            ? Part.Type.VALUES
            : Part.Type.DIFFERENCES;
    sendPartitions(
        subscribers,
        _ -> type,
        batch,
        (threadIndex, index, writers) -> {
          if (needsColumn(index, writers)) {
            long key = type.getChunkKey(index, channel.index());
            appendPartition(
                threadIndex,
                index,
                segment.readChunk(key, context.scratches[threadIndex]),
                writers);
          }
        });
  }

  @Override
  public void close() {
    latestValues.close();
  }

  /** Runs {@code source} on contiguous ranges of partitions, each with its own writers. */
  private void sendPartitions(
      List<Subscriber> subscribers,
      Function<Subscriber, Part.Type> getType,
      TransferBatch batch,
      PartitionSource source) {
    long partitionCount = partitionOffsets.length - 1L;
    int rangeCount = (int) Math.min(partitionCount, chooseRangeCount(subscribers));
    context.executor.runLoop(
        rangeCount,
        (threadIndex, range) -> {
          int start = (int) (partitionCount * range / rangeCount);
          int end = (int) (partitionCount * (range + 1) / rangeCount);
          SlotWriter[] writers = new SlotWriter[subscribers.size()];
          for (int index = 0; index < writers.length; index++) {
            Subscriber subscriber = subscribers.get(index);
            writers[index] =
                new SlotWriter(
                    subscriber,
                    getType.apply(subscriber),
                    batch,
                    getFirstSlot(start),
                    getFirstSlot(end));
          }
          try {
            for (int index = start; index < end; index++) {
              if (getSlotCount(index) > 0) {
                // An abandoned delivery must still be logged.
                source.sendPartition(
                    threadIndex, index, batch.isAbandoned() ? NO_WRITERS : writers);
              }
            }
          } finally {
            for (SlotWriter writer : writers) {
              writer.close();
            }
          }
        });
  }

  private int chooseRangeCount(List<Subscriber> subscribers) {
    int threadCount = context.executor.getThreadCount();
    if (threadCount == 1) {
      return 1;
    }
    long valueCount = 0;
    for (Subscriber subscriber : subscribers) {
      for (Part part : subscriber.parts()) {
        valueCount += part.count();
      }
    }
    long partCount = valueCount / Math.max(1, subscribers.size()) / MIN_MEAN_PART_LENGTH;
    return threadCount * Math.clamp(partCount / threadCount, 1, MAX_RANGES_PER_THREAD);
  }

  private void encodePartition(
      int threadIndex,
      int partitionIndex,
      Outbox outbox,
      Part.Type type,
      @Nullable LogSegment segment,
      SlotWriter[] writers) {
    int count = getSlotCount(partitionIndex);
    boolean keepsValues = channel.spec().alwaysDense();
    boolean isPacked = segment != null || !keepsValues || needsColumn(partitionIndex, writers);
    long values =
        isPacked
            ? context.secondScratches[threadIndex].reserveLongs(count)
            : getLatestValues(partitionIndex);
    CompilationBarrier.runSeparately(
        () -> outbox.writeExportVector(values, context.scratches[threadIndex]));
    if (!isPacked) {
      appendPartition(threadIndex, partitionIndex, 0, writers);
      return;
    }
    if (!keepsValues) {
      DifferenceCodec.swapWithZero(values, count, channel.spec().getAbsentBits());
    }
    long previous = keepsValues ? getLatestValues(partitionIndex) : values;
    long previousMask = type == Part.Type.DIFFERENCES ? -1 : 0;
    try (NativeBuffer column =
        context.pool.acquireBuffer(DifferenceCodec.getMaxEncodedSize(count))) {
      CompilationBarrier.runSeparately(
          () ->
              column.truncateSize(
                  DifferenceCodec.encodeValues(
                      values, count, previous, previousMask, column.getAddress())));
      if (segment != null) {
        segment.addChunk(
            type.getChunkKey(partitionIndex, channel.index()),
            column.createSlice(0, column.getSize()));
      }
      appendPartition(threadIndex, partitionIndex, column.getAddress(), writers);
    }
  }

  /** Appends a partition to every writer. {@code column} is read only if {@link #needsColumn}. */
  private void appendPartition(
      int threadIndex, int partitionIndex, long column, SlotWriter[] writers) {
    int count = getSlotCount(partitionIndex);
    long columnIndex =
        context.secondScratches[threadIndex].reserveBytes(DifferenceCodec.getIndexSize(count));
    if (needsColumn(partitionIndex, writers)) {
      CompilationBarrier.runSeparately(
          () -> DifferenceCodec.buildIndex(column, count, columnIndex));
    }
    int startSlot = getFirstSlot(partitionIndex);
    for (SlotWriter writer : writers) {
      if (writer.needsSlotBelow(startSlot + count)) {
        long source = writer.isPlain() ? getLatestValues(partitionIndex) : column;
        writer.appendValues(startSlot, startSlot + count, source, columnIndex, context.pool);
      }
    }
  }

  private boolean needsColumn(int partitionIndex, SlotWriter[] writers) {
    for (SlotWriter writer : writers) {
      if (!writer.isPlain() && writer.needsSlotBelow(getFirstSlot(partitionIndex + 1))) {
        return true;
      }
    }
    return false;
  }

  private long getLatestValues(int partitionIndex) {
    return latestValues.getAddress() + (long) partitionOffsets[partitionIndex] * Long.BYTES;
  }

  private int getFirstSlot(int partitionIndex) {
    return firstSlot + partitionOffsets[partitionIndex];
  }

  private int getSlotCount(int partitionIndex) {
    return partitionOffsets[partitionIndex + 1] - partitionOffsets[partitionIndex];
  }
}
