package org.lorvik.engine.channel.monotone;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.direct.DirectExchange;
import org.lorvik.engine.channel.direct.MessageStream;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ChunkStream;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.PinBatch;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's sendToNeighbors calls on a monotone channel. It pushes their values along the edges
 * into its {@link CandidateTable}, or, if all are equal, sends a bitmap of the senders or of their
 * targets. Each way delivers the same improving messages, so the choice may depend on the
 * placement.
 */
final class MonotoneExchange extends DirectExchange {
  // A candidate table and a target bitmap cover the graph only up to these ratios of its vertex
  // count to the shard's edge count, and beyond them only the shard. A frontier bitmap is then not
  // used. See journal/search-filters.md.
  private static final int MAX_TABLE_VERTICES_PER_EDGE = 2;
  private static final int MAX_BITMAP_VERTICES_PER_EDGE = 8;
  // Clearing and scanning a target bitmap takes time in proportion to its length. So a frontier
  // uses one only if it has at least one edge per this many vertices.
  private static final int MAX_MARKED_VERTICES_PER_EDGE = 512;
  // Placement does not count the table's remote part, so it must fit in the unplanned memory.
  private static final int MIN_MEMORY_PER_TABLE = 12;
  // Targets are random, so a table is pinned as a whole. If one of the shard's own vertices exceeds
  // this share of the memory, all candidates travel as sorted messages.
  private static final int MIN_MEMORY_PER_OWN_TABLE = 4;

  // The caches of all threads take one byte per edge of the shard, up to this share of the memory.
  private static final int MIN_MEMORY_PER_CACHES = 32;
  // Each slice costs a list and a log entry, and draining it needs 16 bytes per vertex.
  private static final int SLICE_LENGTH = 1 << 18;
  // Partitions that share a list and a log entry, since each alone has too few senders.
  private static final int MAX_GROUP_LENGTH = 8;
  private static final int MIN_GROUPS_PER_THREAD = 8;

  // A group sorts up to one message per edge, in two lists that are at least half full.
  private static final int SORT_BYTES_PER_EDGE = 64;
  private static final int MIN_MEMORY_PER_SORT = 4;

  private record Slice(long start, long end) {}

  /** Follows the edges of one pinned partition's senders. */
  private interface Expander {
    void expandSenders(int threadIndex, Partition partition, CandidateBatch batch);
  }

  private final ExchangeContext context;
  private final MonotoneChannel channel;
  private final boolean canBroadcast;
  // The least number of senders and edges for a target bitmap, or Long.MAX_VALUE without one.
  private final long minMarkedFrontierSize;
  private final int groupLength;
  // The table and the bitmaps.
  private final BufferGroup memory;
  private final CandidateTable table;
  // One per thread, unless the table covers the graph.
  private final List<SentCache> caches = new ArrayList<>();
  // The vertices of other shards in the table.
  private final List<Slice> slices;
  // A list per slice of a table that covers the graph, and otherwise per group of source
  // partitions.
  private final MessageStream candidates;
  private final BitmapStream frontier;
  private final BitmapStream targets;
  private final MonotoneInbox inbox;
  private boolean hasUnconsumedEncoding;
  private boolean isTableOutdated;

