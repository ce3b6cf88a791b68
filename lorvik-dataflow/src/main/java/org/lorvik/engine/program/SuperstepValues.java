package org.lorvik.engine.program;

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
  private final int superstep;

  /** Creates the values of the superstep after {@code previous}, or of superstep 0 for null. */
  protected SuperstepValues(
      ProgramSchema schema, long vertexCount, long edgeCount, @Nullable SuperstepRecord previous) {
    this.aggregates = schema.createAggregates();
    this.globals = new long[schema.getGlobalCount()];
    this.vertexCount = vertexCount;
    this.edgeCount = edgeCount;
    this.superstep = previous == null ? 0 : previous.getSuperstep() + 1;
    if (previous != null) {
      // A record of an earlier release lacks what a built-in program has declared since.
      for (int index = 0; index < previous.getAggregatesCount(); index++) {
        aggregates[index] = previous.getAggregates(index);
      }
      for (int index = 0; index < previous.getGlobalsCount(); index++) {
        globals[index] = previous.getGlobals(index);
      }
    }
  }

  /** Shares the values of {@code other}. */
  protected SuperstepValues(SuperstepValues other) {
    this.aggregates = other.aggregates;
    this.globals = other.globals;
    this.vertexCount = other.vertexCount;
    this.edgeCount = other.edgeCount;
    this.superstep = other.superstep;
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
