package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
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
  /**
   * The entries {@code [start, end)} of a subscription part, and the payload data for that part.
   */
  private record SlotRange(long slots, int start, int end, long target) {}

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
  // During a replay: the payload of each subscription part, which the log is decoded into.
  private final Map<Part, NativeBuffer> replayedPayloads = new ConcurrentHashMap<>();
  private List<Part> replayedParts = List.of();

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

  /**
   * Allocates the payloads that {@link #replayPartition} fills and {@link #buildPayload} returns.
   */
  void beginReplay(List<Part> subscriptions) {
    replayedParts =
        subscriptions.stream().filter(part -> part.channel() == channel.index()).toList();
    for (Part subscription : replayedParts) {
      replayedPayloads.put(subscription, createPayload(subscription, Part.Type.VALUES));
    }
  }

  /** Decodes from the log only those slots of a partition that the subscriptions name. */
  void replayPartition(
      int threadIndex, int partitionIndex, LogSegment segment, LogSegment baseSegment)
      throws IOException {
    long key = getChunkKey(partitionIndex);
    int startSlot = firstSlot + partitionOffsets[partitionIndex];
    int endSlot = firstSlot + partitionOffsets[partitionIndex + 1];
    List<SlotRange> ranges = new ArrayList<>();
    for (Part subscription : replayedParts) {
      selectSlots(subscription, startSlot, endSlot, ranges);
    }
    if (ranges.isEmpty()) {
      return;
    }
    int count = endSlot - startSlot;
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
    for (SlotRange range : ranges) {
      CompilationBarrier.runSeparately(() -> decodeSlots(range, startSlot, chunk, base));
    }
  }

  /** Packing pays where many slots are absent. */
  Part.Type getPartType() {
    return channel.spec().alwaysDense() ? Part.Type.VALUES : Part.Type.PACKED_VALUES;
  }

  /** Returns the values that one part of a subscription names. */
  NativeBuffer buildPayload(Part subscription) {
    NativeBuffer replayed = replayedPayloads.remove(subscription);
    NativeBuffer plain =
        replayed != null ? replayed : createPayload(subscription, Part.Type.VALUES);
    long selected = plain.getAddress() + Part.HEADER_BYTES;
    if (replayed == null) {
      CompilationBarrier.runSeparately(() -> selectValues(subscription, selected));
    }
    if (getPartType() == Part.Type.VALUES) {
      return plain;
    }
    try (plain) {
      NativeBuffer packed = createPayload(subscription, Part.Type.PACKED_VALUES);
      long data = packed.getAddress() + Part.HEADER_BYTES;
      packed.truncateSize(
          (long) Part.HEADER_BYTES
              + ColumnCodec.encodeColumn(selected, subscription.count(), absentBits, data));
      return packed;
    }
  }

  @Override
  public void close() {
    replayedPayloads.values().forEach(NativeBuffer::close);
    storage.close();
  }

  private NativeBuffer createPayload(Part subscription, Part.Type type) {
    int count = subscription.count();
    long size =
        type == Part.Type.VALUES ? (long) count * Long.BYTES : ColumnCodec.getMaxEncodedSize(count);
    return Part.createPayload(
        context.pool, type, channel.index(), subscription.offset(), count, size);
  }

  /** Adds the part of {@code subscription} in {@code [startSlot, endSlot)}, if there is one. */
  private void selectSlots(Part subscription, int startSlot, int endSlot, List<SlotRange> ranges) {
    long slots = subscription.data();
    int count = subscription.count();
    if (getInt(slots, 0) - endSlot >= 0 || getInt(slots, count - 1) - startSlot < 0) {
      return;
    }
    int start = DenseInbox.findSlot(slots, 0, count, startSlot);
    int end =
        DenseInbox.findSlot(slots, start, Math.min(count, start + endSlot - startSlot), endSlot);
    if (start < end) {
      long payload = Objects.requireNonNull(replayedPayloads.get(subscription)).getAddress();
      ranges.add(new SlotRange(slots, start, end, payload + Part.HEADER_BYTES));
    }
  }

  /** Adds each slot's logged difference to its value in {@code base}, or to the absent bits. */
  private void decodeSlots(SlotRange range, int startSlot, long chunk, long base) {
    // The base values miss the cache. A loop of their own lets those loads overlap.
    for (int index = range.start(); index < range.end(); index++) {
      int slot = getInt(range.slots(), index) - startSlot;
      setLong(range.target(), index, base == 0 ? absentBits : getLong(base, slot));
    }
    for (int index = range.start(); index < range.end(); index++) {
      long difference = ColumnCodec.getDifference(chunk, getInt(range.slots(), index) - startSlot);
      setLong(range.target(), index, getLong(range.target(), index) + difference);
    }
  }

  private void selectValues(Part subscription, long target) {
    long slots = subscription.data();
    long source = values;
    int first = firstSlot;
    for (int index = 0; index < subscription.count(); index++) {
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
