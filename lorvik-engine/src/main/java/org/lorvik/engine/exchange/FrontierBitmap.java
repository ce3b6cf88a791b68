package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import org.lorvik.engine.compute.CandidateTable;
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
    try {
      for (Part part : parts) {
        mergeEntries(MessageList.decodeRun(part.data(), context.scratches[0]));
      }
    } catch (RuntimeException exception) {
      words.close();
      throw exception;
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
    Adjacency lastEdges = edgeLists.getLast();
    boolean hasTwoLists = edgeLists.size() > 1;
    int vertexCount = topology.getVertexCount();
    for (int start = 0; start < vertexCount; start += Long.SIZE) {
      // Most vertices have their final value, or no edges. One mask skips them without branches.
      long candidates = 0;
      for (int vertex = start; vertex < Math.min(vertexCount, start + Long.SIZE); vertex++) {
        int degree = firstEdges.getDegree(vertex) | lastEdges.getDegree(vertex);
        long canImprove =
            CandidateTable.maskLess(bestRank, channel.toRank(getLong(bounds, vertex)));
        candidates |= (canImprove & (-degree >>> 31)) << vertex;
      }
      for (; candidates != 0; candidates &= candidates - 1) {
        int vertex = start + Long.numberOfTrailingZeros(candidates);
        long rank = searchRow(firstEdges, vertex);
        if (hasTwoLists && rank != bestRank) {
          rank = Math.min(rank, searchRow(lastEdges, vertex));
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
    int end = edges.getFirstEdge(vertex + 1);
    int edge = edges.findMarkedEdge(edges.getFirstEdge(vertex), end, words.getAddress());
    if (edge == end) {
      return Long.MAX_VALUE;
    }
    return bestRank == worstRank ? bestRank : searchMixedRow(edges, edge, end);
  }

  private long searchMixedRow(Adjacency edges, int markedEdge, int end) {
    long rank = Long.MAX_VALUE;
    for (int edge = markedEdge;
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
