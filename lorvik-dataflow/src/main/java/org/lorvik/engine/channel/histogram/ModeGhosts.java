package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Comparator;
import java.util.List;
import org.lorvik.engine.channel.gather.GhostList;
import org.lorvik.engine.channel.gather.GhostRuns;
import org.lorvik.engine.channel.gather.GhostStore;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.graph.RangeBounds;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.ChangeCodec;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * A shard's received values on an always-dense histogram channel. Most of its supersteps read few
 * of them, so each is kept once, and not per partition as in a {@code GhostStage}. See
 * journal/label-propagation-changes.md.
 */
final class ModeGhosts implements GhostStore {
  static final int BLOCK_LENGTH = Chunk.MAX_CHANGE_COUNT;

  private final GhostRuns runs;
  private final GhostHistory history;
  private final ScratchBuffer storage = new ScratchBuffer();
  private final long values;

  /** Takes {@code lists} of inbox indexes below {@code entryCount}. */
  ModeGhosts(GhostList[] lists, int entryCount, ParallelExecutor executor) {
    runs = new GhostRuns(lists, entryCount, BLOCK_LENGTH, executor);
    history = new GhostHistory(runs);
    try {
      values = storage.reserveExactBytes((long) entryCount * Long.BYTES);
    } catch (RuntimeException exception) {
      runs.close();
      throw exception;
    }
  }

  @Override
  public int getBlockLength() {
    return BLOCK_LENGTH;
  }

  @Override
  public void receiveBlock(
      int block, List<Chunk> chunks, boolean hadValues, ScratchBuffer scratch) {
    long differences = scratch.reserveBytes((Long.BYTES + Integer.BYTES + 1L) * BLOCK_LENGTH);
    long offsets = differences + (long) BLOCK_LENGTH * Long.BYTES;
    long blockValues = getBlockValues(block);
    int count = 0;
    for (Chunk chunk : chunks.stream().sorted(Comparator.comparingInt(Chunk::offset)).toList()) {
      int firstOffset = chunk.offset() % BLOCK_LENGTH;
      long chunkOffsets = offsets + (long) count * Integer.BYTES;
      long chunkDifferences = differences + (long) count * Long.BYTES;
      if (chunk.type() == Chunk.Type.CHANGES) {
        count +=
            ChangeCodec.decodeList(
                chunk.data(),
                chunk.dataBytes(),
                chunk.count(),
                firstOffset,
                chunkOffsets,
                chunkDifferences);
      } else {
        DifferenceCodec.checkColumn(chunk.data(), chunk.count(), chunk.dataBytes());
        CompilationBarrier.runSeparately(
            () -> DifferenceCodec.decodeValues(chunk.data(), chunk.count(), chunkDifferences));
        count +=
            selectChanges(blockValues, firstOffset, chunk.count(), chunkOffsets, chunkDifferences);
      }
    }
    GhostHistory.Changes changes = new GhostHistory.Changes(offsets, differences, count);
    addDifferences(changes, blockValues);
    history.addChanges(
        block, hadValues ? changes : null, offsets + (long) BLOCK_LENGTH * Integer.BYTES);
  }

  /** Writes a partition's ghosts, in slot order, to {@code target}. */
  void copyGhosts(int partitionIndex, long target) {
    long position = target;
    for (int block = 0; block < runs.starts[0].length; block++) {
      int start = runs.starts[partitionIndex][block];
      int count = runs.starts[partitionIndex + 1][block] - start;
      long offsets = runs.getOffsetsAddress() + (long) start * Character.BYTES;
      gatherValues(getBlockValues(block), offsets, count, position);
      position += (long) count * Long.BYTES;
    }
  }

  @Override
  public TrackedGhosts getGhosts(int partitionIndex) {
    return new PartitionGhosts(partitionIndex);
  }

  @Override
  public void close() {
    history.close();
    runs.close();
    storage.close();
  }

  private long getBlockValues(int block) {
    return values + (long) block * BLOCK_LENGTH * Long.BYTES;
  }

  /** Turns the whole values at {@code differences} into changes, and returns their count. */
  private static int selectChanges(
      long blockValues, int firstOffset, int valueCount, long offsets, long differences) {
    int count = 0;
    for (int index = 0; index < valueCount; index++) {
      long difference = getLong(differences, index) - getLong(blockValues, firstOffset + index);
      NativeMemory.setInt(offsets, count, firstOffset + index);
      setLong(differences, count, difference);
      count += (int) ((difference | -difference) >>> 63);
    }
    return count;
  }

  private static void addDifferences(GhostHistory.Changes changes, long blockValues) {
    for (int index = 0; index < changes.count(); index++) {
      int offset = getInt(changes.offsets(), index);
      setLong(
          blockValues,
          offset,
          getLong(blockValues, offset) + getLong(changes.differences(), index));
    }
  }

  private static void gatherValues(long source, long offsets, int count, long target) {
    for (int index = 0; index < count; index++) {
      setLong(target, index, getLong(source, getUnsignedShort(offsets, index)));
    }
  }

  private final class PartitionGhosts implements TrackedGhosts {
    private final int partitionIndex;
    private final int[] starts;
    private final int[] ends;

    // The index of each run's first ghost.
    private final long[] firstGhosts;

    PartitionGhosts(int partitionIndex) {
      this.partitionIndex = partitionIndex;
      starts = runs.starts[partitionIndex];
      ends = runs.starts[partitionIndex + 1];
      firstGhosts = new long[starts.length];
      for (int block = 1; block < starts.length; block++) {
        firstGhosts[block] = firstGhosts[block - 1] + ends[block - 1] - starts[block - 1];
      }
    }

    @Override
    public void copyValues(long target) {
      copyGhosts(partitionIndex, target);
    }

    @Override
    public int countChanges() {
      int count = 0;
      for (int block = 0; block < starts.length; block++) {
        count += history.countChanges(block, starts[block], ends[block]);
      }
      return count;
    }

    @Override
    public void scanChanges(ChangeSink sink) {
      for (int block = 0; block < starts.length; block++) {
        int end = ends[block];
        for (int position = history.findChange(block, starts[block], end);
            position < end;
            position = history.findChange(block, position + 1, end)) {
          sink.addChange(
              (int) firstGhosts[block] + position - starts[block], readValue(block, position));
        }
      }
    }

    @Override
    public long getValue(int ghostIndex) {
      int block = RangeBounds.findRange(firstGhosts, 0, starts.length, ghostIndex);
      return readValue(block, starts[block] + ghostIndex - (int) firstGhosts[block]);
    }

    private long readValue(int block, int position) {
      return getLong(getBlockValues(block), getUnsignedShort(runs.getOffsetsAddress(), position));
    }
  }
}
