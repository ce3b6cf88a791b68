package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getInt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.WorkingSet;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * The export slots that one shard reads on one channel, in slot order. Every source shard fills a
 * contiguous range, so a change of placement rebuilds nothing here.
 */
final class DenseInbox implements AutoCloseable {
  /**
   * A ghost's stored and received values, its offset, and its slot here and in the source's
   * subscription. Ghosts that share a slot take less.
   */
  static final int BYTES_PER_GHOST = 2 * Long.BYTES + 3 * Character.BYTES;

  // A window's bitmap and ranks fit in the L2 cache.
  private static final int MAX_WINDOW_BITS = 21;
  private static final int MIN_WINDOW_BITS = 6;
  // Each window reads every ghost list, so lists that exceed the memory get the largest windows
  // that the heap allows.
  private static final int SLOTS_PER_THREAD_BYTE = 2;
  private static final int MAX_LARGE_WINDOW_BITS = 27;

  private final ExchangeContext context;
  private final GatherChannel channel;
  private final long[] firstSlots;
  private final int windowBits;
  private final int[] firstWindowEntries;
  private final GhostList[] ghostLists;
  private final InboxMemory memory;
  private @Nullable GhostStore store;
  private @Nullable InboxSlots slots;
  private boolean hasValues;
  // A subscription may be planned beside a superstep.
  private volatile boolean acceptsResiduals;

  /** Creates an inbox for partitions with at most {@code ghostCount} ghosts in all. */
  DenseInbox(ExchangeContext context, GatherChannel channel, int partitionCount, long ghostCount) {
    this.context = context;
    this.channel = channel;
    this.firstSlots = channel.getFirstSlots();
    long slotCount = firstSlots[firstSlots.length - 1];
    this.memory = InboxMemory.fromContext(context);
    int maxWindowBits =
        memory.staysResident(ghostCount * Integer.BYTES)
            ? MAX_WINDOW_BITS
            : Math.clamp(
                Long.SIZE
                    - 1
                    - Long.numberOfLeadingZeros(SLOTS_PER_THREAD_BYTE * memory.threadBytes()),
                MAX_WINDOW_BITS,
                MAX_LARGE_WINDOW_BITS);
    long slotsPerWindow = slotCount / (4L * context.executor.getThreadCount());
    this.windowBits =
        Math.clamp(
            Long.SIZE - Long.numberOfLeadingZeros(slotsPerWindow), MIN_WINDOW_BITS, maxWindowBits);
    this.firstWindowEntries = new int[(int) (slotCount >>> windowBits) + 2];
    this.ghostLists = new GhostList[partitionCount];
  }

  /** Stores a partition's ascending ghost slots. Called once per partition, from any thread. */
  void addPartition(int partitionIndex, long[] ghosts) {
    ghostLists[partitionIndex] =
        new GhostList(context.bufferManager, ghosts, windowBits, getWindowCount());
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
    slots = new InboxSlots(context.bufferManager, entryCount, getBlockLength());
    executor.runLoop(
        getWindowCount(), (threadIndex, window) -> resolveWindow(window, windows[threadIndex]));
    executor.runLoop(getSlots().getBlockCount(), (_, block) -> getSlots().packBlock(block));
    store = channel.createGhostStore(ghostLists, entryCount, memory, executor);
    closeGhostLists();
  }

  /** Returns a partition's ghosts of the current superstep, valid in this thread's working set. */
  Ghosts getGhosts(int partitionIndex) {
    return getStore().getGhosts(partitionIndex);
  }

  /** Sets whether later subscriptions and inputs accept residuals, if the store can decode them. */
  void setAcceptsResiduals(boolean isAccepted) {
    acceptsResiduals = isAccepted && getStore().supportsResiduals();
  }

  /**
   * Returns the chunks that tell {@code source} which of its slots to send. None spans two blocks.
   */
  List<Chunk.Builder> planSubscription(ShardAssignment source) {
    List<Chunk.Builder> chunks = new ArrayList<>();
    Chunk.Type type = acceptsResiduals ? Chunk.Type.PREDICTABLE_SLOTS : Chunk.Type.SLOTS;
    PartitionRange range = PartitionRange.of(source);
    int end = findEntry(firstSlots[range.end()]);
    for (int start = findEntry(firstSlots[range.first()]); start < end; ) {
      int offset = start;
      int count = Math.min(getBlockLength() - offset % getBlockLength(), end - offset);
      start += count;
      chunks.add(() -> getSlots().createSubscription(type, channel.getIndex(), offset, count));
    }
    return chunks;
  }

