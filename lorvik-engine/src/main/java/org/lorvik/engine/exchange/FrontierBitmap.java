package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.MessageList;
import org.lorvik.engine.compute.MessageRun;
import org.lorvik.engine.compute.MonotoneChannel;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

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
    for (Part part : parts) {
      mergeEntries(MessageList.decodeRun(part.data(), context.scratches[0]));
    }
  }

  /** Fills {@code entries} with the list of a partition whose {@code senders} have one value. */
  static void encodeSenders(PartitionTopology topology, MessageList senders, MessageList entries) {
    entries.addMessage(~topology.getPartition(), senders.getValue(0));
    long word = 0;
    long bits = 0;
    for (int index = 0; index < senders.getCount(); index++) {
      long vertex = topology.getFirstVertexIndex() + senders.getKey(index);
      if (vertex >>> 6 != word && bits != 0) {
        entries.addMessage(word, bits);
        bits = 0;
      }
      word = vertex >>> 6;
      bits |= 1L << vertex;
    }
    entries.addMessage(word, bits);
  }

  /** Adds the best message for each vertex of {@code partition} that it may improve. */
  void pullMessages(Partition partition, MessageList messages) {
    PartitionTopology topology = partition.getTopology();
    long bounds = channel.getBoundsAddress(partition);
    List<Adjacency> edgeLists = channel.getReverseEdges(topology);
    Adjacency firstEdges = edgeLists.getFirst();
    Adjacency secondEdges = edgeLists.size() > 1 ? edgeLists.getLast() : null;
    for (int vertex = 0; vertex < topology.getVertexCount(); vertex++) {
      if (channel.toRank(getLong(bounds, vertex)) > bestRank) {
        long rank = searchRow(firstEdges, vertex);
        if (secondEdges != null && rank != bestRank) {
          rank = Math.min(rank, searchRow(secondEdges, vertex));
        }
        if (rank != Long.MAX_VALUE) {
          messages.addMessage(topology.getFirstVertexIndex() + vertex, channel.toBits(rank));
        }
      }
    }
  }

  @Override
  public void close() {
    words.close();
  }

  private long searchRow(Adjacency edges, int vertex) {
    long bitmap = words.getAddress();
    long rank = Long.MAX_VALUE;
    // Most rows are short, and a loop that the compiler cannot count has no set-up cost.
    int end = edges.getFirstEdge(vertex + 1);
    for (int edge = edges.getFirstEdge(vertex); edge != end; edge++) {
      long source = edges.getTarget(edge);
      if ((getLong(bitmap + (source >>> 6) * Long.BYTES, 0) >>> source & 1) != 0) {
        rank =
            bestRank == worstRank
                ? bestRank
                : Math.min(
                    rank,
                    partitionRanks[
                        ExchangeContext.findPartition(
                            firstIndexes, 0, partitionRanks.length, source)]);
        if (rank == bestRank) {
          break;
        }
      }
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
