package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.PropertyCodec;

/**
 * Packs one partition's state for a checkpoint: the numeric properties, the active bits, each bytes
 * property, each partition array and each outbox. See journal/differential-checkpoints.md.
 *
 * <p>The first int64 is 0 in a <i>whole</i> state. In a <i>differential</i> state it is 1, and a
 * bitmap of {@link ChangedBlocks} follows. The numeric properties then have only those blocks.
 * Version 1 has no first int64, and its properties have no base value.
 */
public final class PartitionCodec {
  public static final int VERSION = 2;

  /** The base superstep that requests a whole state. */
  public static final int NO_BASE = Integer.MIN_VALUE;

  private static final long MAX_STREAMED_PART_BYTES = 64 << 10;

  private final Partition partition;
  private final BufferManager bufferManager;
  private final int vertexCount;
  private final int blockWordCount;

  PartitionCodec(Partition partition, BufferManager bufferManager) {
    this.partition = partition;
    this.bufferManager = bufferManager;
    this.vertexCount = partition.getTopology().getVertexCount();
    this.blockWordCount = partition.getChangedBlocks().getWordCount();
  }

  /** Packs the changes after {@code baseSuperstep} if they are few, or else the whole state. */
  public PackedState encodeState(int baseSuperstep) {
    PackedState state = new PackedState();
    return encodeParts(
        baseSuperstep, PackedState.getPartBytes(bufferManager), state, state::addPart);
  }

  /**
   * Passes the bytes of {@link #encodeState} to {@code sink} in small parts, and keeps none. The
   * result has only their size, checksum and kind. {@code sink} runs in the partition's working
   * set.
   */
  public PackedState streamState(int baseSuperstep, Consumer<MemorySegment> sink) {
    PackedState state = new PackedState();
    return encodeParts(
        baseSuperstep,
        Math.min(MAX_STREAMED_PART_BYTES, PackedState.getPartBytes(bufferManager)),
        state,
        part -> {
          try (part) {
            state.countPart(part);
            sink.accept(part.getSegment());
          }
        });
  }

  private PackedState encodeParts(
      int baseSuperstep, long partBytes, PackedState state, Consumer<NativeBuffer> sink) {
    try (var _ = bufferManager.openWorkingSet();
        NativeBuffer scratch = acquireLongs(partition.getWordCount())) {
      long bitmap = scratch.getAddress();
      boolean isDifferential = partition.getChangedBlocks().selectBlocks(baseSuperstep, bitmap);
      int valueCount = isDifferential ? countVertices(bitmap) : vertexCount;
      try (NativeBuffer selected = acquireLongs(isDifferential ? valueCount : 0);
          StateOutput output =
              new StateOutput(
                  partition.getState(), getMaxEncodedSize(valueCount), partBytes, sink)) {
        output.writeLong(isDifferential ? 1 : 0);
        if (isDifferential) {
          writeBitmap(bitmap, blockWordCount, output);
        }
        for (long column : partition.getPropertyAddresses()) {
          if (isDifferential) {
            copyBlocks(bitmap, column, selected.getAddress(), /* isGather= */ true);
          }
          long values = isDifferential ? selected.getAddress() : column;
          long target = output.reserveBytes(PropertyCodec.getMaxEncodedSize(valueCount));
          output.skipBytes(PropertyCodec.encodeColumn(values, valueCount, target));
        }
        encodeRemainder(output, createValuesCodec(bitmap, VERSION));
        output.flushPart();
        return state;
      }
    } catch (RuntimeException exception) {
      state.close();
      throw exception;
    }
  }

  /** Returns an upper bound of the size of {@link #encodeState}'s result. */
  public long getMaxEncodedSize() {
    return getMaxEncodedSize(vertexCount);
  }

  /**
   * Reverses {@link #encodeState} on a new partition. For a differential state, {@link
   * #decodeProperties} of its base must precede this.
   */
  public void decodeState(List<NativeBuffer> parts, int version) {
    try (StateInput input = new StateInput(parts);
        NativeBuffer scratch = acquireLongs(partition.getWordCount())) {
      readProperties(input, version);
      decodeRemainder(input, createValuesCodec(scratch.getAddress(), version));
    }
  }

  /** Reverses {@link #encodeRemainder}. */
  void decodeRemainder(StateInput input, OutboxValuesCodec valuesCodec) {
    input.readBitmap(vertexCount, partition.getActiveBitsAddress());
    partition.getBytesColumns().forEach(column -> column.decodeValues(input));
    partition.getArrays().forEach(array -> array.decodeValues(input));
    List<Outbox> outboxes = partition.getOutboxes();
    // The state of an earlier release ends before the channels that a built-in program has added.
    for (int index = 0; index < outboxes.size() && (index == 0 || !input.isAtEnd()); index++) {
      outboxes.get(index).decodeState(input, valuesCodec);
    }
    partition.updateActiveVertexCount();
  }