  /** Stages and closes a superstep's chunks with slot values, which cover the whole inbox. */
  void receiveChunks(List<Chunk> chunks) {
    if (!hasValues && chunks.stream().anyMatch(chunk -> chunk.type().hasDifferences())) {
      throw new IllegalStateException(
          "channel '" + channel.getSpec().name() + "' received differences before any values");
    }
    long valueCount = chunks.stream().mapToLong(Chunk::count).sum();
    if (!chunks.isEmpty() && valueCount != firstWindowEntries[getWindowCount()]) {
      throw new IllegalStateException(
          "channel '%s' received %d values, expected %d"
              .formatted(
                  channel.getSpec().name(), valueCount, firstWindowEntries[getWindowCount()]));
    }
    if (!acceptsResiduals
        && chunks.stream().anyMatch(chunk -> chunk.type() == Chunk.Type.RESIDUALS)) {
      throw new IllegalStateException(
          "channel '" + channel.getSpec().name() + "' received residuals without requesting them");
    }
    boolean hadValues = hasValues;
    getStore().startSuperstep(/* recordsDifferences= */ acceptsResiduals && hadValues);
    hasValues = !chunks.isEmpty();
    Map<Integer, List<Chunk>> chunksByBlock =
        chunks.stream()
            .collect(Collectors.groupingBy(this::getBlock, TreeMap::new, Collectors.toList()));
    chunksByBlock.values().forEach(this::checkBlock);
    GhostRuns runs = getStore().getRuns();
    chunksByBlock.values().stream()
        .collect(
            Collectors.groupingBy(
                block -> runs.getBand(getBlock(block.getFirst())),
                TreeMap::new,
                Collectors.toList()))
        .forEach((band, blocks) -> receiveBand(band, blocks, hadValues));
    if (hasValues) {
      try (var _ = context.bufferManager.openWorkingSet()) {
        getStore().finishSuperstep();
      }
    }
  }

  /** Frees the values, which the last superstep has read. */
  void discardValues() {
    clearHistory();
    getStore().discardValues();
  }

  /** Rejects differences until the next whole values. */
  void clearHistory() {
    hasValues = false;
  }

  @Override
  public void close() {
    if (slots != null) {
      slots.close();
    }
    closeGhostLists();
    if (store != null) {
      store.close();
    }
  }

  /** Takes the chunks of each of the {@code blocks} of one band. */
  private void receiveBand(int band, List<List<Chunk>> blocks, boolean hadValues) {
    boolean hasDifferences =
        blocks.stream().flatMap(List::stream).anyMatch(chunk -> chunk.type().hasDifferences());
    getStore().getRuns().getOffsets().pinBand(band);
    getStore().pinBand(band, hadValues, hasDifferences);
    context.executor.runLoop(
        blocks.size(),
        (threadIndex, index) -> {
          List<Chunk> chunks = blocks.get(index);
          try (WorkingSet set = context.bufferManager.openWorkingSet()) {
            chunks.forEach(chunk -> set.pin(chunk.payload()));
            getStore()
                .receiveBlock(
                    getBlock(chunks.getFirst()), chunks, hadValues, context.scratches[threadIndex]);
            chunks.forEach(Chunk::closePayload);
          }
        });
    getStore().unpinBand(band);
    getStore().getRuns().getOffsets().unpinBand(band);
  }

  private InboxSlots getSlots() {
    return Objects.requireNonNull(slots);
  }

  private GhostStore getStore() {
    return Objects.requireNonNull(store);
  }

  private int getBlockLength() {
    return channel.getBlockLength();
  }

  private int getBlock(Chunk chunk) {
    return chunk.offset() / getBlockLength();
  }

  /** Requires that {@code chunks} fill each entry of their block once. */
  private void checkBlock(List<Chunk> chunks) {
    long start = (long) getBlock(chunks.getFirst()) * getBlockLength();
    long end = Math.min(start + getBlockLength(), firstWindowEntries[getWindowCount()]);
    long nextOffset = start;
    boolean isContiguous = true;
    for (Chunk chunk : chunks.stream().sorted(Comparator.comparingInt(Chunk::offset)).toList()) {
      isContiguous &= chunk.offset() == nextOffset && chunk.count() > 0;
      nextOffset += chunk.count();
    }
    if (!isContiguous || nextOffset != end) {
      throw new IndexOutOfBoundsException(
          "the chunks of channel '%s' do not fill the inbox entries [%d, %d) exactly"
              .formatted(channel.getSpec().name(), start, end));
    }
  }

  private void closeGhostLists() {
    Arrays.stream(ghostLists).filter(Objects::nonNull).forEach(GhostList::close);
    Arrays.fill(ghostLists, null);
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
      markWindow(window, marks).rankSlots(firstWindowEntries[window]);
      getSlots()
          .writeSlots(
              firstWindowEntries[window],
              firstWindowEntries[window + 1],
              marks.iterateSlots(window << windowBits));
      for (GhostList list : ghostLists) {
        list.resolveSlots(window, marks);
      }
    }
  }

  /** Returns the index of the first entry at or above a global slot. */
  private int findEntry(long slot) {
    int window = (int) (slot >>> windowBits);
    return getSlots()
        .findSlot(firstWindowEntries[window], firstWindowEntries[window + 1], (int) slot);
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
