package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.MessageList;
import org.lorvik.engine.compute.MessageRun;
import org.lorvik.engine.compute.MonotoneChannel;
import org.lorvik.engine.compute.MonotoneReader;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.compute.SenderSet;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.RowSearch;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * The vertices of the whole graph that sent on a monotone channel in one superstep. A receiver that
 * could still improve searches its reverse edges for one of them, and stops at the first.
 *
 * <p>Only a partition whose senders all sent one value takes part. Its list has that value under
 * the complement of its number, and then each non-zero word of the bitmap under the word's index.
 */
final class FrontierBitmap implements AutoCloseable {
  private final MonotoneChannel channel;
  private final long[] firstIndexes;
  private final long[] partitionRanks;
  private final NativeBuffer words;
  private long bestRank = Long.MAX_VALUE;
  private long worstRank = Long.MIN_VALUE;

  /** Merges the received lists. */
  FrontierBitmap(ExchangeContext context, MonotoneChannel channel, List<Part> parts) {
    this.channel = channel;
    this.firstIndexes = context.getFirstKeys(KeySpace.INDEX);
    this.partitionRanks = new long[context.graph.getPartitionCount()];
    int wordCount = Math.toIntExact(Math.ceilDiv(context.graph.getVertexCount(), Long.SIZE));
    this.words = context.pool.acquireBuffer((long) wordCount * Long.BYTES);
    NativeMemory.fillLongs(words.getAddress(), wordCount, 0);
    try {
      for (Part part : parts) {
        mergeEntries(MessageList.decodeRun(part.data(), context.scratches[0]));
      }
    } catch (RuntimeException exception) {
      words.close();
      throw exception;
    }
  }

  /** Adds the list of a partition whose {@code senders} have one value to {@code entries}. */
  static void encodeSenders(PartitionTopology topology, SenderSet senders, MessageList entries) {
    entries.addMessage(~topology.getPartition(), senders.getCommonValue());
    long firstIndex = topology.getFirstVertexIndex();
    int shift = (int) firstIndex & (Long.SIZE - 1);
    long carry = 0;
    for (int word = 0; word <= senders.getWordCount(); word++) {
      long localBits = word < senders.getWordCount() ? senders.getWord(word) : 0;
      long bits = localBits << shift | carry;
      carry = localBits >>> 1 >>> (Long.SIZE - 1 - shift);
      if (bits != 0) {
        entries.addMessage((firstIndex >>> 6) + word, bits);
      }
    }
  }

  /** Offers the best message for each vertex of {@code partition} that it may improve. */
  void pullMessages(Partition partition, MonotoneReader reader, ScratchBuffer scratch) {
    PartitionTopology topology = partition.getTopology();
    List<Adjacency> edgeLists = channel.getReverseEdges(topology);
    int wordCount = Math.ceilDiv(topology.getVertexCount(), Long.SIZE);
    long candidates = scratch.reserveLongs(2L * wordCount + 2 * Long.SIZE);
    long found = candidates + (long) wordCount * Long.BYTES;
    reader.findImprovable(bestRank, candidates);
    NativeMemory.fillLongs(found, wordCount, 0);
    for (Adjacency edges : edgeLists) {
      RowSearch search = edges.getRowSearch();
      CompilationBarrier.runSeparately(
          () ->
              search.findRows(
                  candidates,
                  found,
                  wordCount,
                  words.getAddress(),
                  found + (long) wordCount * Long.BYTES));
    }
    if (bestRank == worstRank) {
      reader.acceptBitmap(found, bestRank);
    } else {
      for (int word = 0; word < wordCount; word++) {
        for (long bits = getLong(found, word); bits != 0; bits &= bits - 1) {
          int vertex = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          edgeLists.forEach(edges -> reader.offerRank(vertex, searchMixedRow(edges, vertex)));
        }
      }
    }
  }

  @Override
  public void close() {
    words.close();
  }

  private long searchMixedRow(Adjacency edges, int vertex) {
    long rank = Long.MAX_VALUE;
    int end = edges.getFirstEdge(vertex + 1);
    for (int edge = edges.findMarkedEdge(edges.getFirstEdge(vertex), end, words.getAddress());
        edge != end && rank != bestRank;
        edge = edges.findMarkedEdge(edge + 1, end, words.getAddress())) {
      int partition =
          ExchangeContext.findPartition(
              firstIndexes, 0, partitionRanks.length, edges.getTarget(edge));
      rank = Math.min(rank, partitionRanks[partition]);
    }
    return rank;
  }

  private void mergeEntries(MessageRun entries) {
    long bitmap = words.getAddress();
    for (int index = 0; index < entries.count(); index++) {
      long key = getLong(entries.keys(), index);
      long value = getLong(entries.values(), index);
      if (key >= 0) {
        setLong(bitmap, key, getLong(bitmap, key) | value);
      } else {
        long rank = channel.toRank(value);
        partitionRanks[(int) ~key] = rank;
        bestRank = Math.min(bestRank, rank);
        worstRank = Math.max(worstRank, rank);
      }
    }
  }
}
