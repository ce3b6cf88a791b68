package org.lorvik.engine.channel.vector;

import java.lang.invoke.MethodHandles;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.compute.ClassSpecializer;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.Reducer;

/**
 * Reduces each row of a layout over a table of vectors' addresses. Each element is reduced in the
 * order of a scalar gather channel, so both give the same bits.
 */
interface VectorKernel {
  /** The constants of one compiled copy of the kernel. */
  record Variant(Reducer reducer, int wordCount, boolean isWeighted) {}

  /** The copies for each edge function's class. They are unloaded with that class. */
  ClassValue<Map<Variant, VectorKernel>> COPIES =
      new ClassValue<>() {
        @Override
        protected Map<Variant, VectorKernel> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  /**
   * Writes the vector of each row with a message to {@code results}, and sets its bit in {@code
   * rowBits}.
   *
   * @param table per index of the rows, the address of a vector, or 0 for no message
   */
  static void gatherRows(
      SlicedRows rows,
      VectorChannel channel,
      int threadIndex,
      long table,
      long results,
      long rowBits) {
    DoubleBinaryOperator edgeFunction = channel.getEdgeFunction(threadIndex);
    VectorKernel kernel =
        COPIES
            .get(edgeFunction == null ? Void.class : edgeFunction.getClass())
            .computeIfAbsent(
                new Variant(channel.getReducer(), channel.wordCount, edgeFunction != null),
                variant ->
                    ClassSpecializer.createCopy(
                        MethodHandles.lookup(),
                        VectorKernel.class,
                        SlicedVectorKernel.class,
                        variant));
    DoubleBinaryOperator function = edgeFunction == null ? Double::sum : edgeFunction;
    try (ScratchBuffer lanes = new ScratchBuffer()) {
      LaneLists lists = new LaneLists(rows, table, edgeFunction != null);
      long laneSums =
          rows.getLongSliceCount() == 0
              ? 0
              : lanes.reserveLongs((long) SlicedRows.LANE_COUNT * channel.wordCount);
      channel
          .getSpec()
          .runEdgeLoop(() -> kernel.reduceRows(rows, lists, function, laneSums, results, rowBits));
    }
  }

  /**
   * Only a weighted variant calls {@code edgeFunction}.
   *
   * @param laneResults space for one vector per lane, if there is a long slice
   */
  void reduceRows(
      SlicedRows rows,
      LaneLists lists,
      DoubleBinaryOperator edgeFunction,
      long laneResults,
      long results,
      long rowBits);
}
