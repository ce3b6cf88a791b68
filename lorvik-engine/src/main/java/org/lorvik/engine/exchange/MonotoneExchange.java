package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.CandidateBatch;
import org.lorvik.engine.compute.CandidateTable;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.MessageList;
import org.lorvik.engine.compute.MessageRun;
import org.lorvik.engine.compute.MonotoneChannel;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeAllocator;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's sendToNeighbors calls on a monotone channel. A partition either pushes its values
 * along its edges into the shard's {@link CandidateTable}, or joins the {@link FrontierBitmap}.
 * Each way delivers the same improving messages, so the choice may depend on the placement.
 */
final class MonotoneExchange implements AutoCloseable {
  // A table or a bitmap of the whole graph pays only in a shard with enough edges for its size.
  private static final int MAX_TABLE_VERTICES_PER_EDGE = 2;
  private static final int MAX_BITMAP_VERTICES_PER_EDGE = 8;
  // Placement does not count the table's remote part, so it must fit in the unplanned memory.
  private static final int MIN_MEMORY_PER_TABLE = 12;
  private static final int SLICE_LENGTH = 1 << 17;

  private final ExchangeContext context;
  private final int channelIndex;
  private final MonotoneChannel channel;
  private final long firstIndex;
  private final long endIndex;
  private final boolean canBroadcast;
  private final CandidateTable table;
  // A list per slice of a table that covers the graph, and otherwise per source partition.
  private final MessageStream candidates;
  private final MessageStream frontier;
  private @Nullable FrontierBitmap receivedFrontier;
  private boolean hasUnconsumedEncoding;

  MonotoneExchange(ExchangeContext context, BoundChannel boundChannel, ShardAssignment shard) {
    this.context = context;
    this.channelIndex = boundChannel.index();
    this.channel = Objects.requireNonNull(boundChannel.monotone());
    int endPartition = shard.getFirstPartition() + shard.getPartitionCount();
    this.firstIndex = context.getFirstKeys(KeySpace.INDEX)[shard.getFirstPartition()];
    this.endIndex = context.getFirstKeys(KeySpace.INDEX)[endPartition];
    SectionTable edges = context.graph.getAdjacencyTable(EdgeDirection.OUT);
    long edgeCount =
        IntStream.range(shard.getFirstPartition(), endPartition)
            .mapToLong(partition -> edges.getElementCount(SectionKind.TARGETS, partition))
            .sum();
    long vertexCount = context.graph.getVertexCount();
    boolean coversGraph =
        vertexCount
                <= Math.min(Integer.MAX_VALUE - Long.SIZE, MAX_TABLE_VERTICES_PER_EDGE * edgeCount)
            && vertexCount * Long.BYTES <= NativeAllocator.getLimitBytes() / MIN_MEMORY_PER_TABLE;
    this.canBroadcast = vertexCount <= MAX_BITMAP_VERTICES_PER_EDGE * edgeCount;
    this.candidates =
        new MessageStream(
            context,
            channelIndex,
            Part.Type.CANDIDATES,
            coversGraph ? getSliceCount() : shard.getPartitionCount());
    this.frontier =
        new MessageStream(context, channelIndex, Part.Type.FRONTIER, shard.getPartitionCount());
    this.table =
        coversGraph
            ? new CandidateTable(channel, 0, (int) vertexCount, true)
            : new CandidateTable(
                channel, firstIndex, Math.toIntExact(endIndex - firstIndex), false);
  }

  List<MessageStream> getStreams() {
    return List.of(candidates, frontier);
  }

  /** Forgets what was sent, because the receivers have returned to a checkpoint. */
  void clearHistory() {
    table.clearRanks();
    hasUnconsumedEncoding = false;
  }

