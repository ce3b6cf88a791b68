package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.mode.TrackedGhosts;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.DifferenceCodec;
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
  private final GhostList[] ghostLists;
  private final ScratchBuffer storage = new ScratchBuffer();
  // One allocation for all lists, since separate ones would leave holes between the partitions.
  private @Nullable NativeBuffer listStorage;
  private final AtomicLong usedListBytes = new AtomicLong();

  // An always-dense mode channel has modeGhosts, and any other has a stage.
  private @Nullable GhostStage stage;
  private @Nullable ModeGhosts modeGhosts;
  private long slots;
  private boolean hasValues;

  /** Creates an inbox for partitions with at most {@code ghostCount} ghosts in all. */
  DenseInbox(ExchangeContext context, BoundChannel channel, int partitionCount, long ghostCount) {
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
    this.ghostLists = new GhostList[partitionCount];
    this.listStorage = NativeBuffer.allocate(ghostCount * Integer.BYTES);
  }

  LayoutKey getLayoutKey() {
    return channel.getLayoutKey();
  }

  /** Stores a partition's ascending ghost slots. Called once per partition, from any thread. */
  void addPartition(int partitionIndex, long[] ghosts) {
    long size = (long) ghosts.length * Integer.BYTES;
    NativeBuffer entries =
        Objects.requireNonNull(listStorage).createSlice(usedListBytes.getAndAdd(size), size);
    ghostLists[partitionIndex] = new GhostList(entries, ghosts, windowBits, getWindowCount());
  }

  /** Computes the union of the partitions' ghosts. */
  void buildIndex(ParallelExecutor executor) {
    SlotWindow[] windows = new SlotWindow[executor.getThreadCount()];
    Arrays.setAll(windows, _ -> new SlotWindow(windowBits));
    executor.runLoop(
        getWindowCount(),
        (threadIndex, window) ->
            firstWindowEntries[window + 1] = markWindow(window, windows[threadIndex]).countSlots());
    for (int window = 0; window < getWindowCount(); window++) {
      firstWindowEntries[window + 1] =
          Math.addExact(firstWindowEntries[window], firstWindowEntries[window + 1]);
    }
    int entryCount = firstWindowEntries[getWindowCount()];
    slots = storage.reserveExactBytes((long) entryCount * Integer.BYTES);
    executor.runLoop(
        getWindowCount(), (threadIndex, window) -> resolveWindow(window, windows[threadIndex]));
    if (channel.spec().sendsChanges()) {
      modeGhosts = new ModeGhosts(ghostLists, entryCount, executor);
    } else {
      stage = new GhostStage(ghostLists, entryCount, executor);
    }
    closeGhostLists();
  }

  /** Returns a partition's ghosts of the current superstep, if their changes are known. */
  @Nullable TrackedGhosts trackGhosts(int partitionIndex) {
    return modeGhosts == null ? null : modeGhosts.trackGhosts(partitionIndex);
  }

  /** Writes a partition's ghosts of the current superstep to {@code target}. */
  void copyGhosts(int partitionIndex, long target) {
    if (modeGhosts != null) {
      modeGhosts.copyGhosts(partitionIndex, target);
    } else {
      Objects.requireNonNull(stage).copyGhosts(partitionIndex, target);
    }
  }

  /**
   * Returns the chunks that tell {@code source} which of its slots to send. None spans two blocks.
   */
  List<Chunk.Builder> planSubscription(ShardAssignment source) {
    List<Chunk.Builder> chunks = new ArrayList<>();
    PartitionRange range = PartitionRange.of(source);
    int end = findEntry(firstSlots[range.end()]);
    for (int start = findEntry(firstSlots[range.first()]); start < end; ) {
      int offset = start;
      int count = Math.min(getBlockLength() - offset % getBlockLength(), end - offset);
      start += count;
      long size = (long) count * Integer.BYTES;
      chunks.add(
          () -> {
            NativeBuffer payload =
                Chunk.createPayload(
                    context.pool, Chunk.Type.SLOTS, channel.index(), offset, count, size);
            NativeMemory.copyBytes(
                slots + (long) offset * Integer.BYTES,
                payload.getAddress() + Chunk.HEADER_BYTES,
                size);
            return payload;
          });
    }
    return chunks;
  }

  /** Stages a superstep's chunks with slot values, which cover the whole inbox. */
  void receiveChunks(List<Chunk> chunks) {
    if (!hasValues && chunks.stream().anyMatch(chunk -> chunk.type().hasDifferences())) {
      throw new IllegalStateException(
          "channel '" + channel.spec().name() + "' received differences before any values");
    }
    long valueCount = chunks.stream().mapToLong(Chunk::count).sum();
    if (!chunks.isEmpty() && valueCount != firstWindowEntries[getWindowCount()]) {
      throw new IllegalStateException(
          "channel '%s' received %d values, expected %d"
              .formatted(channel.spec().name(), valueCount, firstWindowEntries[getWindowCount()]));
    }
    boolean hadValues = hasValues;
    hasValues = !chunks.isEmpty();
    List<List<Chunk>> blocks =
        List.copyOf(chunks.stream().collect(Collectors.groupingBy(this::getBlock)).values());
    context.executor.runLoop(
        blocks.size(),
        (threadIndex, index) -> receiveBlock(threadIndex, blocks.get(index), hadValues));
    if (hasValues && stage != null) {
      stage.finishSuperstep();
    }
  }

  /** Rejects differences until the next whole values. */
  void clearHistory() {
    hasValues = false;
  }

  @Override
  public void close() {
    storage.close();
    closeGhostLists();
    if (stage != null) {
      stage.close();
    }
    if (modeGhosts != null) {
      modeGhosts.close();
    }
  }

  private int getBlockLength() {
    return modeGhosts == null ? GhostStage.BLOCK_LENGTH : ModeGhosts.BLOCK_LENGTH;
  }

  private int getBlock(Chunk chunk) {
    return chunk.offset() / getBlockLength();
  }

  private void receiveBlock(int threadIndex, List<Chunk> chunks, boolean hadValues) {
    int block = getBlock(chunks.getFirst());
    if (modeGhosts != null) {
      modeGhosts.receiveBlock(block, chunks, hadValues, context.scratches[threadIndex]);
      return;
    }
    GhostStage target = Objects.requireNonNull(stage);
    BitSet isKeyframeValue = new BitSet();
    for (Chunk chunk : chunks) {
      int offset = chunk.offset() % GhostStage.BLOCK_LENGTH;
      isKeyframeValue.set(offset, offset + chunk.count(), chunk.type() != Chunk.Type.DIFFERENCES);
    }
    long values = joinChunks(threadIndex, chunks);
    boolean needsDifferences =
        chunks.stream().anyMatch(chunk -> chunk.type() == Chunk.Type.DIFFERENCES);
    if (needsDifferences && !isKeyframeValue.isEmpty()) {
      long staged = context.secondScratches[threadIndex].reserveLongs(GhostStage.BLOCK_LENGTH);
      CompilationBarrier.runSeparately(
          () -> target.subtractStagedValues(block, values, isKeyframeValue, staged));
    }
    CompilationBarrier.runSeparately(
        () -> target.expandBlock(block, values, needsDifferences ? -1 : 0));
  }

  /** Returns the address of a block's values, without a copy if one plain chunk holds them all. */
  private long joinChunks(int threadIndex, List<Chunk> chunks) {
    if (chunks.size() == 1 && chunks.getFirst().type() == Chunk.Type.PLAIN_VALUES) {
      return chunks.getFirst().data();
    }
    long values = context.scratches[threadIndex].reserveLongs(GhostStage.BLOCK_LENGTH);
    for (Chunk chunk : chunks) {
      long target = values + (long) (chunk.offset() % GhostStage.BLOCK_LENGTH) * Long.BYTES;
      if (chunk.type() == Chunk.Type.PLAIN_VALUES) {
        NativeMemory.copyBytes(chunk.data(), target, (long) chunk.count() * Long.BYTES);
      } else {
        CompilationBarrier.runSeparately(
            () -> DifferenceCodec.decodeValues(chunk.data(), chunk.count(), target));
      }
      if (!channel.spec().alwaysDense()) {
        DifferenceCodec.swapWithZero(target, chunk.count(), channel.spec().getAbsentBits());
      }
    }
    return values;
  }

  private void closeGhostLists() {
    Arrays.stream(ghostLists).filter(Objects::nonNull).forEach(GhostList::close);
    Arrays.fill(ghostLists, null);
    if (listStorage != null) {
      listStorage.close();
      listStorage = null;
    }
  }

  private int getWindowCount() {
    return firstWindowEntries.length - 1;
  }

  private SlotWindow markWindow(int window, SlotWindow marks) {
    marks.clearSlots();
    for (GhostList list : ghostLists) {
      list.markSlots(window, marks);
    }
    return marks;
  }

  private void resolveWindow(int window, SlotWindow marks) {
    if (firstWindowEntries[window] < firstWindowEntries[window + 1]) {
      markWindow(window, marks).rankSlots(window << windowBits, firstWindowEntries[window], slots);
      for (GhostList list : ghostLists) {
        list.resolveSlots(window, marks);
      }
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
