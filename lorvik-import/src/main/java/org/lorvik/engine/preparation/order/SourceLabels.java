package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.formats.input.ids.ByteWords;

/**
 * The labels in the samples of a task's sources. Each source has consecutive <i>entries</i>: a
 * distinct label, how many sampled vertices have it, and a flag in the last one. The first label is
 * the source's own. Between two steps, a label's slot in a {@link LinkTable} replaces it.
 */
final class SourceLabels {
  static final long LAST = 1;
  private static final int COUNT_BITS = 4;
  private static final int LABEL_SHIFT = COUNT_BITS + 1;
  private static final long BYTE_ONES = 0x0101010101010101L;
  private static final int TAG_MASK = (1 << LABEL_SHIFT) - 1;

  private final LongArray entries;
  private final SortKeys sortKeys;
  private final LongArray responses;

  /** Empty unless the responses come from a merge. */
  private final LongArray paths;

  // The entries of a batch of slots, after those of a source that the previous batch left open.
  // A vote reads a whole sample's length from its source's first entry.
  private final long[] labels = new long[RecordBatch.CAPACITY + 2 * NeighborSample.MAX_SIZE];
  private final int[] slots = new int[labels.length];
  private final byte[] counts = new byte[labels.length];
  private final int[] bestSlots = new int[RecordBatch.CAPACITY];
  private final long[] bestPaths = new long[RecordBatch.CAPACITY];
  private final int[] ends = new int[RecordBatch.CAPACITY];
  private int pendingCount;

  private int sourceCount;
  private int entryCount;

  /** Receives all sources after their vote. It may close the arrays. */
  interface VoteSink {
    void addVotes(LongArray entries, SortKeys sortKeys) throws IOException;
  }

  private SourceLabels(LongArray entries, SortKeys sortKeys, LongArray responses, LongArray paths) {
    this.entries = entries;
    this.sortKeys = sortKeys;
    this.responses = responses;
    this.paths = paths;
  }

  static long createEntry(long label, int count) {
    return (label << COUNT_BITS | count) << 1;
  }

  /** Votes, and links the new labels for a merge. */
  static void linkClusters(ClusteringTask task) throws IOException {
    applyResponses(
        task, (entries, sortKeys) -> writeRequests(task, entries, sortKeys, /* isMerging= */ true));
  }

  /** Votes for the last time, and completes the sort keys. */
  static void orderSources(ClusteringTask task) throws IOException {
    applyResponses(
        task,
        (entries, sortKeys) -> {
          for (int source = 0, start = 0; source < sortKeys.getCount(); source++) {
            long label = entries.getValue(start) >>> LABEL_SHIFT;
            sortKeys.completeKey(source, label);
            start = findSourceEnd(entries, start);
          }
          RowRouting.sendSortKeys(task, sortKeys);
        });
  }

  /**
   * Links each label to its source's own. A merge also has the reverse links, and none from a label
   * to itself. Stores the slots and the sort keys, and closes both arrays.
   */
  static void writeRequests(
      ClusteringTask task, LongArray entries, SortKeys sortKeys, boolean isMerging)
      throws IOException {
    sortKeys.writeKeys(task);
    task.getResult().addEntryCounts(entries.getLength());
    try (LinkTable links = new LinkTable(task.getBufferManager())) {
      links.reserveLinks(
          isMerging ? 2L * entries.getLength() - sortKeys.getCount() : entries.getLength());
      for (int source = 0, start = 0; source < sortKeys.getCount(); source++) {
        start = addLinks(entries, start, sortKeys.hashKey(source), isMerging, links);
      }
      entries.close();
      sortKeys.close();
      long[] linkCount = {0};
      task.writeRun(
          RunKind.REQUESTS,
          sink ->
              links.scanLinks(
                  VertexKeys.MASK + 1,
                  batch -> {
                    linkCount[0] += batch.count;
                    Arrays.fill(batch.weights, task.getIndex());
                    sink.addBatch(batch);
                  }));
      task.getResult().addSlotCounts(links.getSlotCount()).addLinkCounts(linkCount[0]);
      task.writeOwnRun(RunKind.SLOTS, sink -> scanSlots(links, sink));
    }
  }

  private static int findSourceEnd(LongArray entries, int start) {
    int last = start;
    while ((entries.getValue(last) & LAST) == 0) {
      last++;
    }
    return last + 1;
  }

  /** Adds the links of the source whose first entry is at {@code start}, and returns its end. */
  private static int addLinks(
      LongArray entries, int start, long sourceHash, boolean isMerging, LinkTable links) {
    int level = LinkTable.chooseLevel(sourceHash);
    long entry = entries.getValue(start);
    long ownKey = VertexKeys.getKey(entry >>> LABEL_SHIFT);
    long ownLink = LinkTable.createLink(entry >>> LABEL_SHIFT, level);
    links.addLink(ownKey, isMerging ? 0 : ownLink, (int) entry & TAG_MASK);
    int end = start + 1;
    while ((entry & LAST) == 0) {
      entry = entries.getValue(end++);
      long label = entry >>> LABEL_SHIFT;
      links.addLink(VertexKeys.getKey(label), ownLink, (int) entry & TAG_MASK);
      if (isMerging) {
        links.addLink(ownKey, LinkTable.createLink(label, level), 0);
      }
    }
    return end;
  }

  /** Scans the entries, which are the links with a tag. */
  private static void scanSlots(LinkTable links, BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    Arrays.fill(batch.weights, RecordSink.UNIT_WEIGHT);
    for (int first = 0; first < links.getCount(); first += RecordBatch.CAPACITY) {
      appendSlots(links, first, Math.min(links.getCount(), first + RecordBatch.CAPACITY), batch);
      batch.flushRecords(sink);
    }
  }