  /** Restores only the numeric properties. */
  public void decodeProperties(List<NativeBuffer> parts, int version) {
    try (StateInput input = new StateInput(parts)) {
      readProperties(input, version);
    }
  }

  private void readProperties(StateInput input, int version) {
    if (version > 1 && input.readLong() != 0) {
      decodeChanges(input);
      return;
    }
    for (long column : partition.getPropertyAddresses()) {
      input.readColumn(vertexCount, version == 1 ? 0 : input.readLong(), column);
    }
  }

  private void decodeChanges(StateInput input) {
    try (NativeBuffer bitmap = acquireLongs(blockWordCount)) {
      input.readBitmap(Math.ceilDiv(vertexCount, ChangedBlocks.BLOCK_LENGTH), bitmap.getAddress());
      int valueCount = countVertices(bitmap.getAddress());
      try (NativeBuffer selected = acquireLongs(valueCount)) {
        for (long column : partition.getPropertyAddresses()) {
          input.readProperty(valueCount, selected.getAddress());
          copyBlocks(bitmap.getAddress(), column, selected.getAddress(), /* isGather= */ false);
        }
      }
    }
  }

  /** Writes what follows the numeric properties. */
  void encodeRemainder(StateOutput output, OutboxValuesCodec valuesCodec) {
    writeBitmap(partition.getActiveBitsAddress(), partition.getWordCount(), output);
    partition.getBytesColumns().forEach(column -> column.encodeValues(output));
    partition.getArrays().forEach(array -> array.encodeValues(output));
    partition.getOutboxes().forEach(outbox -> outbox.encodeState(output, valuesCodec));
  }

  private static void writeBitmap(long bitmap, int wordCount, StateOutput output) {
    long target = output.reserveBytes(ColumnCodec.getMaxEncodedSize(wordCount));
    output.skipBytes(ColumnCodec.encodeColumn(bitmap, wordCount, 0, target));
  }

  long getMaxEncodedSize(int valueCount) {
    return Long.BYTES
        + ColumnCodec.getMaxEncodedSize(blockWordCount)
        + partition.getPropertyAddresses().length * PropertyCodec.getMaxEncodedSize(valueCount)
        + ColumnCodec.getMaxEncodedSize(partition.getWordCount())
        + partition.getArrays().stream().mapToLong(NativeArray::getEncodedSize).sum()
        + partition.getBytesColumns().stream().mapToLong(BytesColumn::getMaxEncodedSize).sum()
        + partition.getOutboxes().stream().mapToLong(Outbox::getMaxEncodedSize).sum();
  }

  /** Returns the number of vertices in the blocks of {@code bitmap}. The last block is shorter. */
  private int countVertices(long bitmap) {
    int count = NativeMemory.countBits(bitmap, blockWordCount) * ChangedBlocks.BLOCK_LENGTH;
    int lastBlock = (vertexCount - 1) / ChangedBlocks.BLOCK_LENGTH;
    boolean hasLastBlock = count > 0 && (getLong(bitmap, lastBlock >>> 6) >>> lastBlock & 1) != 0;
    return hasLastBlock ? count + Math.ceilMod(vertexCount, ChangedBlocks.BLOCK_LENGTH) : count;
  }

  /** Copies the blocks of {@code bitmap} from {@code column} to {@code selected}, or back. */
  private void copyBlocks(long bitmap, long column, long selected, boolean isGather) {
    long position = selected;
    for (int word = 0; word < blockWordCount; word++) {
      for (long bits = getLong(bitmap, word); bits != 0; bits &= bits - 1) {
        long block = (long) word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        long firstVertex = block * ChangedBlocks.BLOCK_LENGTH;
        long size = Math.min(ChangedBlocks.BLOCK_LENGTH, vertexCount - firstVertex) * Long.BYTES;
        long values = column + firstVertex * Long.BYTES;
        NativeMemory.copyBytes(isGather ? values : position, isGather ? position : values, size);
        position += size;
      }
    }
  }

  OutboxValuesCodec createValuesCodec(long scratchBitmap, int version) {
    return new OutboxValuesCodec(
        partition.getPropertyAddresses(), vertexCount, scratchBitmap, version);
  }

  /** Returns a buffer that is part of this thread's working set. */
  NativeBuffer acquireLongs(int count) {
    partition.pinState();
    return partition.getState().acquireBuffer((long) count * Long.BYTES);
  }
}
