package org.lorvik.engine.program;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.SuperstepContext;
import org.lorvik.engine.proto.SuperstepRecord;

/** The global values that a vertex or the master reads in one superstep. */
public abstract class SuperstepValues implements SuperstepContext {
  protected final long[] aggregates;
  protected final long[] globals;
  private final long vertexCount;
  private final long edgeCount;
  private int superstep;

  protected SuperstepValues(ProgramSchema schema, long vertexCount, long edgeCount) {
    this.aggregates = schema.createAggregates();
    this.globals = new long[schema.getGlobalCount()];
    this.vertexCount = vertexCount;
    this.edgeCount = edgeCount;
  }

  /** Moves to the superstep after {@code previous}. Null stands for the state of a new instance. */
  protected final void loadRecord(@Nullable SuperstepRecord previous) {
    if (previous != null) {
      superstep = previous.getSuperstep() + 1;
      Arrays.setAll(aggregates, previous::getAggregates);
      Arrays.setAll(globals, previous::getGlobals);
    }
  }

  @Override
  public final int getSuperstep() {
    return superstep;
  }

  @Override
  public final long getGraphVertexCount() {
    return vertexCount;
  }

  @Override
  public final long getGraphEdgeCount() {
    return edgeCount;
  }

  @Override
  public final double getAggregate(DoubleAggregator aggregator) {
    return Double.longBitsToDouble(aggregates[aggregator.index()]);
  }

  @Override
  public final long getAggregate(LongAggregator aggregator) {
    return aggregates[aggregator.index()];
  }

  @Override
  public final double getGlobal(DoubleGlobal global) {
    return Double.longBitsToDouble(globals[global.index()]);
  }

  @Override
  public final long getGlobal(LongGlobal global) {
    return globals[global.index()];
  }
}
