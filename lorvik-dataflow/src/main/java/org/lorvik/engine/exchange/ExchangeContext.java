package org.lorvik.engine.exchange;

import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.ScratchBuffer;

/** What the shards of one job on one worker share for their exchange. */
public final class ExchangeContext implements AutoCloseable {
  final StoredGraph graph;
  final List<BoundChannel> channels;
  final BufferPool pool;
  final ParallelExecutor executor;
  final ScratchBuffer[] scratches;
  final ScratchBuffer[] secondScratches;
  final MessageSorter[] sorters;
  private final long[] firstVertexIndexes;
  private final long[] firstVertexIds;

  /** Allocates scratch space for each thread of {@code executor}. */
  public ExchangeContext(
      StoredGraph graph, List<BoundChannel> channels, BufferPool pool, ParallelExecutor executor) {
    this.graph = graph;
    this.channels = channels;
    this.pool = pool;
    this.executor = executor;
    int threadCount = executor.getThreadCount();
    this.scratches = createScratches(threadCount);
    this.secondScratches = createScratches(threadCount);
    this.sorters =
        Stream.generate(() -> new MessageSorter(pool))
            .limit(threadCount)
            .toArray(MessageSorter[]::new);
    this.firstVertexIndexes = graph.getFirstVertexIndexes();
    this.firstVertexIds = graph.getIdMap().getFirstIds();
  }

  /** Returns whether some channel sends to neighbors, and every such channel is always dense. */
  public boolean canSendEarly() {
    boolean hasExportVector = false;
    for (BoundChannel channel : channels) {
      if (channel.layoutKey() == null
          ? channel.monotone() != null
          : !channel.spec().alwaysDense()) {
        return false;
      }
      hasExportVector |= channel.layoutKey() != null;
    }
    return hasExportVector;
  }

  /** Returns each partition's smallest key. A key belongs to the last bound at or below it. */
  long[] getFirstKeys(KeySpace keySpace) {
    return keySpace == KeySpace.INDEX ? firstVertexIndexes : firstVertexIds;
  }

  /** Returns the partition of {@code key} among the {@code count} from {@code firstPartition}. */
  static int findPartition(long[] firstKeys, int firstPartition, int count, long key) {
    int low = firstPartition;
    for (int length = count; length > 1; ) {
      int half = length >>> 1;
      low += firstKeys[low + half] <= key ? half : 0;
      length -= half;
    }
    return low;
  }

  @Override
  public void close() {
    Stream.concat(Stream.of(scratches), Stream.of(secondScratches)).forEach(ScratchBuffer::close);
  }

  private static ScratchBuffer[] createScratches(int count) {
    return Stream.generate(ScratchBuffer::new).limit(count).toArray(ScratchBuffer[]::new);
  }
}
