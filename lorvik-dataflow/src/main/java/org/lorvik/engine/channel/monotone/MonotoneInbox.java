package org.lorvik.engine.channel.monotone;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.RangeBounds;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.ScratchBuffer;

/** One shard's incoming sendToNeighbors values on a monotone channel: candidates and bitmaps. */
final class MonotoneInbox implements ChannelInput.NeighborValues, AutoCloseable {
  private final ExchangeContext context;
  private final MonotoneChannel channel;
  private final CandidateTable table;
  private final PartitionRange range;
  private final ScratchBuffer frontierStorage = new ScratchBuffer();
  // Valid during a superstep.
  private List<Chunk> receivedTargets = List.of();
  private @Nullable FrontierBitmap receivedFrontier;

  /** The caller owns {@code table}, which also has the candidates that the shard sends itself. */
  MonotoneInbox(
      ExchangeContext context,
      MonotoneChannel channel,
      CandidateTable table,
      PartitionRange range) {
    this.context = context;
    this.channel = channel;
    this.table = table;
    this.range = range;
  }

  /** Allocates and touches the frontier bitmap, so that no superstep waits for its page faults. */
  void allocateFrontier() {
    FrontierBitmap.clearBitmap(context, frontierStorage);
  }

  /** Takes a superstep's input by chunk type. Its payloads must stay open during the superstep. */
  void receiveChunks(Function<Chunk.Type, List<Chunk>> chunks) {
    List<Chunk> candidateChunks = chunks.apply(MonotoneChunks.CANDIDATES);
    List<Chunk> frontierChunks = chunks.apply(MonotoneChunks.FRONTIER);
    receivedTargets = chunks.apply(MonotoneChunks.TARGETS);
    frontierChunks.forEach(BitmapStream::checkChunk);
    receivedTargets.forEach(BitmapStream::checkChunk);
    receivedFrontier =
        frontierChunks.isEmpty()
            ? null
            : new FrontierBitmap(context, channel, frontierChunks, frontierStorage);
    context.executor.runShortLoop(
        candidateChunks.size(),
        (threadIndex, index) -> {
          CandidateBatch batch =
              new CandidateBatch(
                  channel, table, /* otherMessages= */ null, context.scratches[threadIndex]);
          Chunk chunk = candidateChunks.get(index);
          batch.addMessages(
              MessageList.decodeRun(
                  chunk.data(), chunk.dataBytes(), context.secondScratches[threadIndex]));
          batch.flushCandidates();
        });
  }

  /** Returns false only if {@link #offerCandidates} would offer nothing. */
  boolean mayHaveCandidates(Partition partition) {
    return hasBitmaps() || table.hasImprovement(partition);
  }

  void markReceivers(BitSet partitionIndexes) {
    int count = range.end() - range.first();
    if (hasBitmaps()) {
      partitionIndexes.set(0, count);
      return;
    }
    long[] firstIndexes = context.getFirstKeys(KeySpace.INDEX);
    long end = firstIndexes[range.end()];
    for (long index = firstIndexes[range.first()]; index < end; ) {
      index = Math.max(index, table.findChange(index, end));
      if (index < end) {
        int partition = RangeBounds.findRange(firstIndexes, range.first(), count, index);
        partitionIndexes.set(partition - range.first());
        index = firstIndexes[partition + 1];
      }
    }
  }

  /** Offers {@code partition}'s candidates to {@code reader}. Called at most once per superstep. */
  void offerCandidates(Partition partition, MonotoneReader reader, ScratchBuffer scratch) {
    FrontierBitmap bitmap = receivedFrontier;
    if (bitmap != null) {
      CompilationBarrier.runSeparately(() -> bitmap.pullMessages(partition, reader, scratch));
    }
    if (!receivedTargets.isEmpty()) {
      CompilationBarrier.runSeparately(
          () ->
              BitmapStream.offerChunks(
                  receivedTargets, partition.getTopology(), channel, reader, scratch));
    }
    long start = partition.getTopology().getFirstVertexIndex();
    reader.offerMessages(
        table.drainMessages(start, start + partition.getTopology().getVertexCount(), scratch));
  }

  @Override
  public void close() {
    frontierStorage.close();
  }

  private boolean hasBitmaps() {
    return receivedFrontier != null || !receivedTargets.isEmpty();
  }
}
