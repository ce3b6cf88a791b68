package com.example.hits;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Kleinberg's HITS. Writes the columns {@code authority} and {@code hub}, each of which sums to 1.
 * Odd supersteps compute the authority scores, and even ones the hub scores.
 */
public final class Hits implements VertexProgram {
  /** A score, and the channel on which it is sent to compute the other score. */
  private record Score(DoubleProperty property, DoubleChannel channel) {}

  private final Score authority;
  private final Score hub;
  private final DoubleAggregator scoreSum;
  private final long iterationCount;

  /** Reads {@code iterations}, which is 20 by default. */
  public Hits(Schema schema, Parameters parameters) {
    iterationCount = parameters.getLong("iterations", 20);
    if (iterationCount < 1) {
      throw new IllegalArgumentException("iterations must be positive, but is " + iterationCount);
    }
    authority = addScore(schema, "authority", Direction.IN);
    hub = addScore(schema, "hub", Direction.OUT);
    scoreSum = schema.addDoubleAggregator("score_sum", Combiner.SUM);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    int superstep = vertex.getSuperstep();
    Score current = superstep % 2 == 0 ? hub : authority;
    Score previous = superstep % 2 == 0 ? authority : hub;
    double value = 1;
    if (superstep > 0) {
      // The sum is 0 in a graph without edges.
      double sum = Math.max(vertex.getAggregate(scoreSum), Double.MIN_NORMAL);
      vertex.setValue(previous.property, vertex.getValue(previous.property) / sum);
      value = vertex.getCombinedMessage(previous.channel) / sum;
    }
    if (Math.ceilDiv(superstep, 2) > iterationCount) {
      vertex.voteToHalt();
    } else {
      vertex.setValue(current.property, value);
      vertex.addToAggregate(scoreSum, value);
      vertex.sendToNeighbors(current.channel, value);
    }
  }

  private static Score addScore(Schema schema, String name, Direction direction) {
    DoubleProperty property = schema.addDoubleProperty(name);
    schema.addOutputColumn(property);
    ChannelOptions options = ChannelOptions.toNeighbors(direction).withCombiner(Combiner.SUM);
    return new Score(property, schema.addDoubleChannel(name, options));
  }
}
