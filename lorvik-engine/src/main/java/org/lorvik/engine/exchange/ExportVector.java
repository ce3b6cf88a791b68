package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's export slots on one channel, filled from its outboxes or from its log. */
final class ExportVector implements AutoCloseable {
  private final ExchangeContext context;
  private final BoundChannel channel;
  private final long absentBits;
  private final int firstSlot;
  private final int[] partitionOffsets;
  private final ScratchBuffer storage = new ScratchBuffer();
  private final long values;
  // The values of the log's last base segment. Only channels that stay dense log differences.
  private final long baseValues;
  private volatile @Nullable LogSegment segmentOfBaseValues;

  ExportVector(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    this.context = context;
    this.channel = channel;
    this.absentBits = channel.spec().getAbsentBits();
    long[] firstSlots = context.graph.getFirstSlots(channel.getLayoutKey());
    int firstPartition = shard.getFirstPartition();
    this.firstSlot = (int) firstSlots[firstPartition];
    this.partitionOffsets = new int[shard.getPartitionCount() + 1];
    for (int index = 0; index < partitionOffsets.length; index++) {
      partitionOffsets[index] =
          Math.toIntExact(firstSlots[firstPartition + index] - firstSlots[firstPartition]);
    }
    long size = (long) partitionOffsets[shard.getPartitionCount()] * Long.BYTES;
    this.values = storage.reserveExactBytes(channel.spec().alwaysDense() ? 2 * size : size);
    this.baseValues = values + size;
  }

  void encodePartition(int threadIndex, int partitionIndex, Outbox outbox) {
    outbox.writeExportVector(
        values + getByteOffset(partitionIndex), context.scratches[threadIndex]);
  }

  /** Adds an encoded partition to {@code segment}. */
  void logPartition(int partitionIndex, LogSegment segment, LogSegment baseSegment) {
    int count = partitionOffsets[partitionIndex + 1] - partitionOffsets[partitionIndex];
    if (count == 0) {
      return;
    }
    long source = values + getByteOffset(partitionIndex);
    long base = baseValues + getByteOffset(partitionIndex);
    long key = getChunkKey(partitionIndex);
    NativeBuffer chunk = context.pool.acquireBuffer(ColumnCodec.getMaxEncodedSize(count));
    chunk.truncateSize(
        hasBase(key, segment, baseSegment)
            ? ColumnCodec.encodeDifferences(source, count, base, chunk.getAddress())
            : ColumnCodec.encodeColumn(source, count, absentBits, chunk.getAddress()));
    segment.addChunk(key, chunk);
    if (channel.spec().alwaysDense() && segment.equals(baseSegment)) {
      NativeMemory.copyBytes(source, base, (long) count * Long.BYTES);
      segmentOfBaseValues = segment;
    }
  }

  /** Decodes from the log only those slots of a partition that {@code subscriptions} name. */
  void replayPartition(
      int threadIndex,
      int partitionIndex,
      LogSegment segment,
      LogSegment baseSegment,
      List<Part> subscriptions)
      throws IOException {
    long key = getChunkKey(partitionIndex);
    int startSlot = firstSlot + partitionOffsets[partitionIndex];
    int endSlot = firstSlot + partitionOffsets[partitionIndex + 1];
    List<Part> ranges = new ArrayList<>();
    for (Part subscription : subscriptions) {
      if (subscription.channel() == channel.index()) {
        selectSlots(subscription, startSlot, endSlot, ranges);
      }
    }
    if (ranges.isEmpty()) {
      return;
    }
    int count = endSlot - startSlot;
    long target = values + getByteOffset(partitionIndex);
    long base;
    if (!hasBase(key, segment, baseSegment)) {
      base = 0;
    } else if (baseSegment.equals(segmentOfBaseValues)) {
      base = baseValues + getByteOffset(partitionIndex);
    } else {
      // A checkpoint that did not commit has started a later base segment.
      base = context.secondScratches[threadIndex].reserveLongs(count);
      ColumnCodec.decodeColumn(
          baseSegment.readChunk(key, context.scratches[threadIndex]), count, absentBits, base);
    }
    long chunk = segment.readChunk(key, context.scratches[threadIndex]);
    for (Part range : ranges) {
      CompilationBarrier.runSeparately(() -> decodeSlots(range, startSlot, chunk, base, target));
    }
  }

  /** Packing pays where many slots are absent. */
  Part.Type getPartType() {
    return channel.spec().alwaysDense() ? Part.Type.VALUES : Part.Type.PACKED_VALUES;
  }

  /** Returns the values that one part of a subscription names. */
  NativeBuffer buildPayload(int threadIndex, Part subscription) {
    int count = subscription.count();
    boolean isPacked = getPartType() == Part.Type.PACKED_VALUES;
    NativeBuffer payload =
        Part.createPayload(
            context.pool,
            getPartType(),
            channel.index(),
            subscription.offset(),
            count,
            isPacked ? ColumnCodec.getMaxEncodedSize(count) : (long) count * Long.BYTES);
    long data = payload.getAddress() + Part.HEADER_BYTES;
    long selected = isPacked ? context.scratches[threadIndex].reserveLongs(count) : data;
    CompilationBarrier.runSeparately(() -> selectValues(subscription.data(), count, selected));
    if (isPacked) {
      payload.truncateSize(
          (long) Part.HEADER_BYTES + ColumnCodec.encodeColumn(selected, count, absentBits, data));
    }
    return payload;
  }

  @Override
  public void close() {
    storage.close();
  }

  /** Adds the part of {@code subscription} in {@code [startSlot, endSlot)}, if there is one. */
  private static void selectSlots(
      Part subscription, int startSlot, int endSlot, List<Part> ranges) {
    long slots = subscription.data();
    int count = subscription.count();
    if (getInt(slots, 0) - endSlot >= 0 || getInt(slots, count - 1) - startSlot < 0) {
      return;
    }
    int start = DenseInbox.findSlot(slots, 0, count, startSlot);
    int end = DenseInbox.findSlot(slots, start, count, endSlot);
    if (start < end) {
      ranges.add(
          new Part(
              Part.Type.SLOTS,
              subscription.channel(),
              subscription.offset() + start,
              end - start,
              slots + (long) start * Integer.BYTES));
    }
  }

  /** Adds each slot's logged difference to its value in {@code base}, or to the absent bits. */
  private void decodeSlots(Part range, int startSlot, long chunk, long base, long target) {
    for (int index = 0; index < range.count(); index++) {
      int slot = getInt(range.data(), index) - startSlot;
      long baseValue = base == 0 ? absentBits : getLong(base, slot);
      setLong(target, slot, baseValue + ColumnCodec.getDifference(chunk, slot));
    }
  }

  private void selectValues(long slots, int count, long target) {
    long source = values;
    int first = firstSlot;
    for (int index = 0; index < count; index++) {
      setLong(target, index, getLong(source, getInt(slots, index) - first));
    }
  }

  private boolean hasBase(long key, LogSegment segment, LogSegment baseSegment) {
    return channel.spec().alwaysDense()
        && !segment.equals(baseSegment)
        && baseSegment.hasChunk(key);
  }

  private long getChunkKey(int partitionIndex) {
    return Part.Type.PACKED_VALUES.getChunkKey(partitionIndex, channel.index());
  }

  private long getByteOffset(int partitionIndex) {
    return (long) partitionOffsets[partitionIndex] * Long.BYTES;
  }
}
