package org.lorvik.testing.simulator;

import org.lorvik.api.Combiner;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Runs a workload's program and reports each call of computeVertex to the simulation. */
public final class ObservedProgram implements VertexProgram {
  static final ScopedValue<Cluster> CLUSTER = ScopedValue.newInstance();

  // The engine returns a property's raw bits for either type of handle.
  private static final LongProperty OUTPUT = new LongProperty(0);

  private final ComputeHistory history;
  private final VertexProgram program;
  private final LongAggregator noise;

  /** Reads {@code job_index}, and the parameters of that job's program. */
  public ObservedProgram(Schema schema, Parameters parameters) {
    ObservedJob job = CLUSTER.get().jobs.get((int) parameters.getLong("job_index"));
    history = job.history;
    program = job.plan.workload().createProgram(schema, parameters);
    noise = schema.addLongAggregator("noise", Combiner.SUM);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    program.computeVertex(vertex);
    long runIndex = program instanceof EagerProgram eager ? eager.getRunIndex(vertex) : 0;
    vertex.addToAggregate(
        noise,
        history.recordCall(
            vertex.getId(), vertex.getSuperstep(), runIndex, vertex.getValue(OUTPUT)));
  }

  @Override
  public void computePartition(GraphPartition partition) {
    program.computePartition(partition);
  }

  @Override
  public void computeMaster(Master master) {
    program.computeMaster(master);
  }

  /** The history must see no call outside a superstep, even for a program that allows one. */
  @Deprecated
  @Override
  @SuppressWarnings("InlineMeSuggester")
  public boolean allowsWarmUp() {
    return true;
  }
}
