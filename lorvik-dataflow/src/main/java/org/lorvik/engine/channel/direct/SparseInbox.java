package org.lorvik.engine.channel.direct;

import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.compute.message.InputRun;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.RangeBounds;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.PinBatch;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's incoming point-to-point messages on one channel and key space, by partition. They are
 * distributed in batches that fit in memory, each of which gives a partition one run.
 */
final class SparseInbox {
  // Consecutive partitions share a buffer up to this size, since small buffers cannot be evicted.
  private static final long MAX_SHARED_BYTES = 32 << 10;
  private static final long MESSAGE_BYTES = 2 * Long.BYTES;

  private final ExchangeContext context;
  private final KeySpace keySpace;
  // With a combiner, the count would depend on the bounds of the senders' lists.
  private final boolean hasCountLimit;
  private final long[] firstKeys;
  private final int firstPartition;
  private final int partitionCount;
  // Each run has the keys, and then the values.
  private final List<List<NativeBuffer>> runsByPartition;
  private boolean hasMessages;

  SparseInbox(
      ExchangeContext context, KeySpace keySpace, ShardAssignment shard, boolean hasCountLimit) {
    this.hasCountLimit = hasCountLimit;
    this.context = context;
    this.keySpace = keySpace;
    this.firstKeys = context.getFirstKeys(keySpace);
    this.firstPartition = shard.getFirstPartition();
    this.partitionCount = shard.getPartitionCount();
    this.runsByPartition =
        Stream.<List<NativeBuffer>>generate(ArrayList::new).limit(partitionCount).toList();
  }

  void receiveChunks(List<Chunk> chunks) {
    hasMessages = !chunks.isEmpty();
    PinBatch.splitItems(context.bufferManager, chunks, chunk -> chunk.count() * MESSAGE_BYTES)
        .forEach(this::distributeBatch);
  }

  void markReceivers(BitSet partitionIndexes) {
    for (int index = 0; hasMessages && index < partitionCount; index++) {
      if (!runsByPartition.get(index).isEmpty()) {
        partitionIndexes.set(index);
      }
    }
  }

  /** Adds a partition's messages, keyed by dense index, to {@code runs}. Called once. */
  void addRuns(int partitionIndex, PartitionTopology topology, List<InputRun> runs) {
    for (NativeBuffer buffer : runsByPartition.get(partitionIndex)) {
      InputRun run = new InputRun(createRun(buffer), buffer);
      if (keySpace == KeySpace.ID) {
        run.readMessages(messages -> replaceIds(messages, topology));
      }
      runs.add(run);
    }
  }

  void clearPartition(int partitionIndex) {
    runsByPartition.get(partitionIndex).forEach(NativeBuffer::close);
    runsByPartition.get(partitionIndex).clear();
  }

  private static void replaceIds(MessageRun run, PartitionTopology topology) {
    // Messages to one vertex are often consecutive.
    for (int index = 0; index < run.count(); ) {
      long id = getLong(run.keys(), index);
      long vertexIndex = topology.findVertexIndex(id);
      for (; index < run.count() && getLong(run.keys(), index) == id; index++) {
        NativeMemory.setLong(run.keys(), index, vertexIndex);
      }
    }
  }

  private static MessageRun createRun(NativeBuffer buffer) {
    long keys = buffer.getAddress();
    return new MessageRun(
        keys, keys + buffer.getSize() / 2, (int) (buffer.getSize() / MESSAGE_BYTES));
  }

