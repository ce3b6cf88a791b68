package org.lorvik.engine.preparation.layout;

import static org.lorvik.engine.memory.NativeMemory.getByte;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Finds the remote targets to which a partition sends a partial, without sorting its edges. One
 * byte counter per hash value excludes most targets, and a hash table counts the others exactly.
 */
final class PartialSelector implements AutoCloseable {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long TABLE_HASH_MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final int MAX_COUNTER_BITS = 30;

  private final @Nullable HubTargets hubs;
  private final ScratchBuffer counterScratch;
  private final ScratchBuffer candidateScratch;
  private final ScratchBuffer tableScratch;

  // Two int32 per candidate: its index among the edges, and its target's index in the table.
  private long candidateEdges;
  private long candidateBuckets;
  private int candidateCount;

  // The table's columns: the target plus 1, its count, and its last source plus 1.
  private long tableTargets;
  private long tableCounts;
  private long tableSources;
  private int tableBits;

  /** Takes {@code hubs} if and only if the layout is counted. */
  PartialSelector(BufferManager manager, @Nullable HubTargets hubs) {
    counterScratch = new ScratchBuffer(manager);
    candidateScratch = new ScratchBuffer(manager);
    tableScratch = new ScratchBuffer(manager);
    this.hubs = hubs;
  }

  /**
   * Moves the edges of partials to {@code partialEntries}, as (partial, source + 1), and returns
   * the partials' ascending targets.
   *
   * @param edges entries (source, target), ordered by source
   */
  long[] extractPartials(EntryList edges, int vertexCount, EntryList partialEntries) {
    partialEntries.setCount(0);
    if (hubs != null && hubs.isEmpty()) {
      return new long[0];
    }
    int minCount =
        hubs == null
            ? ExportBuilder.MIN_PARTIAL_EDGE_COUNT
            : HubTargets.getMinSourceCount(vertexCount);
    int counterBits = Math.clamp(BitPacking.countBits(edges.getCount()), 1, MAX_COUNTER_BITS);
    long counters = reserveZeros(counterScratch, 1L << counterBits);
    int fullCounterCount = countHashes(edges, counters, counterBits, minCount);
    selectCandidates(edges, counters, counterBits, minCount);
    tableBits = BitPacking.countBits(fullCounterCount) + 2;
    while (!tryCountTargets(edges)) {
      tableBits++;
    }
    long[] targets = selectTargets(minCount);
    // From here on, a count is the number of the target's partial plus 1, or else 0.
    NativeMemory.getSegment(tableCounts, (long) Integer.BYTES << tableBits).fill((byte) 0);
    for (int partial = 0; partial < targets.length; partial++) {
      setInt(tableCounts, findBucket(targets[partial]), partial + 1);
    }
    if (targets.length > 0) {
      copyPartialEdges(edges, partialEntries);
      removeMarkedEdges(edges);
    }
    return targets;
  }

  @Override
  public void close() {
    counterScratch.close();
    candidateScratch.close();
    tableScratch.close();
  }

  /** Counts up to {@code maxCount}, and returns the number of counters that reach it. */
  private static int countHashes(EntryList edges, long counters, int counterBits, int maxCount) {
    int fullCounterCount = 0;
    EntryList.Columns columns = edges.getColumns();
    for (int edge = 0, end = edges.getCount(); edge < end; edge++) {
      int counter = getCounter(columns.getValue(edge), counterBits);
      int count = getByte(counters, counter);
      int increment = (count - maxCount) >>> 31;
      NativeMemory.setByte(counters, counter, (byte) (count + increment));
      fullCounterCount += increment & (maxCount - 2 - count) >>> 31;
    }
    return fullCounterCount;
  }

