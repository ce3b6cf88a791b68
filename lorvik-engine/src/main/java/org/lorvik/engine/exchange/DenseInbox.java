package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.ParallelExecutor;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * The export slots that one shard reads on one channel, in slot order. Every source shard fills a
 * contiguous range, so a change of placement rebuilds nothing here.
 */
final class DenseInbox implements AutoCloseable {
  // A window's bitmap and ranks fit in the L2 cache.
  private static final int MAX_WINDOW_BITS = 21;
  private static final int MIN_WINDOW_BITS = 6;

  private final ExchangeContext context;
  private final BoundChannel channel;
  private final long[] firstSlots;
  private final int windowBits;
  private final int[] firstWindowEntries;
  private final ImportList[] importLists;
  private final ScratchBuffer storage = new ScratchBuffer();
  private @Nullable ImportStage stage;
  private long slots;

  DenseInbox(ExchangeContext context, BoundChannel channel, int partitionCount) {
    this.context = context;
    this.channel = channel;
    this.firstSlots = context.graph.getFirstSlots(channel.getLayoutKey());
    long slotCount = firstSlots[firstSlots.length - 1];
    long slotsPerWindow = slotCount / (4L * context.executor.getThreadCount());
    this.windowBits =
        Math.clamp(
            Long.SIZE - Long.numberOfLeadingZeros(slotsPerWindow),
            MIN_WINDOW_BITS,
            MAX_WINDOW_BITS);
    this.firstWindowEntries = new int[(int) (slotCount >>> windowBits) + 2];
    this.importLists = new ImportList[partitionCount];
  }

  LayoutKey getLayoutKey() {
    return channel.getLayoutKey();
  }

  /** Stores a partition's ascending import slots. Called once per partition, from any thread. */
  void addPartition(int partitionIndex, long[] imports) {
    importLists[partitionIndex] = new ImportList(imports, windowBits, getWindowCount());
  }

  /** Computes the union of the partitions' imports. */
  void buildIndex(ParallelExecutor executor) {
    executor.runLoop(
        getWindowCount(),
        (_, window) ->
            firstWindowEntries[window + 1] =
                Arrays.stream(markWindow(window)).mapToInt(Long::bitCount).sum());
    for (int window = 0; window < getWindowCount(); window++) {
      firstWindowEntries[window + 1] =
          Math.addExact(firstWindowEntries[window], firstWindowEntries[window + 1]);
    }
    int entryCount = firstWindowEntries[getWindowCount()];
    slots = storage.reserveExactBytes((long) entryCount * Integer.BYTES);
    executor.runLoop(getWindowCount(), (_, window) -> resolveWindow(window));
    stage = new ImportStage(importLists, entryCount, executor);
    closeImportLists();
  }

  /** Writes a partition's imports of the current superstep to {@code target}. */
  void copyImports(int partitionIndex, long target) {
    Objects.requireNonNull(stage).copyImports(partitionIndex, target);
  }

  /**
   * Returns the parts that tell {@code source} which of its slots to send. None spans two blocks.
   */
  List<Part.Builder> planSubscription(ShardAssignment source) {
    List<Part.Builder> parts = new ArrayList<>();
    int end = findEntry(firstSlots[source.getFirstPartition() + source.getPartitionCount()]);
    int first = findEntry(firstSlots[source.getFirstPartition()]);
    for (int start = first; start < end; ) {
      int offset = start;
      int count =
          Math.min(ImportStage.BLOCK_LENGTH - offset % ImportStage.BLOCK_LENGTH, end - offset);
      start += count;
      long size = (long) count * Integer.BYTES;
      parts.add(
          () -> {
            NativeBuffer payload =
                Part.createPayload(
                    context.pool, Part.Type.SLOTS, channel.index(), offset, count, size);
            NativeMemory.copyBytes(
                slots + (long) offset * Integer.BYTES,
                payload.getAddress() + Part.HEADER_BYTES,
                size);
            return payload;
          });
    }
    return parts;
  }

  /** Stages a superstep's VALUES and PACKED_VALUES parts, which cover the whole inbox. */
  void receiveParts(List<Part> parts) {
    List<List<Part>> blocks =
        List.copyOf(parts.stream().collect(Collectors.groupingBy(DenseInbox::getBlock)).values());
    context.executor.runLoop(
        blocks.size(),
        (threadIndex, index) -> {
          List<Part> blockParts = blocks.get(index);
          long values = joinParts(threadIndex, blockParts);
          CompilationBarrier.runSeparately(
              () ->
                  Objects.requireNonNull(stage)
                      .expandBlock(getBlock(blockParts.getFirst()), values));
        });
  }

  @Override
  public void close() {
    storage.close();
    closeImportLists();
    if (stage != null) {
      stage.close();
    }
  }

  private static int getBlock(Part part) {
    return part.offset() / ImportStage.BLOCK_LENGTH;
  }

  /** Returns the address of a block's values, without a copy if one plain part holds them all. */
  private long joinParts(int threadIndex, List<Part> parts) {
    if (parts.size() == 1 && parts.getFirst().type() == Part.Type.VALUES) {
      return parts.getFirst().data();
    }
    long block = context.scratches[threadIndex].reserveLongs(ImportStage.BLOCK_LENGTH);
    for (Part part : parts) {
      long target = block + (long) (part.offset() % ImportStage.BLOCK_LENGTH) * Long.BYTES;
      if (part.type() == Part.Type.VALUES) {
        NativeMemory.copyBytes(part.data(), target, (long) part.count() * Long.BYTES);
      } else {
        ColumnCodec.decodeColumn(part.data(), part.count(), channel.spec().getAbsentBits(), target);
      }
    }
    return block;
  }

  private void closeImportLists() {
    Arrays.stream(importLists).filter(Objects::nonNull).forEach(ImportList::close);
    Arrays.fill(importLists, null);
  }

  private int getWindowCount() {
    return firstWindowEntries.length - 1;
  }

  private long[] markWindow(int window) {
    long[] bits = new long[1 << (windowBits - MIN_WINDOW_BITS)];
    for (ImportList list : importLists) {
      list.markSlots(window, bits);
    }
    return bits;
  }

  private void resolveWindow(int window) {
    long[] bits = markWindow(window);
    int[] ranks = new int[bits.length];
    int entry = firstWindowEntries[window];
    for (int word = 0; word < bits.length; word++) {
      ranks[word] = entry;
      int firstSlot = (window << windowBits) + word * Long.SIZE;
      for (long rest = bits[word]; rest != 0; rest &= rest - 1) {
        setInt(slots, entry++, firstSlot + Long.numberOfTrailingZeros(rest));
      }
    }
    for (ImportList list : importLists) {
      list.resolveSlots(window, bits, ranks);
    }
  }

  /** Returns the index of the first entry at or above a global slot. */
  private int findEntry(long slot) {
    int window = (int) (slot >>> windowBits);
    return findSlot(slots, firstWindowEntries[window], firstWindowEntries[window + 1], (int) slot);
  }

  /**
   * Returns the index of the first slot at or above {@code slot} in {@code [start, end)}. Slots are
   * truncated to 32 bits, so all must be within 2^31 of {@code slot}.
   */
  static int findSlot(long slots, int start, int end, int slot) {
    int low = start;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getInt(slots, middle) - slot < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
