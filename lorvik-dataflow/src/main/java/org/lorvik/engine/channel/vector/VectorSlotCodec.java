package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.gather.PayloadEncoder;
import org.lorvik.engine.channel.gather.SlotCodec;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.Reducer;

/**
 * Slots of one vector. Each is encoded once, as one of the {@link VectorRecords}, and then copied
 * to the log and to its subscribers. A column has the address of each slot's record, and of their
 * end. A history has the address of each slot's vector, or 0 if that is absent, and then the
 * vectors.
 */
final class VectorSlotCodec implements SlotCodec {
  private final ExchangeContext context;
  private final VectorChannel channel;
  private final VectorRecords records;

  VectorSlotCodec(ExchangeContext context, VectorChannel channel) {
    this.context = context;
    this.channel = channel;
    this.records = new VectorRecords(channel.getSpec());
  }

  @Override
  public long getMaxSlotBytes() {
    return VectorRecords.getMaxRecordBytes(channel.wordCount);
  }

  @Override
  public long getHistoryBytes(int slotCount) {
    return (long) slotCount * (Long.BYTES + channel.vectorBytes);
  }

  @Override
  public long encodeOutbox(
      int threadIndex,
      Outbox outbox,
      int slotCount,
      Chunk.Type type,
      long history,
      @Nullable Consumer<NativeBuffer> log) {
    long column = reserveColumn(threadIndex, slotCount);
    CompilationBarrier.runSeparately(() -> listVectors(threadIndex, (VectorOutbox) outbox, column));
    writeColumn(column, slotCount, type, history, log);
    return column;
  }

  @Override
  public long encodeHistory(
      int threadIndex, int slotCount, long history, @Nullable Consumer<NativeBuffer> log) {
    long column = reserveColumn(threadIndex, slotCount);
    NativeMemory.copyBytes(history, column, (long) slotCount * Long.BYTES);
    writeColumn(column, slotCount, Chunk.Type.VALUES, /* history= */ 0, log);
    return column;
  }

  @Override
  public long decodeEntry(int threadIndex, Chunk.Type type, long entry, int slotCount) {
    long column = context.secondScratches[threadIndex].reserveLongs(slotCount + 1L);
    setLong(column, 0, entry);
    for (int slot = 0; slot < slotCount; slot++) {
      // The log has verified the entry's checksum.
      setLong(column, slot + 1L, records.skipRecord(getLong(column, slot), Long.MAX_VALUE));
    }
    return column;
  }

  @Override
  public void applyColumn(Chunk.Type type, long column, int slotCount, long history) {
    long vector = history + (long) slotCount * Long.BYTES;
    for (int slot = 0; slot < slotCount; slot++, vector += channel.vectorBytes) {
      long record = getLong(column, slot);
      boolean isAbsent = VectorRecords.isAbsent(record);
      if (!isAbsent) {
        long baseMask = type.hasDifferences() && getLong(history, slot) != 0 ? -1 : 0;
        records.decodeVector(record, baseMask, vector);
      }
      setLong(history, slot, isAbsent ? 0 : vector);
    }
  }

  @Override
  public PayloadEncoder createEncoder(Chunk.Type type) {
    return new RecordCopier();
  }

  /** The records follow the column. */
  private long reserveColumn(int threadIndex, int slotCount) {
    return context.secondScratches[threadIndex].reserveLongsInWorkingSet(
        Math.ceilDiv((slotCount + 1L) * (Long.BYTES + getMaxSlotBytes()), Long.BYTES));
  }