  MonotoneExchange(ExchangeContext context, MonotoneChannel channel, ShardAssignment shard) {
    super(context, channel, shard);
    this.context = context;
    int channelIndex = channel.getIndex();
    this.channel = channel;
    PartitionRange range = PartitionRange.of(shard);
    long firstIndex = context.getFirstKeys(KeySpace.INDEX)[range.first()];
    long endIndex = context.getFirstKeys(KeySpace.INDEX)[range.end()];
    long edgeCount =
        context
            .graph
            .getAdjacencyTable(EdgeDirection.OUT)
            .sumElementCounts(SectionKind.TARGETS, range);
    long vertexCount = context.graph.getVertexCount();
    int threadCount = context.executor.getThreadCount();
    long maxBitCount = context.bufferManager.getLimitBytes() / MIN_MEMORY_PER_TABLE * Byte.SIZE;
    // The only vertex of a graph has targets of 0 bits, which the bitmaps' loops would skip.
    boolean allowsBitmaps =
        vertexCount > 1 && vertexCount <= MAX_BITMAP_VERTICES_PER_EDGE * edgeCount;
    boolean coversGraph =
        allowsBitmaps
            && vertexCount
                <= Math.min(Integer.MAX_VALUE - Long.SIZE, MAX_TABLE_VERTICES_PER_EDGE * edgeCount)
            && vertexCount * (Long.SIZE + threadCount) <= maxBitCount;
    this.canBroadcast = allowsBitmaps && channel.hasReverseEdges() && vertexCount <= maxBitCount;
    boolean marksGraph = allowsBitmaps && vertexCount * threadCount <= maxBitCount;
    long markedCount = marksGraph ? vertexCount : endIndex - firstIndex;
    boolean canMarkTargets =
        vertexCount > 1 && !channel.hasEdgeFunction() && markedCount * threadCount <= maxBitCount;
    // A bitmap beyond the table is mostly for other hosts, so it may take one byte per edge.
    int verticesPerEdge = marksGraph && !coversGraph ? Byte.SIZE : MAX_MARKED_VERTICES_PER_EDGE;
    this.minMarkedFrontierSize =
        canMarkTargets ? Math.ceilDiv(markedCount, verticesPerEdge) : Long.MAX_VALUE;
    long sortBytes =
        SORT_BYTES_PER_EDGE
            * edgeCount
            * channel.getEdgeDirections().size()
            / shard.getPartitionCount();
    long maxSortedLength =
        coversGraph
            ? MAX_GROUP_LENGTH
            : context.getThreadShareBytes(MIN_MEMORY_PER_SORT) / Math.max(1, sortBytes);
    this.groupLength =
        Math.clamp(
            Math.min(
                maxSortedLength, shard.getPartitionCount() / (MIN_GROUPS_PER_THREAD * threadCount)),
            1,
            MAX_GROUP_LENGTH);
    int groupCount = Math.ceilDiv(shard.getPartitionCount(), groupLength);
    this.slices =
        coversGraph
            ? Stream.concat(splitRange(0, firstIndex), splitRange(endIndex, vertexCount)).toList()
            : List.of();
    this.candidates =
        new MessageStream(
            context, channel, MonotoneChunks.CANDIDATES, coversGraph ? slices.size() : groupCount);
    this.memory = new BufferGroup(context.bufferManager);
    this.frontier =
        new BitmapStream(
            context, memory, channelIndex, MonotoneChunks.FRONTIER, firstIndex, endIndex);
    long firstMarked = marksGraph ? 0 : firstIndex;
    this.targets =
        new BitmapStream(
            context,
            memory,
            channelIndex,
            MonotoneChunks.TARGETS,
            firstMarked,
            firstMarked + markedCount);
    boolean coversShard =
        (endIndex - firstIndex) * Long.BYTES
            <= context.getChannelShareBytes(MIN_MEMORY_PER_OWN_TABLE);
    this.table =
        coversGraph
            ? new CandidateTable(channel, memory, 0, (int) vertexCount, true)
            : new CandidateTable(
                channel,
                memory,
                firstIndex,
                coversShard ? Math.toIntExact(endIndex - firstIndex) : 0,
                false);
    this.inbox = new MonotoneInbox(context, channel, memory, table, range);
    try {
      long cacheBytes = Math.min(edgeCount, context.getChannelShareBytes(MIN_MEMORY_PER_CACHES));
      while (!coversGraph && caches.size() < threadCount) {
        caches.add(new SentCache(channel, memory, cacheBytes / threadCount));
      }
      if (canBroadcast) {
        frontier.allocateBitmaps();
      }
      if (canMarkTargets) {
        targets.allocateBitmaps();
      }
      if (canBroadcast && coversGraph) {
        inbox.clearFrontier();
      }
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
    memory.unpin();
  }

  @Override
  public List<ChunkStream> getStreams() {
    return Stream.concat(super.getStreams().stream(), Stream.of(candidates, frontier, targets))
        .toList();
  }

  /** Forgets what was sent, because the receivers have returned to a checkpoint. */
  @Override
  public void resetState() {
    super.resetState();
    isTableOutdated = true;
    hasUnconsumedEncoding = false;
  }

  @Override
  public void encodeOutboxes(
      Partition[] partitions, long denseChannels, @Nullable LogSegment segment) {
    super.encodeOutboxes(partitions, denseChannels, segment);
    int[] indexes =
        selectPartitions(partitions, outbox -> ((MonotoneOutbox) outbox).hasCommonValue());
    if (indexes.length == 0) {
      table.markDrained();
      return;
    }
    try (var _ = pinMemory()) {
      encodeSenders(partitions, indexes, channel.isDense(denseChannels), segment);
    }
  }

  private void encodeSenders(
      Partition[] partitions, int[] indexes, boolean isDense, @Nullable LogSegment segment) {
    // After an epoch change the same outboxes are sent again, which the table would suppress.
    if (hasUnconsumedEncoding) {
      clearRanks();
    }
    hasUnconsumedEncoding = true;
    table.markDrained();
    if (canBroadcast && isDense) {
      for (int index : indexes) {
        try (var _ = context.bufferManager.openWorkingSet()) {
          partitions[index].pinState();
          getSenders(partitions[index])
              .markSenders(
                  frontier.getBitmap(0), partitions[index].getTopology().getFirstVertexIndex());
        }
      }
      frontier.mergeBitmaps(getSenders(partitions[indexes[0]]).getCommonValue(), segment);
    } else if (shouldMarkTargets(partitions, indexes)) {
      expandGroups(partitions, indexes, segment, this::markTargets);
      targets.mergeBitmaps(getSenders(partitions[indexes[0]]).getCommonValue(), segment);
    } else {
      expandGroups(partitions, indexes, segment, this::pushCandidates);
      drainSlices(segment);
    }
  }

  @Override
  public void receiveChunks(List<Chunk> chunks) {
    List<Chunk> input =
        table.hasEntries()
            ? chunks
            : chunks.stream()
                .map(
                    chunk ->
                        chunk.type() == MonotoneChunks.CANDIDATES
                            ? chunk.withType(Chunk.Type.INDEX_MESSAGES)
                            : chunk)
                .toList();
    super.receiveChunks(input);
    hasUnconsumedEncoding = false;
    try (var _ = pinMemory()) {
      inbox.receiveChunks(type -> selectChunks(input, type));
    }
  }

  @Override
  protected @Nullable MonotoneInbox findNeighborValues(
      int partitionIndex, Partition partition, boolean isDense) {
    memory.pinInWorkingSet();
    return inbox.mayHaveCandidates(partition) ? inbox : null;
  }

  @Override
  public void markReceivers(BitSet partitionIndexes) {
    super.markReceivers(partitionIndexes);
    try (var _ = pinMemory()) {
      inbox.markReceivers(partitionIndexes);
    }
  }

  @Override
  public void close() {
    super.close();
    frontier.close();
    targets.close();
    inbox.close();
    table.close();
    caches.forEach(SentCache::close);
  }

  /** Pins the table and the bitmaps for any thread, and completes a {@link #resetState}. */
  private PinBatch pinMemory() {
    PinBatch pins = PinBatch.pinOne(memory);
    if (isTableOutdated) {
      isTableOutdated = false;
      clearRanks();
    }
    return pins;
  }

  private void clearRanks() {
    table.clearRanks();
    caches.forEach(SentCache::clearRanks);
  }

  private boolean shouldMarkTargets(Partition[] partitions, int[] indexes) {
    long value = getSenders(partitions[indexes[0]]).getCommonValue();
    long frontierSize = 0;
    for (int index : indexes) {
      MonotoneOutbox outbox = channel.getOutbox(partitions[index]);
      if (outbox.getFrontierSize() == 0 || outbox.getCommonValue() != value) {
        return false;
      }
      frontierSize += outbox.getFrontierSize();
    }
    return frontierSize >= minMarkedFrontierSize;
  }

  private void markTargets(int threadIndex, Partition partition, CandidateBatch batch) {
    SenderSet senders = getSenders(partition);
    TargetMarker marker =
        targets.createMarker(threadIndex, channel.toRank(senders.getCommonValue()), batch);
    MessageRun run = senders.listSenders(context.secondScratches[threadIndex]).getFirst();
    for (Adjacency edges : channel.getEdges(partition.getTopology())) {
      marker.markTargets(edges, run);
    }
  }

  private void pushCandidates(int threadIndex, Partition partition, CandidateBatch batch) {
    for (MessageRun senders :
        getSenders(partition).listSenders(context.secondScratches[threadIndex])) {
      channel.pushValues(threadIndex, partition.getTopology(), senders, batch);
    }
  }

  private SenderSet getSenders(Partition partition) {
    return channel.getOutbox(partition).getSenderSink();
  }

  private void expandGroups(
      Partition[] partitions, int[] indexes, @Nullable LogSegment segment, Expander expander) {
    context.executor.runShortLoop(
        Math.ceilDiv(indexes.length, groupLength),
        (threadIndex, group) -> {
          List<Partition> members = new ArrayList<>(groupLength);
          int end = Math.min(indexes.length, (group + 1) * groupLength);
          for (int position = group * groupLength; position < end; position++) {
            members.add(partitions[indexes[position]]);
          }
          try (var _ = context.bufferManager.openWorkingSet()) {
            encodeGroup(threadIndex, group, members, segment, expander);
          }
        });
  }

  private void drainSlices(@Nullable LogSegment segment) {
    context.executor.runShortLoop(
        slices.size(),
        (threadIndex, index) -> {
          try (var _ = context.bufferManager.openWorkingSet()) {
            drainSlice(threadIndex, index, segment);
          }
        });
  }

  private void encodeGroup(
      int threadIndex,
      int group,
      List<Partition> members,
      @Nullable LogSegment segment,
      Expander expander) {
    MessageList others = table.coversGraph() ? null : candidates.getOwnList(group);
    if (others != null) {
      others.getBuffers().pinInWorkingSet();
    }
    var overflow =
        others == null ? null : new CandidateBatch.Overflow(caches.get(threadIndex), others);
    CandidateBatch batch =
        new CandidateBatch(channel, table, overflow, context.scratches[threadIndex]);
    for (Partition partition : members) {
      try (var _ = context.bufferManager.openWorkingSet()) {
        partition.pinState();
        expander.expandSenders(threadIndex, partition, batch);
      }
    }
    batch.flushCandidates();

    if (others != null && others.getCount() > 0) {
      context.sorters[threadIndex].sortMessages(others, channel.getCombiner());
      candidates.addList(group, others, segment);
    }
  }

  private void drainSlice(int threadIndex, int index, @Nullable LogSegment segment) {
    Slice slice = slices.get(index);
    MessageRun run =
        table.drainMessages(slice.start(), slice.end(), context.scratches[threadIndex]);
    if (run.count() > 0) {
      MessageList list = candidates.getOwnList(index);
      list.addRun(run);
      candidates.addList(index, list, segment);
    }
  }

  private static Stream<Slice> splitRange(long start, long end) {
    return LongStream.iterate(start, index -> index < end, index -> index + SLICE_LENGTH)
        .mapToObj(index -> new Slice(index, Math.min(end, index + SLICE_LENGTH)));
  }
}
