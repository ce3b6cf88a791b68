package org.lorvik.engine.channel.gather;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * Converts one shard's export slots between outboxes, log entries and payloads. A <i>column</i> is
 * one partition's slots in the form that the codec's {@link PayloadEncoder} reads. It is in the
 * thread's scratch space, and valid until that thread's next call.
 */
public interface SlotCodec {
  /** Returns an upper bound of a slot's size in a payload. */
  long getMaxSlotBytes();

  /** Returns the size of a partition's <i>history</i>: the values that differences refer to. */
  long getHistoryBytes(int slotCount);

  /**
   * Returns the column of a pinned outbox, and updates the history.
   *
   * @param history 0 if the channel has no differences
   * @param log receives the log entry, which the codec closes afterwards
   */
  long encodeOutbox(
      int threadIndex,
      Outbox outbox,
      int slotCount,
      Chunk.Type type,
      long history,
      @Nullable Consumer<NativeBuffer> log);

  /** Like {@link #encodeOutbox} with the type {@code VALUES}, for the values in the history. */
  long encodeHistory(
      int threadIndex, int slotCount, long history, @Nullable Consumer<NativeBuffer> log);

  /** Returns the column of a log entry, which is in the thread's first scratch buffer. */
  long decodeEntry(int threadIndex, Chunk.Type type, long entry, int slotCount);

  /**
   * Updates {@code history} with a column of {@link #decodeEntry}, as its {@link #encodeOutbox}
   * did.
   */
  void applyColumn(Chunk.Type type, long column, int slotCount, long history);

  PayloadEncoder createEncoder(Chunk.Type type);
}