  private static void appendSlots(LinkTable links, int start, int end, RecordBatch batch) {
    int count = 0;
    for (int index = start; index < end; index++) {
      long slotAndTag = links.getSlotAndTag(index);
      long tag = slotAndTag & TAG_MASK;
      batch.values[count] = slotAndTag >>> LinkTable.TAG_BITS << LABEL_SHIFT | tag;
      count += (int) (-tag >>> 63);
    }
    batch.count = count;
  }

  /** Replaces each label by its response, and gives each source its most frequent label. */
  private static void applyResponses(ClusteringTask task, VoteSink sink) throws IOException {
    ClusteringState state = task.getState();
    BufferManager manager = task.getBufferManager();
    int slotCount = state.getSlotCounts(task.getIndex());
    try (LongArray entries = new LongArray(manager, state.getEntryCounts(task.getIndex()));
        SortKeys sortKeys = new SortKeys(manager, state.getSourceCounts(task.getIndex()))) {
      sortKeys.readKeys(task);
      try (LongArray responses = new LongArray(manager, slotCount);
          LongArray paths = new LongArray(manager, state.getMergeCount() > 0 ? slotCount : 0)) {
        readResponses(task, responses, paths);
        SourceLabels sources = new SourceLabels(entries, sortKeys, responses, paths);

        task.readOwnRecords(RunKind.SLOTS, sources::addSlots);
        entries.truncateLength(sources.entryCount);
      }
      sink.addVotes(entries, sortKeys);
    }
  }

  /** The responses have the order of the slots, so they need no keys. */
  private static void readResponses(ClusteringTask task, LongArray responses, LongArray paths)
      throws IOException {
    int[] slot = {0};
    task.readRecords(
        RunKind.RESPONSES,
        task.getIndex(),
        task.getIndex() + 1L,
        batch -> {
          responses.setValues(slot[0], batch.values, 0, batch.count);
          if (paths.getLength() > 0) {
            paths.setValues(slot[0], batch.weights, 0, batch.count);
          }
          slot[0] += batch.count;
        });
    if (slot[0] != responses.getLength()) {
      throw new IllegalStateException(
          "task %d received %d responses, expected %d"
              .formatted(task.getIndex(), slot[0], responses.getLength()));
    }
  }

  private void addSlots(RecordBatch batch) {
    int endCount = splitEntries(batch);
    responses.gatherValues(slots, labels, pendingCount, pendingCount + batch.count);
    int start = 0;
    for (int source = 0; source < endCount; start = ends[source++]) {
      bestSlots[source] = voteForLabel(start, ends[source]);
    }
    if (paths.getLength() > 0) {
      paths.gatherValues(bestSlots, bestPaths, 0, endCount);
      for (int source = 0; source < endCount; source++) {
        ClusterMerging.prependPath(sortKeys, sourceCount + source, bestPaths[source]);
      }
    }
    sourceCount += endCount;
    pendingCount += batch.count - start;
    System.arraycopy(labels, start, labels, 0, pendingCount);
    System.arraycopy(slots, start, slots, 0, pendingCount);
    System.arraycopy(counts, start, counts, 0, pendingCount);
  }

  /** Appends the batch's slots and counts, and returns how many sources end in it. */
  private int splitEntries(RecordBatch batch) {
    int endCount = 0;
    for (int index = 0; index < batch.count; index++) {
      long entry = batch.values[index];
      slots[pendingCount + index] = (int) (entry >>> LABEL_SHIFT);
      counts[pendingCount + index] = (byte) ((entry & TAG_MASK) >>> 1);
      ends[endCount] = pendingCount + index + 1;
      endCount += (int) (entry & LAST);
    }
    return endCount;
  }

  /** Appends a source's distinct labels, and returns the winner's slot. The smallest wins a tie. */
  private int voteForLabel(int start, int end) {
    int firstEntry = entryCount;
    int nextEntry = firstEntry;
    long bestScore = 0;
    long sourceCounts = ByteWords.getWord(counts, start);
    // Each pass counts one label. A mask has a byte for each entry that remains.
    for (long remaining = -1L >>> -(Byte.SIZE * (end - start)); remaining != 0; nextEntry++) {
      int first = Long.numberOfTrailingZeros(remaining) >>> 3;
      long label = labels[start + first];
      long matches = markEqualLabels(start, label) & remaining;
      remaining ^= matches;
      int count = (int) ((sourceCounts & matches) * BYTE_ONES >>> -Byte.SIZE);
      entries.setValue(nextEntry, createEntry(label, count));
      long score = (long) count << VertexKeys.BIT_COUNT | (VertexKeys.MASK - label);
      long gain =
          ((score << Byte.SIZE | first) << Byte.SIZE | (nextEntry - firstEntry)) - bestScore;
      bestScore += gain & ~(gain >> 63);
    }
    int bestEntry = firstEntry + (byte) bestScore;
    long entry = entries.getValue(bestEntry);
    entries.setValue(bestEntry, entries.getValue(firstEntry));
    entries.setValue(firstEntry, entry);
    entries.addValue(nextEntry - 1, LAST);
    entryCount = nextEntry;
    return slots[start + (byte) (bestScore >>> Byte.SIZE)];
  }

  /**
   * Returns a byte of ones for each of the eight labels from {@code start} that is {@code label}.
   */
  private long markEqualLabels(int start, long label) {
    long matches = 0;
    for (int index = 0; index < NeighborSample.MAX_SIZE; index++) {
      matches |= ((labels[start + index] ^ label) - 1) >>> 63 << (Byte.SIZE * index);
    }
    return matches * 255;
  }
}
