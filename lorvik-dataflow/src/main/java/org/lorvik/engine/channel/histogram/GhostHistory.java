package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.gather.GhostRuns;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/** Finds the ghosts that may differ from those of two supersteps ago. Blocks are independent. */
final class GhostHistory implements AutoCloseable {
  /** A block with more changes in one superstep counts as entirely changed in the next one too. */
  private static final int MAX_KEPT_COUNT = ModeGhosts.BLOCK_LENGTH / 3;

  /**
   * The entries of a block that differ from those of the previous superstep.
   *
   * @param offsets the address of their ascending int32 offsets in the block
   * @param differences the address of their int64 differences
   */
  record Changes(long offsets, long differences, int count) {
    int getOffset(int index) {
      return index < count ? getInt(offsets, index) : Integer.MAX_VALUE;
    }
  }

  private final GhostRuns runs;
  private final int[] blockStarts;
  private final ScratchBuffer[] buffers;

  // By block: the last superstep's changes, or null if they are unknown.
  private final @Nullable Changes[] lastChanges;

  // By block: a bit for each ghost, which is valid only if the block has a changed one.
  private final long[][] changedBits;
  private final boolean[] hasChangedGhost;

  GhostHistory(GhostRuns runs) {
    this.runs = runs;
    blockStarts = runs.starts[0];
    buffers = new ScratchBuffer[blockStarts.length];
    Arrays.setAll(buffers, _ -> new ScratchBuffer());
    lastChanges = new Changes[blockStarts.length];
    changedBits = new long[blockStarts.length][];
    Arrays.setAll(changedBits, block -> new long[Math.ceilDiv(getGhostCount(block), Long.SIZE)]);
    hasChangedGhost = new boolean[blockStarts.length];
  }

  /**
   * Advances a block by one superstep.
   *
   * @param changes null if the block had no values in the previous superstep
   * @param flags scratch space for one byte per entry of a block
   */
  void addChanges(int block, @Nullable Changes changes, long flags) {
    Changes previous = lastChanges[block];
    if (changes == null || previous == null) {
      hasChangedGhost[block] = true;
      Arrays.fill(changedBits[block], -1);
    } else {
      hasChangedGhost[block] = flagEntries(previous, changes, flags);
      if (hasChangedGhost[block]) {
        markGhosts(block, flags);
      }
    }
    lastChanges[block] = null;
    buffers[block].close();
    if (changes != null && changes.count <= MAX_KEPT_COUNT) {
      long count = changes.count;
      long differences = buffers[block].reserveExactBytes(count * (Long.BYTES + Integer.BYTES));
      long offsets = differences + count * Long.BYTES;
      NativeMemory.copyBytes(changes.differences, differences, count * Long.BYTES);
      NativeMemory.copyBytes(changes.offsets, offsets, count * Integer.BYTES);
      lastChanges[block] = new Changes(offsets, differences, changes.count);
    }
  }

  /** Returns the number of changed ghosts among a block's positions {@code [start, end)}. */
  int countChanges(int block, int start, int end) {
    if (start == end || !hasChangedGhost[block]) {
      return 0;
    }
    long[] words = changedBits[block];
    int first = start - blockStarts[block];
    int last = end - 1 - blockStarts[block];
    int count = 0;
    for (int word = first >>> 6; word <= last >>> 6; word++) {
      count += Long.bitCount(words[word]);
    }
    return count
        - Long.bitCount(words[first >>> 6] & ~(-1L << first))
        - Long.bitCount(words[last >>> 6] & -2L << last);
  }

  /** Returns the first of those positions, or at least {@code end} if there is none. */
  int findChange(int block, int start, int end) {
    for (int position = start; position < end && hasChangedGhost[block]; ) {
      int bit = position - blockStarts[block];
      long bits = changedBits[block][bit >>> 6] >>> bit;
      if (bits != 0) {
        return position + Math.min(end - position, Long.numberOfTrailingZeros(bits));
      }
      position += Math.min(end - position, Long.SIZE - (bit & 63));
    }
    return end;
  }

  @Override
  public void close() {
    Arrays.stream(buffers).forEach(ScratchBuffer::close);
  }

  private int getGhostCount(int block) {
    return runs.starts[runs.starts.length - 1][block] - blockStarts[block];
  }

  /** Flags the entries whose two differences do not cancel, and returns whether there are any. */
  private static boolean flagEntries(Changes first, Changes second, long flags) {
    boolean hasFlag = false;
    for (int left = 0, right = 0; left < first.count || right < second.count; ) {
      int offset = Math.min(first.getOffset(left), second.getOffset(right));
      long sum = first.getOffset(left) == offset ? getLong(first.differences, left++) : 0;
      sum += second.getOffset(right) == offset ? getLong(second.differences, right++) : 0;
      if (sum != 0) {
        if (!hasFlag) {
          NativeMemory.fillLongs(flags, ModeGhosts.BLOCK_LENGTH / Long.BYTES, 0);
          hasFlag = true;
        }
        NativeMemory.setByte(flags, offset, (byte) 1);
      }
    }
    return hasFlag;
  }

  private void markGhosts(int block, long flags) {
    long[] words = changedBits[block];
    Arrays.fill(words, 0);
    long offsets = runs.getOffsetsAddress() + (long) blockStarts[block] * Character.BYTES;
    for (int index = 0, count = getGhostCount(block); index < count; index++) {
      if (NativeMemory.getByte(flags, NativeMemory.getUnsignedShort(offsets, index)) != 0) {
        words[index >>> 6] |= 1L << index;
      }
    }
  }
}
