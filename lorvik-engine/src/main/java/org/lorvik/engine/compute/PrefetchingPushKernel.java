package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.Adjacency;

/**
 * The template of every push kernel; see {@link ClassSpecializer}. Each row of a sparse frontier
 * misses the cache, so a loop without branches first touches a group of rows, whose misses overlap.
 */
final class PrefetchingPushKernel implements PushKernel {
  private static final int GROUP_LENGTH = 32;

  @Override
  public void pushValues(
      MonotoneChannel channel,
      @Nullable DoubleBinaryOperator edgeFunction,
      Adjacency edges,
      MessageList senders,
      CandidateBatch batch) {
    for (int start = 0; start < senders.getCount(); start += GROUP_LENGTH) {
      int end = Math.min(senders.getCount(), start + GROUP_LENGTH);
      long sum = 0;
      for (int index = start; index < end; index++) {
        int vertex = (int) senders.getKey(index);
        sum += edges.prefetchEdges(edges.getFirstEdge(vertex), edges.getFirstEdge(vertex + 1));
      }
      batch.consumePrefetch(sum);
      for (int index = start; index < end; index++) {
        pushRow(
            channel,
            edgeFunction,
            edges,
            (int) senders.getKey(index),
            senders.getValue(index),
            batch);
      }
    }
  }

  private static void pushRow(
      MonotoneChannel channel,
      @Nullable DoubleBinaryOperator edgeFunction,
      Adjacency edges,
      int vertex,
      long bits,
      CandidateBatch batch) {
    long senderRank = channel.toRank(bits);
    double value = Double.longBitsToDouble(bits);
    int rowEnd = edges.getFirstEdge(vertex + 1);
    for (int edge = edges.getFirstEdge(vertex); edge < rowEnd; ) {
      int length = Math.min(rowEnd - edge, CandidateBatch.MAX_APPEND_COUNT);
      long entry = batch.appendCandidates(length);
      // Most rows are short, and a loop that the compiler cannot count has no set-up cost.
      for (long end = entry + (long) length * CandidateBatch.ENTRY_BYTES;
          entry != end;
          entry += CandidateBatch.ENTRY_BYTES, edge++) {
        setLong(entry, 0, edges.getTarget(edge));
        setLong(
            entry,
            1,
            edgeFunction == null
                ? senderRank
                : channel.toRank(edgeFunction.applyAsDouble(value, edges.getWeight(edge))));
      }
    }
  }
}
