package org.lorvik.engine.channel.gather;

import java.util.List;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.memory.ScratchBuffer;

/** Decodes the slot values that a shard receives, and keeps them for the next differences. */
public interface GhostStore extends AutoCloseable {
  /** Returns the number of inbox entries in a block. No chunk spans two blocks. */
  int getBlockLength();

  /**
   * Applies the {@code chunks} that cover one block. Threads may receive different blocks.
   *
   * @param hadValues whether the block has the values of the previous superstep
   */
  void receiveBlock(int block, List<Chunk> chunks, boolean hadValues, ScratchBuffer scratch);

  /** Called after a superstep's last block. */
  default void finishSuperstep() {}

  Ghosts getGhosts(int partitionIndex);

  @Override
  void close();
}
