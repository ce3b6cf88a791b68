package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.MonotoneChannel;
import org.lorvik.engine.compute.MonotoneReader;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * A bitmap of vertices that one shard sends with one value on a monotone channel: its senders as
 * FRONTIER parts for every shard, or the vertices that they reach as TARGETS parts for their
 * owners. Each thread marks them in a bitmap of its own, which needs no atomic operation.
 *
 * <p>The log chunk has the value and then the whole bitmap. A part has the value and a range of
 * words.
 */
final class BitmapStream implements PartStream {
  private final ExchangeContext context;
  private final int channel;
  private final Part.Type type;
  private final int baseWord;
  private final int bitmapWordCount;
  private final @Nullable NativeBuffer[] threadBitmaps;
  private @Nullable NativeBuffer union;

  /** Creates a stream for the vertices in {@code [startIndex, endIndex)}. */
  BitmapStream(
      ExchangeContext context, int channel, Part.Type type, long startIndex, long endIndex) {
    this.context = context;
    this.channel = channel;
    this.type = type;
    this.baseWord = Math.toIntExact(startIndex / Long.SIZE);
    this.bitmapWordCount = Math.toIntExact(Math.ceilDiv(endIndex, Long.SIZE)) - baseWord;
    this.threadBitmaps = new NativeBuffer[context.executor.getThreadCount()];
  }

  /** Offers one partition's share of {@code parts}, merging consecutive ones with equal values. */
  static void offerParts(
      List<Part> parts,
      PartitionTopology topology,
      MonotoneChannel channel,
      MonotoneReader reader,
      ScratchBuffer scratch) {
    long firstIndex = topology.getFirstVertexIndex();
    int firstWord = (int) (firstIndex >>> 6);
    int wordCount = topology.getVertexCount() / Long.SIZE + 2;
    long words = scratch.reserveLongs(wordCount);
    for (int index = 0; index < parts.size(); ) {
      NativeMemory.fillLongs(words, wordCount, 0);
      long value = getLong(parts.get(index).data(), 0);
      for (; index < parts.size() && getLong(parts.get(index).data(), 0) == value; index++) {
        mergePart(parts.get(index), words, firstWord, wordCount);
      }
      reader.offerBitmap(words, (int) firstIndex & (Long.SIZE - 1), channel.toRank(value));
    }
  }

  /**
   * Adds the bits of {@code part} to {@code words}, which has {@code wordCount} from {@code
   * firstWord}.
   */
  static void mergePart(Part part, long words, int firstWord, int wordCount) {
    int start = Math.max(firstWord, part.offset());
    mergeWords(
        part.data() + (1L + start - part.offset()) * Long.BYTES,
        words + (long) (start - firstWord) * Long.BYTES,
        Math.min(firstWord + wordCount, part.offset() + part.count()) - start);
  }

  /**
   * Returns the address that vertex 0 has in a thread's bitmap, which is empty at a delivery's
   * first call.
   */
  long getBitmap(int threadIndex) {
    NativeBuffer bitmap = threadBitmaps[threadIndex];
    if (bitmap == null) {
      bitmap = acquireBitmap();
      threadBitmaps[threadIndex] = bitmap;
      NativeMemory.fillLongs(bitmap.getAddress(), 1 + bitmapWordCount, 0);
    }
    return bitmap.getAddress() + (1L - baseWord) * Long.BYTES;
  }

  /** Merges the threads' bitmaps for sending, and logs the result if given a segment. */
  void mergeBitmaps(long value, @Nullable LogSegment segment) {
    for (NativeBuffer bitmap : threadBitmaps) {
      if (bitmap != null && union == null) {
        union = bitmap;
      } else if (bitmap != null && union != null) {
        mergeWords(bitmap.getAddress(), union.getAddress(), 1 + bitmapWordCount);
      }
    }
    NativeBuffer result = Objects.requireNonNull(union);
    setLong(result.getAddress(), 0, value);
    if (segment != null) {
      segment.addChunk(getChunkKey(), result.createSlice(0, result.getSize()));
    }
  }

  @Override
  public void replayLists(LogSegment segment) {
    // The loop converts a failed read as every other replay does.
    context.executor.runLoop(
        segment.hasChunk(getChunkKey()) ? 1 : 0,
        (threadIndex, _) -> {
          long chunk = segment.readChunk(getChunkKey(), context.scratches[threadIndex]);
          NativeBuffer bitmap = acquireBitmap();
          threadBitmaps[threadIndex] = bitmap;
          union = bitmap;
          NativeMemory.copyBytes(chunk, bitmap.getAddress(), bitmap.getSize());
        });
  }

  @Override
  public void planParts(ShardAssignment target, List<Part.Builder> parts) {
    if (union == null) {
      return;
    }
    long source = union.getAddress();
    long[] firstIndexes = context.getFirstKeys(KeySpace.INDEX);
    long endIndex = firstIndexes[target.getFirstPartition() + target.getPartitionCount()];
    boolean isBroadcast = type == Part.Type.FRONTIER;
    int startWord =
        isBroadcast ? baseWord : (int) (firstIndexes[target.getFirstPartition()] / Long.SIZE);
    int endWord =
        isBroadcast ? baseWord + bitmapWordCount : (int) Math.ceilDiv(endIndex, Long.SIZE);
    for (int word = startWord; word < endWord; word += Part.MAX_VALUE_COUNT) {
      int firstWord = word;
      parts.add(
          () ->
              buildPayload(source, firstWord, Math.min(Part.MAX_VALUE_COUNT, endWord - firstWord)));
    }
  }

  @Override
  public void clearMessages() {
    union = null;
    for (NativeBuffer bitmap : threadBitmaps) {
      if (bitmap != null) {
        bitmap.close();
      }
    }
    Arrays.fill(threadBitmaps, null);
  }

  private NativeBuffer buildPayload(long source, int firstWord, int count) {
    NativeBuffer payload =
        Part.createPayload(
            context.pool, type, channel, firstWord, count, (1L + count) * Long.BYTES);
    long data = payload.getAddress() + Part.HEADER_BYTES;
    setLong(data, 0, getLong(source, 0));
    NativeMemory.copyBytes(
        source + (1L + firstWord - baseWord) * Long.BYTES,
        data + Long.BYTES,
        (long) count * Long.BYTES);
    return payload;
  }

  private NativeBuffer acquireBitmap() {
    return context.pool.acquireBuffer((1L + bitmapWordCount) * Long.BYTES);
  }

  private long getChunkKey() {
    return type.getChunkKey(0, channel);
  }

  private static void mergeWords(long source, long target, int count) {
    for (int word = 0; word < count; word++) {
      setLong(target, word, getLong(target, word) | getLong(source, word));
    }
  }
}
