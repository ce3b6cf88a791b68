package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Carries a shard's received values to its partitions with sequential memory accesses only.
 *
 * <p>The inbox is cut into blocks that fit in the L2 cache. Each block is expanded to one run of
 * values per partition, and a partition then concatenates its runs. Reading each ghost straight
 * from the inbox would cost a cache miss instead. The {@link SharedGhosts} are staged like those of
 * one more partition.
 */
final class GhostStage implements AutoCloseable {
  static final int BLOCK_LENGTH = Chunk.MAX_VALUE_COUNT;

  private final int[][] runStarts;
  private final ScratchBuffer storage = new ScratchBuffer();
  private final @Nullable SharedGhosts shared;
  private final long values;
  private final long blockOffsets;
  private @Nullable GhostRuns runs;

  /**
   * Lays out the runs of {@code lists}, which hold inbox indexes below {@code entryCount} and are
   * overwritten.
   */
  GhostStage(GhostList[] lists, int entryCount, ParallelExecutor executor) {
    shared = SharedGhosts.selectEntries(lists, entryCount, executor);
    GhostList[] stagedLists = Arrays.copyOf(lists, lists.length + (shared == null ? 0 : 1));
    try (GhostList sharedList = shared == null ? null : shared.listEntries()) {
      if (shared != null) {
        shared.extractGhosts(lists, executor);
        stagedLists[lists.length] = Objects.requireNonNull(sharedList);
      }
      GhostRuns created = new GhostRuns(stagedLists, entryCount, BLOCK_LENGTH, executor);
      runs = created;
      runStarts = created.starts;
      blockOffsets = created.getOffsetsAddress();
      values = storage.reserveExactBytes(created.getGhostCount() * Long.BYTES);
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /**
   * Adds the values of one block, at {@code source}, to the runs that read them.
   *
   * @param previousMask -1 to add them to the previous values, or 0 to replace those
   */
  void expandBlock(int block, long source, long previousMask) {
    int start = runStarts[0][block];
    int count = runStarts[runStarts.length - 1][block] - start;
    long offsets = blockOffsets + (long) start * Character.BYTES;
    long target = values + (long) start * Long.BYTES;
    for (int index = 0; index < count; index++) {
      long previous = getLong(target, index) & previousMask;
      setLong(target, index, previous + getLong(source, getUnsignedShort(offsets, index)));
    }
  }

  /**
   * Turns the values of a block at {@code source} whose offsets are in {@code isKeyframeValue} into
   * differences.
   *
   * @param scratch space for one block
   */
  void subtractStagedValues(int block, long source, BitSet isKeyframeValue, long scratch) {
    int end = runStarts[runStarts.length - 1][block];
    for (int index = runStarts[0][block]; index < end; index++) {
      setLong(scratch, getUnsignedShort(blockOffsets, index), getLong(values, index));
    }
    for (int offset = isKeyframeValue.nextSetBit(0);
        offset >= 0;
        offset = isKeyframeValue.nextSetBit(offset + 1)) {
      setLong(source, offset, getLong(source, offset) - getLong(scratch, offset));
    }
  }

  /** Called after a superstep's last block. */
  void finishSuperstep() {
    if (shared != null) {
      shared.updateValues(target -> copyRuns(runStarts.length - 2, target));
    }
  }

  /** Writes a partition's ghosts, in slot order, to {@code target}. */
  void copyGhosts(int partitionIndex, long target) {
    SharedGhosts merger = shared;
    if (merger == null) {
      copyRuns(partitionIndex, target);
      return;
    }
    CompilationBarrier.runSeparately(() -> merger.gatherGhosts(partitionIndex, target));
    CompilationBarrier.runSeparately(() -> scatterRuns(merger, partitionIndex, target));
  }

  @Override
  public void close() {
    storage.close();
    if (runs != null) {
      runs.close();
    }
    if (shared != null) {
      shared.close();
    }
  }

  private void scatterRuns(SharedGhosts merger, int partitionIndex, long target) {
    int first = 0;
    int ghostIndex = 0;
    for (int block = 0; block < runStarts[0].length; block++) {
      int start = runStarts[partitionIndex][block];
      int count = runStarts[partitionIndex + 1][block] - start;
      long source = values + (long) start * Long.BYTES;
      ghostIndex = merger.scatterGhosts(partitionIndex, first, count, source, target, ghostIndex);
      first += count;
    }
  }

  private void copyRuns(int partitionIndex, long target) {
    int[] starts = runStarts[partitionIndex];
    int[] ends = runStarts[partitionIndex + 1];
    long position = target;
    for (int block = 0; block < starts.length; block++) {
      long size = (long) (ends[block] - starts[block]) * Long.BYTES;
      NativeMemory.copyBytes(values + (long) starts[block] * Long.BYTES, position, size);
      position += size;
    }
  }
}
