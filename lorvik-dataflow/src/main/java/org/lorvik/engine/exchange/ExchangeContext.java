package org.lorvik.engine.exchange;

import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.graph.PartitionMemory;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.ShardAssignment;

/** What the shards of one job on one worker share for their exchange. */
public final class ExchangeContext implements AutoCloseable {
  public final StoredGraph graph;
  public final List<ShardChannel> channels;
  public final BufferManager bufferManager;
  public final ParallelExecutor executor;
  public final ScratchBuffer[] scratches;
  public final ScratchBuffer[] secondScratches;
  public final MessageSorter[] sorters;
  public final ResidualPolicy residualPolicy;
  private final long[] firstVertexIndexes;
  private final long[] firstVertexIds;
  private final boolean canSendEarly;

  /** Allocates scratch space for each thread of {@code executor}. */
  public ExchangeContext(
      StoredGraph graph,
      GraphRequirements requirements,
      List<ShardChannel> channels,
      BufferManager bufferManager,
      ParallelExecutor executor) {
    this.graph = graph;
    this.channels = channels;
    this.canSendEarly =
        channels.stream().anyMatch(ShardChannel::hasExportVector)
            && channels.stream().allMatch(ShardChannel::allowsEarlyDelivery);
    this.bufferManager = bufferManager;
    this.executor = executor;
    int threadCount = executor.getThreadCount();
    this.scratches = createScratches(threadCount);
    this.secondScratches = createScratches(threadCount);
    this.sorters =
        Stream.generate(() -> new MessageSorter(bufferManager))
            .limit(threadCount)
            .toArray(MessageSorter[]::new);
    this.residualPolicy =
        new ResidualPolicy(new PartitionMemory(graph, requirements), channels, bufferManager);
    this.firstVertexIndexes = graph.getFirstVertexIndexes();
    this.firstVertexIds = graph.getIdMap().getFirstIds();
  }

  /** Returns whether some channel has an export vector, and every channel allows early delivery. */
  public boolean canSendEarly() {
    return canSendEarly;
  }

  /** Returns one channel's part of {@code 1 / divisor} of the memory limit. */
  public long getChannelShareBytes(int divisor) {
    return bufferManager.getLimitBytes() / divisor / Math.max(1, channels.size());
  }

  /** Returns one thread's part of {@link #getChannelShareBytes}. */
  public long getThreadShareBytes(int divisor) {
    return getChannelShareBytes(divisor) / executor.getThreadCount();
  }

  /** Returns each partition's smallest key. A key belongs to the last bound at or below it. */
  public long[] getFirstKeys(KeySpace keySpace) {
    return keySpace == KeySpace.INDEX ? firstVertexIndexes : firstVertexIds;
  }

  /** Returns the messages of a sorted list whose keys belong to {@code target}. */
  public static MessageRun selectRun(MessageList list, long[] firstKeys, ShardAssignment target) {
    PartitionRange range = PartitionRange.of(target);
    return list.getRun(
        list.findFirstIndex(firstKeys[range.first()]),
        range.end() == firstKeys.length
            ? list.getCount()
            : list.findFirstIndex(firstKeys[range.end()]));
  }

  /** Lets the scratch space be evicted. No loop may be running. */
  public void releaseScratches() {
    Stream.concat(Stream.of(scratches), Stream.of(secondScratches))
        .forEach(ScratchBuffer::releasePin);
  }

  @Override
  public void close() {
    Stream.concat(Stream.of(scratches), Stream.of(secondScratches)).forEach(ScratchBuffer::close);
  }

  private static ScratchBuffer[] createScratches(int count) {
    return Stream.generate(ScratchBuffer::new).limit(count).toArray(ScratchBuffer[]::new);
  }
}