  /**
   * Writes the address of each slot's vector, or 0, to {@code column}: the direct slots, then the
   * partials.
   */
  private void listVectors(int threadIndex, VectorOutbox outbox, long column) {
    PartitionLayout layout = outbox.getLayout();
    SlicedRows rows = layout.getPartials();
    int rowCount = rows.getRowCount();
    int bitmapWordCount = Math.ceilDiv(rowCount, Long.SIZE);
    long tableLength = outbox.getVertexCount() + 1L + rows.getSharedRowCount();
    long table =
        context.scratches[threadIndex].reserveLongsInWorkingSet(
            tableLength + bitmapWordCount + (long) rowCount * channel.wordCount);
    long rowBits = table + tableLength * Long.BYTES;
    long partials = rowBits + (long) bitmapWordCount * Long.BYTES;
    outbox.writeAddresses(table);
    long directVertices = layout.getDirectVerticesAddress();
    int directCount = layout.getDirectCount();
    for (int slot = 0; slot < directCount; slot++) {
      setLong(column, slot, getLong(table, getInt(directVertices, slot) + 1L));
    }
    NativeMemory.fillLongs(rowBits, bitmapWordCount, 0);
    VectorKernel.gatherRows(rows, channel, threadIndex, table, partials, rowBits);
    for (int row = 0; row < rowCount; row++) {
      boolean isPresent = (getLong(rowBits, row >>> 6) >>> row & 1) != 0;
      long vector = partials + (long) row * channel.vectorBytes;
      setLong(column, (long) directCount + row, isPresent ? canonicalizeNans(vector) : 0);
    }
  }

  /**
   * Receivers add differences to the partials that they hold, so a redo must reproduce their bits.
   */
  private long canonicalizeNans(long vector) {
    Reducer reducer = channel.getReducer();
    for (int index = 0; reducer.isDouble() && index < channel.wordCount; index++) {
      setLong(vector, index, reducer.canonicalizeNan(getLong(vector, index)));
    }
    return vector;
  }

  private void writeColumn(
      long column,
      int slotCount,
      Chunk.Type type,
      long history,
      @Nullable Consumer<NativeBuffer> log) {
    CompilationBarrier.runSeparately(
        () -> encodeVectors(column, slotCount, type.hasDifferences(), history));
    if (log != null) {
      long size = getLong(column, slotCount) - getLong(column, 0);
      try (NativeBuffer entry = context.bufferManager.acquireBuffer(size)) {
        entry.transferPinToWorkingSet();
        NativeMemory.copyBytes(getLong(column, 0), entry.getAddress(), size);
        log.accept(entry);
      }
    }
  }

  /** Replaces the address of each vector in {@code column} by that of its record. */
  private void encodeVectors(long column, int slotCount, boolean hasDifferences, long history) {
    long[] differences = new long[channel.wordCount];
    long record = column + (slotCount + 1L) * Long.BYTES;
    // Without a history, the rounded words go to the unused space after the last record.
    long kept =
        history == 0
            ? record + slotCount * getMaxSlotBytes()
            : history + (long) slotCount * Long.BYTES;
    long keptStep = history == 0 ? 0 : channel.vectorBytes;
    for (int slot = 0; slot < slotCount; slot++, kept += keptStep) {
      long vector = getLong(column, slot);
      long baseMask = hasDifferences && getLong(history, slot) != 0 ? -1 : 0;
      setLong(column, slot, record);
      record =
          vector == 0
              ? VectorRecords.encodeAbsentVector(record)
              : records.encodeVector(vector, kept, baseMask, differences, record);
      if (history != 0) {
        setLong(history, slot, vector == 0 ? 0 : kept);
      }
    }
    setLong(column, slotCount, record);
  }

  private final class RecordCopier implements PayloadEncoder {
    private long payload;
    private long size;

    @Override
    public long getMaxEncodedSize(int count) {
      return count * getMaxSlotBytes();
    }

    @Override
    public void startPayload(long target, int count) {
      payload = target;
      size = 0;
    }

    @Override
    public void appendSelection(
        long column, int slotCount, long positions, int firstPosition, int start, int end) {
      for (int index = start; index < end; ) {
        int firstSlot = getUnsignedShort(positions, index++) - firstPosition;
        int endSlot = firstSlot + 1;
        for (;
            index < end && getUnsignedShort(positions, index) - firstPosition == endSlot;
            index++) {
          endSlot++;
        }
        long source = getLong(column, firstSlot);
        long runBytes = getLong(column, endSlot) - source;
        NativeMemory.copyBytes(source, payload + size, runBytes);
        size += runBytes;
      }
    }

    @Override
    public long finishPayload() {
      return size;
    }
  }
}