  private void selectCandidates(EntryList edges, long counters, int counterBits, int minCount) {
    int edgeCount = edges.getCount();
    long selected = candidateScratch.reserveLongs(edgeCount);
    int count = 0;
    EntryList.Columns columns = edges.getColumns();
    for (int edge = 0; edge < edgeCount; edge++) {
      setInt(selected, count, edge);
      int counter = getCounter(columns.getValue(edge), counterBits);
      count += (minCount - 1 - getByte(counters, counter)) >>> 31;
    }
    candidateEdges = selected;
    candidateBuckets = selected + (long) count * Integer.BYTES;
    candidateCount = count;
  }

  /** Returns false if the table is too small. A counted layout counts parallel edges once. */
  private boolean tryCountTargets(EntryList edges) {
    tableTargets = reserveZeros(tableScratch, 2L * Long.BYTES << tableBits);
    tableCounts = tableTargets + ((long) Long.BYTES << tableBits);
    tableSources = tableCounts + ((long) Integer.BYTES << tableBits);
    int parallelIncrement = hubs == null ? 1 : 0;
    long freeCount = 1L << (tableBits - 1);
    EntryList.Columns columns = edges.getColumns();
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int edge = getInt(candidateEdges, candidate);
      long target = columns.getValue(edge);
      int bucket = findBucket(target);
      int count = getInt(tableCounts, bucket);
      freeCount -= (count - 1) >>> 31;
      if (freeCount < 0) {
        return false;
      }
      int source = columns.getRow(edge) + 1;
      int increment = parallelIncrement | (getInt(tableSources, bucket) - source) >>> 31;
      NativeMemory.setLong(tableTargets, bucket, target + 1);
      setInt(tableCounts, bucket, count + increment);
      setInt(tableSources, bucket, source);
      setInt(candidateBuckets, candidate, bucket);
    }
    return true;
  }

  /** Returns the bucket of {@code target}, or the empty bucket for it. */
  private int findBucket(long target) {
    int bucket = (int) (target * TABLE_HASH_MULTIPLIER >>> -tableBits);
    while (true) {
      long stored = getLong(tableTargets, bucket);
      // One branch for both cases, which alternate unpredictably.
      if (((stored ^ (target + 1)) & -stored >> 63) == 0) {
        return bucket;
      }
      bucket = (bucket + 1) & ((1 << tableBits) - 1);
    }
  }

  private long[] selectTargets(int minCount) {
    LongStream.Builder targets = LongStream.builder();
    for (long bucket = 0; bucket < 1L << tableBits; bucket++) {
      long target = getLong(tableTargets, bucket) - 1;
      if (getInt(tableCounts, bucket) >= minCount && (hubs == null || hubs.containsIndex(target))) {
        targets.add(target);
      }
    }
    return targets.build().sorted().toArray();
  }

  /** Marks each copied edge with a negative row. */
  private void copyPartialEdges(EntryList edges, EntryList partialEntries) {
    partialEntries.setCount(candidateCount);
    int count = 0;
    EntryList.Columns columns = edges.getColumns();
    EntryList.Columns partialColumns = partialEntries.getColumns();
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int edge = getInt(candidateEdges, candidate);
      int source = columns.getRow(edge);
      int partial = getInt(tableCounts, getInt(candidateBuckets, candidate)) - 1;
      partialColumns.setEntry(count, partial, source + 1L, columns.getWeight(edge));
      columns.setRow(edge, source | ~partial >> 31);
      count += ~partial >>> 31;
    }
    partialEntries.setCount(count);
  }

  private static void removeMarkedEdges(EntryList edges) {
    int count = 0;
    EntryList.Columns columns = edges.getColumns();
    for (int edge = 0, end = edges.getCount(); edge < end; edge++) {
      int source = columns.getRow(edge);
      columns.setEntry(count, source, columns.getValue(edge), columns.getWeight(edge));
      count += ~source >>> 31;
    }
    edges.setCount(count);
  }

  private static int getCounter(long target, int counterBits) {
    return (int) (target * HASH_MULTIPLIER >>> -counterBits);
  }

  private static long reserveZeros(ScratchBuffer scratch, long byteCount) {
    long address = scratch.reserveBytes(byteCount);
    NativeMemory.getSegment(address, byteCount).fill((byte) 0);
    return address;
  }
}
