package org.lorvik.engine.channel.gather;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.memory.ChangeCodec;
import org.lorvik.engine.memory.ChangeColumn;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.DifferenceWriter;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.ChannelSpec;

/**
 * Slots of one int64. A column has one int64 per slot, or for {@code CHANGES} is a {@link
 * ChangeColumn}.
 */
final class ScalarSlotCodec implements SlotCodec {
  private final ExchangeContext context;
  private final ChannelSpec spec;

  ScalarSlotCodec(ExchangeContext context, ChannelSpec spec) {
    this.context = context;
    this.spec = spec;
  }

  @Override
  public long getMaxSlotBytes() {
    return Long.BYTES + 1;
  }

  @Override
  public long getHistoryBytes(int slotCount) {
    return (long) slotCount * Long.BYTES;
  }

  @Override
  public long encodeOutbox(
      int threadIndex,
      Outbox outbox,
      int slotCount,
      Chunk.Type type,
      long history,
      @Nullable Consumer<NativeBuffer> log) {
    GatherOutbox gather = (GatherOutbox) outbox;
    ScratchBuffer scratch = context.secondScratches[threadIndex];
    if (type == Chunk.Type.CHANGES) {
      ChangeColumn column = ChangeColumn.createEmpty(scratch, slotCount);
      CompilationBarrier.runSeparately(() -> gather.findChanges(history, column));
      if (log != null) {
        logChanges(column, slotCount, log);
      }
      return column.address();
    }
    long values = scratch.reserveLongs(slotCount);
    CompilationBarrier.runSeparately(
        () -> gather.writeExportVector(threadIndex, values, context.scratches[threadIndex]));
    if (history == 0) {
      DifferenceCodec.swapWithZero(values, slotCount, spec.getAbsentBits());
    }
    writeColumn(type, values, slotCount, history == 0 ? values : history, values, log);
    return values;
  }

  @Override
  public long encodeHistory(
      int threadIndex, int slotCount, long history, @Nullable Consumer<NativeBuffer> log) {
    long target = context.secondScratches[threadIndex].reserveLongs(slotCount);
    writeColumn(Chunk.Type.VALUES, history, slotCount, history, target, log);
    return target;
  }

  @Override
  public long decodeEntry(int threadIndex, Chunk.Type type, long entry, int slotCount) {
    ScratchBuffer scratch = context.secondScratches[threadIndex];
    if (type == Chunk.Type.CHANGES) {
      return ChangeCodec.decodeColumn(entry, slotCount, scratch).address();
    }
    long values = scratch.reserveLongs(slotCount);
    CompilationBarrier.runSeparately(
        () -> DifferenceCodec.decodeValues(entry, slotCount, /* shift= */ 0, values));
    return values;
  }

  @Override
  public void applyColumn(Chunk.Type type, long column, int slotCount, long history) {
    if (type == Chunk.Type.CHANGES) {
      new ChangeColumn(column, slotCount).applyChanges(history);
      return;
    }
    int shift = spec.roundedBitCount();
    for (int slot = 0; slot < slotCount; slot++) {
      long base = type == Chunk.Type.VALUES ? 0 : NativeMemory.getLong(history, slot);
      NativeMemory.setLong(history, slot, base + (NativeMemory.getLong(column, slot) << shift));
    }
  }

  @Override
  public PayloadEncoder createEncoder(Chunk.Type type) {
    return type == Chunk.Type.CHANGES ? new ChangeEncoder() : new DifferenceEncoder();
  }

  /**
   * Writes {@code values} as slots of {@code type} to {@code target} and to {@code log}, and copies
   * the values to {@code previous}.
   */
  private void writeColumn(
      Chunk.Type type,
      long values,
      int count,
      long previous,
      long target,
      @Nullable Consumer<NativeBuffer> log) {
    long previousMask = type == Chunk.Type.DIFFERENCES ? -1 : 0;
    int shift = spec.roundedBitCount();
    CompilationBarrier.runSeparately(
        () ->
            DifferenceCodec.computeDifferences(
                values, count, previous, previousMask, shift, target));
    if (log != null) {
      try (NativeBuffer column =
          context.bufferManager.acquireBuffer(DifferenceCodec.getMaxEncodedSize(count))) {
        column.truncateSize(DifferenceCodec.encodeValues(target, count, column.getAddress()));
        log.accept(column);
      }
    }
  }

  private void logChanges(ChangeColumn column, int count, Consumer<NativeBuffer> log) {
    try (NativeBuffer list =
        context.bufferManager.acquireBuffer(ChangeCodec.getMaxEncodedSize(count))) {
      ChangeCodec changes = new ChangeCodec(list.getAddress());
      CompilationBarrier.runSeparately(() -> changes.appendColumn(column));
      list.truncateSize(changes.finishList());
      log.accept(list);
    }
  }

  private static final class DifferenceEncoder implements PayloadEncoder {
    private final DifferenceWriter differences = new DifferenceWriter();

    @Override
    public long getMaxEncodedSize(int count) {
      return DifferenceCodec.getMaxEncodedSize(count);
    }

    @Override
    public void startPayload(long target, int count) {
      differences.startColumn(target);
    }

    @Override
    public void appendSelection(
        long column, int slotCount, long positions, int firstPosition, int start, int end) {
      differences.appendSelection(column, positions, firstPosition, start, end);
    }

    @Override
    public long finishPayload() {
      return differences.finishColumn();
    }
  }

  private static final class ChangeEncoder implements PayloadEncoder {
    private ChangeCodec changes = new ChangeCodec(0);

    @Override
    public long getMaxEncodedSize(int count) {
      return ChangeCodec.getMaxEncodedSize(count);
    }

    @Override
    public void startPayload(long target, int count) {
      changes = new ChangeCodec(target);
    }

    @Override
    public void appendSelection(
        long column, int slotCount, long positions, int firstPosition, int start, int end) {
      changes.appendSelection(
          new ChangeColumn(column, slotCount), positions, firstPosition, start, end);
    }

    @Override
    public long finishPayload() {
      return changes.finishList();
    }
  }
}
