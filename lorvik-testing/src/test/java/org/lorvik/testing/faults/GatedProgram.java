package org.lorvik.testing.faults;

import java.nio.file.Path;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** A built-in algorithm that passes a {@link Gate} at the start of each superstep. */
public final class GatedProgram implements VertexProgram {
  private final VertexProgram delegate;
  private final Gate gate;
  private final long weightSuperstep;
  private int lastSuperstep = -1;

  public GatedProgram(Schema schema, Parameters parameters) throws ReflectiveOperationException {
    this.gate = new Gate(Path.of(parameters.getString("gate")));
    this.weightSuperstep = parameters.getLong("weight_superstep", -1);
    this.delegate =
        Algorithms.findProgramClass(parameters.getString("algorithm"))
            .orElseThrow()
            .getConstructor(Schema.class, Parameters.class)
            .newInstance(schema, parameters);
    if (parameters.getLong("sends_after_barrier", 0) != 0) {
      // The superstep's record chooses this channel's encoding, so no outbox is sent before it.
      schema.addDoubleChannel(
          "unused", ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM));
    }
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() != lastSuperstep) {
      lastSuperstep = vertex.getSuperstep();
      gate.passGate(lastSuperstep);
    }
    if (gate.skipsVertices()) {
      return;
    }
    if (vertex.getSuperstep() == weightSuperstep && vertex.getOutDegree() > 0) {
      // The worker reads the weights from storage now, unless the algorithm declared them.
      vertex.getEdgeWeight(0);
    }
    delegate.computeVertex(vertex);
  }

  @Override
  public void computeMaster(Master master) {
    delegate.computeMaster(master);
  }
}
