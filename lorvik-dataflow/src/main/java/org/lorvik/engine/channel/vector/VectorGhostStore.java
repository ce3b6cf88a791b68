package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.gather.GhostRuns;
import org.lorvik.engine.channel.gather.GhostStore;
import org.lorvik.engine.channel.gather.Ghosts;
import org.lorvik.engine.channel.gather.InboxMemory;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Keeps a shard's received vectors in {@link VectorTile}s, which the kernel reads in place. If they
 * fit in memory, all partitions form one group, and each vector is kept once. Otherwise each group
 * has its own copy, so that a partition pins only its group's tiles.
 */
final class VectorGhostStore implements GhostStore {
  // Multiples of InboxMemory.sharedBytes: the most for a single group, and for each of several.
  private static final int MAX_SINGLE_GROUP_SHARES = 3;
  private static final int MAX_GROUP_SHARES = 2;

  private final GhostRuns runs;
  private final VectorRecords records;
  private final int blockLength;
  private final int[] groupsByPartition;
  // By group and block. Null if the group reads nothing from the block.
  private final List<@Nullable VectorTile[]> tiles = new ArrayList<>();

  /** Takes ownership of {@code runs}. */
  VectorGhostStore(
      VectorChannel channel,
      GhostRuns runs,
      int partitionCount,
      int entryCount,
      InboxMemory memory,
      ParallelExecutor executor) {
    this.runs = runs;
    this.records = new VectorRecords(channel.getSpec());
    this.blockLength = channel.getBlockLength();
    this.groupsByPartition = new int[partitionCount];
    long shareLength = memory.sharedBytes() / channel.vectorBytes;
    long maxGhostCount =
        entryCount / MAX_SINGLE_GROUP_SHARES <= shareLength
            ? Long.MAX_VALUE
            : MAX_GROUP_SHARES * shareLength;
    try {
      for (int start = 0, end = 1; start < partitionCount; start = end++) {
        for (long count = countGhosts(start);
            end < partitionCount && count + countGhosts(end) <= maxGhostCount;
            end++) {
          count += countGhosts(end);
        }
        addGroup(start, end, channel.vectorBytes, memory.manager(), executor);
      }
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  @Override
  public GhostRuns getRuns() {
    return runs;
  }

  /** {@link #receiveBlock} pins one tile at a time instead. */
  @Override
  public void pinBand(int band, boolean hadValues, boolean hasDifferences) {}

  @Override
  public void unpinBand(int band) {}

  @Override
  public void receiveBlock(
      int block, List<Chunk> chunks, boolean hadValues, ScratchBuffer scratch) {
    for (@Nullable VectorTile[] groupTiles : tiles) {
      VectorTile tile = groupTiles[block];
      if (tile != null) {
        tile.receiveChunks(chunks, blockLength, records);
      }
    }
  }

  /** A ghost's value is the address of its vector, or 0 if that is absent. */
  @Override
  public Ghosts getGhosts(int partitionIndex) {
    return target -> writeAddresses(partitionIndex, target);
  }

  @Override
  public void close() {
    tiles.stream().flatMap(Arrays::stream).filter(Objects::nonNull).forEach(VectorTile::close);
    runs.close();
  }

  private void writeAddresses(int partitionIndex, long target) {
    @Nullable VectorTile[] groupTiles = tiles.get(groupsByPartition[partitionIndex]);
    long position = target;
    for (int block = 0; block < groupTiles.length; block++) {
      int count = getRunLength(partitionIndex, block);
      if (count > 0) {
        VectorTile tile = Objects.requireNonNull(groupTiles[block]);
        tile.pinInWorkingSet();
        tile.writeAddresses(pinOffsets(partitionIndex, block), count, position);
        position += (long) count * Long.BYTES;
      }
    }
  }

  private void addGroup(
      int start, int end, int vectorBytes, BufferManager manager, ParallelExecutor executor) {
    Arrays.fill(groupsByPartition, start, end, tiles.size());
    @Nullable VectorTile[] groupTiles = new VectorTile[runs.getBlockCount()];
    tiles.add(groupTiles);
    executor.runLoop(
        groupTiles.length,
        (_, block) -> {
          long[] entryBits = new long[Math.ceilDiv(blockLength, Long.SIZE)];
          boolean isRead = false;
          try (var _ = manager.openWorkingSet()) {
            for (int partitionIndex = start; partitionIndex < end; partitionIndex++) {
              isRead |= markEntries(partitionIndex, block, entryBits);
            }
          }
          groupTiles[block] = isRead ? new VectorTile(manager, entryBits, vectorBytes) : null;
        });
  }

  /**
   * Marks the entries of {@code block} that a partition reads, and returns whether there is one.
   */
  private boolean markEntries(int partitionIndex, int block, long[] entryBits) {
    int count = getRunLength(partitionIndex, block);
    long offsets = count == 0 ? 0 : pinOffsets(partitionIndex, block);
    for (int index = 0; index < count; index++) {
      int offset = getUnsignedShort(offsets, index);
      entryBits[offset >>> 6] |= 1L << offset;
    }
    return count > 0;
  }

  private long countGhosts(int partitionIndex) {
    return IntStream.range(0, runs.getBlockCount())
        .mapToLong(block -> getRunLength(partitionIndex, block))
        .sum();
  }

  private int getRunLength(int partitionIndex, int block) {
    return runs.getEnds(partitionIndex)[block] - runs.getStarts(partitionIndex)[block];
  }

  /** Pins a run's offsets in this thread's working set, and returns their address. */
  private long pinOffsets(int partitionIndex, int block) {
    int group = runs.getGroup(partitionIndex);
    runs.getOffsets().pinTile(group, runs.getBand(block));
    return runs.getOffsetAddress(group, block, runs.getStarts(partitionIndex)[block]);
  }
}
