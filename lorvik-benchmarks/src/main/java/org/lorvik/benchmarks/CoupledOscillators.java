package org.lorvik.benchmarks;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * A compute-heavy program: each vertex is a phase oscillator that its in-neighbours pull towards
 * their mean field. A superstep integrates {@code substeps} Euler steps in that fixed field.
 */
public final class CoupledOscillators implements VertexProgram {
  private final DoubleProperty phase;
  private final DoubleProperty frequency;
  private final DoubleChannel field;
  private final long substepCount;
  private final long iterationCount;

  /** Reads {@code substeps} and {@code iterations}. */
  public CoupledOscillators(Schema schema, Parameters parameters) {
    substepCount = parameters.getLong("substeps");
    iterationCount = parameters.getLong("iterations");
    phase = schema.addDoubleProperty("phase");
    frequency = schema.addDoubleProperty("frequency");
    field =
        schema.addDoubleChannel(
            "field",
            ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM).withAlwaysDense());
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(frequency, vertex.getRandom().nextDouble());
    }
    double coupling = StrictMath.tanh(vertex.getCombinedMessage(field));
    double naturalFrequency = vertex.getValue(frequency);
    double newPhase = vertex.getValue(phase);
    for (long substep = 0; substep < substepCount; substep++) {
      newPhase += (naturalFrequency - coupling * StrictMath.sin(newPhase)) / (double) substepCount;
    }
    vertex.setValue(phase, newPhase % (2 * Math.PI));
    if (vertex.getSuperstep() < iterationCount) {
      vertex.sendToNeighbors(field, StrictMath.cos(newPhase));
    } else {
      vertex.voteToHalt();
    }
  }
}
