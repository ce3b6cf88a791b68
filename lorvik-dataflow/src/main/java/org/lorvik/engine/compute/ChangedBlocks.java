package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setInt;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.lorvik.engine.memory.NativeMemory;

/**
 * For each block of a partition's vertices, the last superstep that computed one of them. Only a
 * computed vertex can change its properties.
 */
final class ChangedBlocks {
  static final int BLOCK_LENGTH = 16;

  /** The memory per word of a bitmap of the vertices. */
  static final int LONGS_PER_WORD = Long.SIZE / BLOCK_LENGTH * Integer.BYTES / Long.BYTES;

  private final long supersteps;
  private final int vertexCount;
  // Any block may have changed in this superstep or before it.
  private int lastUntrackedSuperstep = Integer.MAX_VALUE;

  /** The caller owns the memory at {@code address}. */
  ChangedBlocks(long address, int vertexCount) {
    this.supersteps = address;
    this.vertexCount = vertexCount;
    NativeMemory.fillLongs(address, Math.ceilDiv(vertexCount, Long.SIZE) * LONGS_PER_WORD, 0);
  }

  /** Records that {@code superstep} computes the {@code activeCount} vertices of a bitmap. */
  void markVertices(int superstep, long activeBits, int activeCount) {
    lastUntrackedSuperstep = Math.min(lastUntrackedSuperstep, superstep - 1);
    if (activeCount > vertexCount / 2) {
      lastUntrackedSuperstep = superstep;
      return;
    }
    for (int word = 0, remainingCount = activeCount; remainingCount > 0; word++) {
      for (long bits = getLong(activeBits, word); bits != 0; bits &= bits - 1, remainingCount--) {
        markVertex(superstep, word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  /** Adds one vertex to those of {@link #markVertices}. */
  void markVertex(int superstep, int vertex) {
    setInt(supersteps, vertex / BLOCK_LENGTH, superstep);
  }

  /** Returns the number of longs in a bitmap of the blocks. */
  int getWordCount() {
    return Math.ceilDiv(vertexCount, BLOCK_LENGTH * Long.SIZE);
  }

  /**
   * Writes a bitmap of the blocks that may have changed after {@code baseSuperstep}. Returns false
   * if they are unknown, or more than half of all blocks.
   */
  boolean selectBlocks(int baseSuperstep, long bitmap) {
    if (baseSuperstep < lastUntrackedSuperstep) {
      return false;
    }
    NativeMemory.fillLongs(bitmap, getWordCount(), 0);
    int blockCount = Math.ceilDiv(vertexCount, BLOCK_LENGTH);
    for (int block = 0; block < blockCount; block++) {
      if (getInt(supersteps, block) > baseSuperstep) {
        setLong(bitmap, block >>> 6, getLong(bitmap, block >>> 6) | 1L << block);
      }
    }
    return NativeMemory.countBits(bitmap, getWordCount()) <= blockCount / 2;
  }
}
