package org.lorvik.engine.channel.gather;

import java.lang.invoke.MethodHandles;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.ClassSpecializer;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.Reducer;

/** Reduces each row of a layout over an array of values, in an order that the layout fixes. */
interface GatherKernel {
  /** How the steps of some rows hold their indexes. */
  enum Form {
    NARROW,
    WIDE,
    /** As {@link UnpackedSteps}. */
    UNPACKED_NARROW,
    UNPACKED_WIDE;

    static Form selectForm(SlicedRows rows, boolean isUnpacked) {
      if (isUnpacked) {
        return rows.isWide() ? UNPACKED_WIDE : UNPACKED_NARROW;
      }
      return rows.isWide() ? WIDE : NARROW;
    }
  }

  /**
   * The constants of one compiled copy of the kernel.
   *
   * @param isAlwaysDense whether a weighted kernel may expect few absent values
   * @param usesBitDeposit whether steps are decoded by {@link Long#expand}, or else by shifts
   */
  record Variant(
      Reducer reducer,
      Form form,
      boolean isWeighted,
      boolean isAlwaysDense,
      boolean usesBitDeposit) {}

  /** The copies for each edge function's class. They are unloaded with that class. */
  ClassValue<Map<Variant, GatherKernel>> COPIES =
      new ClassValue<>() {
        @Override
        protected Map<Variant, GatherKernel> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  /**
   * Writes one value per row to {@code results}: the absent bits if the row has no message. It
   * overwrites {@code values}.
   */
  static void gatherRows(
      SlicedRows rows,
      UnpackedSteps cache,
      BoundChannel channel,
      int threadIndex,
      long values,
      long results) {
    SlicedRows shared = rows.getSharedRows();
    if (shared != null) {
      long sharedResults = values + (long) rows.getFirstSharedIndex() * Long.BYTES;
      gatherRows(shared, cache.getSharedRowsCache(), channel, threadIndex, values, sharedResults);
    }
    Reducer reducer = channel.getReducer();
    DoubleBinaryOperator edgeFunction = channel.getEdgeFunction(threadIndex);
    // Wide steps need several dense supersteps to repay their unpacking.
    boolean usesCache = edgeFunction == null && (!rows.isWide() || channel.getSpec().alwaysDense());
    long unpacked = usesCache ? cache.pinSteps(rows) : 0;
    Form form = Form.selectForm(rows, unpacked != 0);
    long steps = unpacked != 0 ? unpacked : rows.getStepsAddress();
    GatherKernel kernel =
        getKernel(
            edgeFunction == null ? Void.class : edgeFunction.getClass(),
            new Variant(
                reducer,
                form,
                edgeFunction != null,
                edgeFunction != null && channel.getSpec().alwaysDense(),
                BitDeposit.IS_FAST));
    NativeMemory.fillLongs(results, rows.getRowCount(), reducer.getAbsentBits());
    DoubleBinaryOperator function = edgeFunction == null ? Double::sum : edgeFunction;
    channel.getSpec().runEdgeLoop(() -> kernel.reduceRows(rows, steps, function, values, results));
  }

  static GatherKernel getKernel(Class<?> edgeFunctionClass, Variant variant) {
    return COPIES
        .get(edgeFunctionClass)
        .computeIfAbsent(
            variant,
            _ ->
                ClassSpecializer.createCopy(
                    MethodHandles.lookup(), GatherKernel.class, SlicedGatherKernel.class, variant));
  }

  /** Reduces the non-empty rows. Only a weighted variant calls {@code edgeFunction}. */
  void reduceRows(
      SlicedRows rows, long steps, DoubleBinaryOperator edgeFunction, long values, long results);
}