  /** Distributes the messages with a parallel counting sort, which keeps the chunks' order. */
  private void distributeBatch(List<Chunk> chunks) {
    int groupCount = Math.min(chunks.size(), context.executor.getThreadCount());
    int[][] positions = new int[groupCount][partitionCount];
    List<NativeBuffer> newRuns = new ArrayList<>();
    try (var _ = PinBatch.pinAll(chunks, Chunk::payload)) {
      scanChunks(chunks, positions, null);
      long[] counts = new long[partitionCount];
      for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
        for (int[] groupPositions : positions) {
          int count = groupPositions[partitionIndex];
          groupPositions[partitionIndex] = (int) counts[partitionIndex];
          counts[partitionIndex] += count;
        }
      }
      scanChunks(chunks, positions, allocateRuns(counts, newRuns));
      chunks.forEach(Chunk::closePayload);
    } finally {
      newRuns.forEach(NativeBuffer::unpin);
    }
  }

  /** Adds a pinned run to {@code newRuns} and to each partition whose count is positive. */
  private MessageRun[] allocateRuns(long[] counts, List<NativeBuffer> newRuns) {
    MessageRun[] targets = new MessageRun[partitionCount];
    for (int start = 0, end = 1; start < partitionCount; start = end++) {
      long size = counts[start] * MESSAGE_BYTES;
      for (;
          end < partitionCount && size + counts[end] * MESSAGE_BYTES <= MAX_SHARED_BYTES;
          end++) {
        size += counts[end] * MESSAGE_BYTES;
      }
      try (NativeBuffer buffer = context.bufferManager.acquireBuffer(size)) {
        long offset = 0;
        for (int index = start; index < end; index++) {
          if (counts[index] > 0) {
            NativeBuffer run = buffer.createSlice(offset, counts[index] * MESSAGE_BYTES);
            offset += run.getSize();
            newRuns.add(run);
            appendRun(index, run);
            targets[index] = createRun(run);
          }
        }
      }
    }
    return targets;
  }

  private void appendRun(int partitionIndex, NativeBuffer run) {
    List<NativeBuffer> runs = runsByPartition.get(partitionIndex);
    runs.add(run);
    if (hasCountLimit) {
      long size = 0;
      for (NativeBuffer each : runs) {
        size += each.getSize();
      }
      MessageList.checkCount(size / MESSAGE_BYTES);
    }
  }

  /** Counts the messages, and copies them if there are {@code targets}. */
  private void scanChunks(List<Chunk> chunks, int[][] positions, MessageRun @Nullable [] targets) {
    context.executor.runLoop(
        positions.length,
        (threadIndex, group) -> {
          int start = (int) ((long) chunks.size() * group / positions.length);
          int end = (int) ((long) chunks.size() * (group + 1) / positions.length);
          for (Chunk chunk : chunks.subList(start, end)) {
            ScratchBuffer scratch = context.scratches[threadIndex];
            MessageRun run =
                targets != null
                    ? MessageList.decodeRun(chunk.data(), chunk.dataBytes(), scratch)
                    : MessageList.decodeKeys(chunk.data(), chunk.dataBytes(), scratch);
            CompilationBarrier.runSeparately(() -> scanRun(run, positions[group], targets));
          }
        });
  }

  private void scanRun(MessageRun run, int[] positions, MessageRun @Nullable [] targets) {
    int partitionIndex = 0;
    // An id is looked up later, but an index becomes an offset in the partition's columns.
    boolean checksKeys = keySpace == KeySpace.INDEX && targets == null;
    long firstKey = firstKeys[firstPartition];
    long keyCount = checksKeys ? firstKeys[firstPartition + partitionCount] - firstKey : 0;
    for (int index = 0; index < run.count(); index++) {
      long key = getLong(run.keys(), index);
      if (checksKeys) {
        Objects.checkIndex(key - firstKey, keyCount);
      }
      partitionIndex = findPartitionIndex(key, partitionIndex);
      int position = positions[partitionIndex]++;
      if (targets != null) {
        MessageRun target = targets[partitionIndex];
        NativeMemory.setLong(target.keys(), position, key);
        NativeMemory.setLong(target.values(), position, getLong(run.values(), index));
      }
    }
  }

  /** Finds a key's partition. Keys arrive in sorted runs, so it is often the previous key's. */
  private int findPartitionIndex(long key, int previousIndex) {
    int partition = firstPartition + previousIndex;
    if (key >= firstKeys[partition]
        && (previousIndex == partitionCount - 1 || key < firstKeys[partition + 1])) {
      return previousIndex;
    }
    return RangeBounds.findRange(firstKeys, firstPartition, partitionCount, key) - firstPartition;
  }
}
