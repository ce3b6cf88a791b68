package org.lorvik.testing.simulator;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Shortest paths from vertex 0 with eager messages, which the built-in ones use only when deep. */
final class EagerProgram implements VertexProgram {
  private final DoubleProperty distance;
  private final LongProperty lastSuperstep;
  private final LongProperty runIndex;
  private final DoubleChannel candidates;

  EagerProgram(Schema schema) {
    distance = schema.addDoubleProperty("distance");
    lastSuperstep = schema.addLongProperty("last_superstep");
    runIndex = schema.addLongProperty("run_index");
    candidates =
        schema.addMonotoneChannel(
            "candidates",
            ChannelOptions.toNeighbors(Direction.OUT)
                .withCombiner(Combiner.MIN)
                .withEdgeFunction(Double::sum),
            distance);
  }

  /** Returns how many earlier calls the vertex had in the current superstep. */
  long getRunIndex(Vertex vertex) {
    return vertex.getValue(runIndex);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    int superstep = vertex.getSuperstep();
    double current =
        superstep == 0 && vertex.getId() == 0 ? 0 : vertex.getCombinedMessage(candidates);
    boolean hasRun = superstep > 0 && vertex.getValue(lastSuperstep) == superstep;
    vertex.setValue(runIndex, hasRun ? getRunIndex(vertex) + 1 : 0);
    vertex.setValue(lastSuperstep, superstep);
    vertex.setValue(distance, current);
    if (Double.isFinite(current)) {
      vertex.sendToNeighborsEagerly(candidates, current);
    }
    vertex.voteToHalt();
  }
}
