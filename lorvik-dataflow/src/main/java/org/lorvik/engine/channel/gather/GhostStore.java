package org.lorvik.engine.channel.gather;

import java.util.List;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.memory.ScratchBuffer;

/** Decodes the slot values that a shard receives, and keeps them for the next differences. */
public interface GhostStore extends AutoCloseable {

  GhostRuns getRuns();

  /** Returns whether the store can keep a {@link DifferenceHistory}. */
  default boolean supportsResiduals() {
    return false;
  }

  /**
   * Called before a superstep's first band.
   *
   * @param recordsDifferences whether to extend the {@link DifferenceHistory}, or else to clear it
   */
  default void startSuperstep(boolean recordsDifferences) {}

  /**
   * Pins the values of {@code band} for any thread, until {@link #unpinBand}.
   *
   * @param hadValues whether the band has the values of the previous superstep
   * @param hasDifferences whether one of its chunks refers to those
   */
  void pinBand(int band, boolean hadValues, boolean hasDifferences);

  void unpinBand(int band);

  /**
   * Applies the {@code chunks} that cover one block, in a working set. They, the block's band and
   * its offsets are pinned. Threads may receive different blocks.
   *
   * @param hadValues whether the block has the values of the previous superstep
   */
  void receiveBlock(int block, List<Chunk> chunks, boolean hadValues, ScratchBuffer scratch);

  /** Called in a working set, after a superstep's last block. */
  default void finishSuperstep() {}

  /** Frees what only differences and {@link #getGhosts} need. */
  default void discardValues() {}

  /** Returns a partition's ghosts, which are valid in this thread's working set. */
  Ghosts getGhosts(int partitionIndex);

  @Override
  void close();
}