  /**
   * Encodes the senders of the partitions with {@code indexes}, and logs them if given a segment.
   */
  void encodeOutboxes(
      Partition[] partitions, int[] indexes, long denseChannels, @Nullable LogSegment segment) {
    if (indexes.length == 0) {
      return;
    }
    // After an epoch change the same outboxes are sent again, which the table would suppress.
    if (hasUnconsumedEncoding) {
      table.clearRanks();
    }
    hasUnconsumedEncoding = true;
    boolean isBroadcast = canBroadcast && (denseChannels >>> channelIndex & 1) != 0;
    context.executor.runLoop(
        indexes.length,
        (threadIndex, position) ->
            encodePartition(
                threadIndex,
                indexes[position],
                partitions[indexes[position]],
                isBroadcast,
                segment));
    if (table.coversGraph()) {
      context.executor.runLoop(getSliceCount(), (_, slice) -> drainSlice(slice, segment));
    }
  }

  /** Starts a superstep, given the FRONTIER parts of its input. */
  void receiveFrontier(List<Part> parts) {
    hasUnconsumedEncoding = false;
    closeFrontier();
    receivedFrontier = parts.isEmpty() ? null : new FrontierBitmap(context, channel, parts);
  }

  /**
   * Collects the messages that improve {@code partition}, from this shard and from {@code runs}.
   */
  void collectMessages(Partition partition, List<MessageRun> runs, MessageList messages) {
    long start = partition.getTopology().getFirstVertexIndex();
    table.drainMessages(start, start + partition.getTopology().getVertexCount(), messages);
    FrontierBitmap bitmap = receivedFrontier;
    if (bitmap != null) {
      CompilationBarrier.runSeparately(() -> bitmap.pullMessages(partition, messages));
    }
    runs.forEach(messages::addRun);
    if (messages.getCount() > 0) {
      CompilationBarrier.runSeparately(() -> retainImprovements(partition, messages));
    }
  }

  @Override
  public void close() {
    closeFrontier();
    table.close();
  }

  private void encodePartition(
      int threadIndex,
      int partitionIndex,
      Partition partition,
      boolean isBroadcast,
      @Nullable LogSegment segment) {
    Outbox outbox = partition.getOutbox(channelIndex);
    PartitionTopology topology = partition.getTopology();
    if (isBroadcast && outbox.getFrontierSize() > 0) {
      MessageList entries = frontier.getOwnList(partitionIndex);
      FrontierBitmap.encodeSenders(topology, outbox.getSenders(), entries);
      frontier.addList(partitionIndex, entries, segment);
      return;
    }
    // This list stays empty if the table covers the graph.
    int listIndex = table.coversGraph() ? 0 : partitionIndex;
    MessageList others = candidates.getOwnList(listIndex);
    channel.pushValues(
        topology,
        outbox.getSenders(),
        new CandidateBatch(channel, table, others, context.scratches[threadIndex]));
    if (others.getCount() > 0) {
      context.sorters[threadIndex].sortMessages(
          others, (left, right) -> channel.toRank(left) <= channel.toRank(right) ? left : right);
      candidates.addList(listIndex, others, segment);
    }
  }

  /** Sends the improved candidates of a slice's vertices, other than this shard's. */
  private void drainSlice(int slice, @Nullable LogSegment segment) {
    long start = (long) slice * SLICE_LENGTH;
    long end = Math.min(start + SLICE_LENGTH, context.graph.getVertexCount());
    MessageList list = candidates.getOwnList(slice);
    if (start < firstIndex) {
      table.drainMessages(start, Math.min(end, firstIndex), list);
    }
    if (end > endIndex) {
      table.drainMessages(Math.max(start, endIndex), end, list);
    }
    candidates.addList(slice, list, segment);
  }

  private void retainImprovements(Partition partition, MessageList messages) {
    long bounds = channel.getBoundsAddress(partition);
    long start = partition.getTopology().getFirstVertexIndex();
    int count = 0;
    for (int index = 0; index < messages.getCount(); index++) {
      long key = messages.getKey(index);
      int vertex = (int) (key - start);
      long rank = channel.toRank(messages.getValue(index));
      messages.setMessage(count, key, channel.toBits(rank));
      count += rank < channel.toRank(getLong(bounds, vertex)) ? 1 : 0;
    }
    messages.setCount(count);
  }

  private int getSliceCount() {
    return (int) (context.graph.getVertexCount() / SLICE_LENGTH) + 1;
  }

  private void closeFrontier() {
    if (receivedFrontier != null) {
      receivedFrontier.close();
      receivedFrontier = null;
    }
  }
}
