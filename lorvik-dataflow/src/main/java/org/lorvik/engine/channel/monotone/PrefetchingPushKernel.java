package org.lorvik.engine.channel.monotone;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.ClassSpecializer;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.graph.Adjacency;

/** The template of every push kernel; see {@link ClassSpecializer}. */
final class PrefetchingPushKernel implements PushKernel {

  @Override
  public void pushValues(
      MonotoneChannel channel,
      @Nullable DoubleBinaryOperator edgeFunction,
      Adjacency edges,
      MessageRun senders,
      CandidateBatch batch) {
    for (int start = 0; start < senders.count(); start += Adjacency.PREFETCH_ROW_COUNT) {
      int end = Math.min(senders.count(), start + Adjacency.PREFETCH_ROW_COUNT);
      edges.prefetchRows(senders.keys(), start, end);
      for (int index = start; index < end; index++) {
        pushRow(
            channel,
            edgeFunction,
            edges,
            (int) getLong(senders.keys(), index),
            getLong(senders.values(), index),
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
                : channel.toEdgeRank(edgeFunction.applyAsDouble(value, edges.getWeight(edge))));
      }
    }
  }
}
