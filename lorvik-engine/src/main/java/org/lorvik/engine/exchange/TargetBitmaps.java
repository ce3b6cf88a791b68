package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.MessageList;
import org.lorvik.engine.compute.MessageRun;
import org.lorvik.engine.compute.MonotoneChannel;
import org.lorvik.engine.compute.MonotoneReader;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * The vertices that one shard's senders reach in a superstep in which all sent the same value. Each
 * thread marks them in a bitmap of its own, which fits in the cache and needs no atomic operation.
 *
 * <p>A list has two messages for each non-zero word of each target partition's bitmap, both keyed
 * by the word's first vertex: the bits, and then the value.
 */
final class TargetBitmaps implements AutoCloseable {
  private static final int PARTITIONS_PER_LIST = 64;

  private final ExchangeContext context;
  private final int wordCount;
  private final @Nullable NativeBuffer[] bitmaps;

  TargetBitmaps(ExchangeContext context) {
    this.context = context;
    // A partition's last word may start in the graph's last word.
    this.wordCount = Math.toIntExact(context.graph.getVertexCount() / Long.SIZE + 2);
    this.bitmaps = new NativeBuffer[context.executor.getThreadCount()];
  }

  static int getListCount(ExchangeContext context) {
    return Math.ceilDiv(context.graph.getPartitionCount(), PARTITIONS_PER_LIST);
  }

  /**
   * Offers one partition's received messages. Consecutive ones with equal values are merged first.
   */
  static void offerMessages(
      MessageRun run,
      PartitionTopology topology,
      MonotoneChannel channel,
      MonotoneReader reader,
      ScratchBuffer scratch) {
    int wordCount = Math.ceilDiv(topology.getVertexCount(), Long.SIZE);
    long words = scratch.reserveLongs(wordCount);
    for (int index = 0; index < run.count(); ) {
      NativeMemory.fillLongs(words, wordCount, 0);
      long value = getLong(run.values(), index + 1);
      for (; index < run.count() && getLong(run.values(), index + 1) == value; index += 2) {
        int word = (int) (getLong(run.keys(), index) - topology.getFirstVertexIndex()) >>> 6;
        setLong(words, word, getLong(words, word) | getLong(run.values(), index));
      }
      for (int word = 0; word < wordCount; word++) {
        reader.offerWord(word, getLong(words, word), channel.toRank(value));
      }
    }
  }

  /** Returns the address of a thread's bitmap, which is empty at the first call. */
  long getBitmap(int threadIndex) {
    NativeBuffer bitmap = bitmaps[threadIndex];
    if (bitmap == null) {
      bitmap = context.pool.acquireBuffer((long) wordCount * Long.BYTES);
      bitmaps[threadIndex] = bitmap;
      NativeMemory.fillLongs(bitmap.getAddress(), wordCount, 0);
    }
    return bitmap.getAddress();
  }

  /** Adds the union of the bitmaps to {@code stream}. */
  void addLists(long value, MessageStream stream, @Nullable LogSegment segment) {
    long[] addresses =
        Arrays.stream(bitmaps)
            .filter(Objects::nonNull)
            .mapToLong(NativeBuffer::getAddress)
            .toArray();
    long[] firstIndexes = context.getFirstKeys(KeySpace.INDEX);
    context.executor.runLoop(
        getListCount(context),
        (_, listIndex) -> {
          MessageList list = stream.getOwnList(listIndex);
          int end = Math.min(firstIndexes.length - 1, (listIndex + 1) * PARTITIONS_PER_LIST);
          for (int partition = listIndex * PARTITIONS_PER_LIST; partition < end; partition++) {
            addWords(addresses, firstIndexes[partition], firstIndexes[partition + 1], value, list);
          }
          stream.addList(listIndex, list, segment);
        });
  }

  @Override
  public void close() {
    Arrays.stream(bitmaps).filter(Objects::nonNull).forEach(NativeBuffer::close);
  }

  private static void addWords(
      long[] addresses, long startIndex, long endIndex, long value, MessageList list) {
    for (long index = startIndex; index < endIndex; index += Long.SIZE) {
      int word = (int) (index >>> 6);
      long low = 0;
      long high = 0;
      for (long bitmap : addresses) {
        low |= getLong(bitmap, word);
        high |= getLong(bitmap, word + 1);
      }
      // Shift distances are modulo 64.
      long bits =
          (low >>> index | high << 1 << ~index) & -1L >>> -Math.min(Long.SIZE, endIndex - index);
      if (bits != 0) {
        list.addMessage(index, bits);
        list.addMessage(index, value);
      }
    }
  }
}
