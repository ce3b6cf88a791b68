package org.lorvik.algorithms;

import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Synchronous label propagation: each vertex takes its neighbours' most frequent label. */
public final class LabelPropagation implements VertexProgram {
  private static final int DEFAULT_ITERATION_COUNT = 10;

  private final LongProperty label;
  private final LongChannel votes;
  private final LongAggregator changedVertexCount;
  private final int iterationCount;

  /** Reads {@code iterations}. */
  public LabelPropagation(Schema schema, Parameters parameters) {
    iterationCount = ParameterChecks.readIterationCount(parameters, DEFAULT_ITERATION_COUNT);
    label = schema.addVertexIdProperty("label");
    votes = schema.addLabelChannel("votes", Direction.BOTH, label);
    schema.omitEdgeLists();
    changedVertexCount = schema.addLongAggregator("changed_vertex_count", Combiner.SUM);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(label, vertex.getId());
    } else if (vertex.hasMessage(votes)) {
      long newLabel = vertex.getCombinedMessage(votes);
      vertex.addToAggregate(changedVertexCount, newLabel == vertex.getValue(label) ? 0 : 1);
      vertex.setValue(label, newLabel);
    }
    vertex.voteToHalt();
  }

  @Override
  public void computeMaster(Master master) {
    master.setRemainingSuperstepCount(iterationCount - master.getSuperstep());
    if (master.getSuperstep() == iterationCount) {
      long changedCount = master.getAggregate(changedVertexCount);
      master.setSummary("converged", Boolean.toString(iterationCount > 0 && changedCount == 0));
      master.setSummary("iterations", Integer.toString(iterationCount));
      master.setSummary("changed_vertex_count", Long.toString(changedCount));
      master.haltJob();
    }
  }
}
