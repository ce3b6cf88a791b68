package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.SourceSet;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Hop count from the nearest {@code source}, or {@link Long#MAX_VALUE} if none reaches the vertex.
 */
public final class BreadthFirstSearch implements VertexProgram {
  private static final int INITIAL_WINDOW = 4;

  private final LongProperty depth;
  private final LongChannel candidates;
  private final SourceSet sources;
  private final DistanceLimit limit;
  private final DeepSearch deepSearch;

  /** Reads {@code source}, which is one id or several separated by commas, or a source file. */
  public BreadthFirstSearch(Schema schema, Parameters parameters) {
    sources = SourceSet.requireSources(schema, parameters);
    depth = schema.addLongProperty("depth");
    candidates =
        schema.addMonotoneChannel(
            "candidates",
            ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MIN),
            depth);
    limit = new DistanceLimit(schema);
    deepSearch = new DeepSearch(schema);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    long candidate = vertex.getCombinedMessage(candidates);
    if (deepSearch.isActive(vertex)) {
      computeDeepVertex(vertex, candidate);
      return;
    }
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(depth, Long.MAX_VALUE);
      candidate = sources.containsVertex(vertex) ? 0 : Long.MAX_VALUE;
    }
    if (candidate < vertex.getValue(depth)) {
      vertex.setValue(depth, candidate);
      vertex.sendToNeighbors(candidates, candidate + 1);
    }
    vertex.voteToHalt();
  }

  @Override
  public void computeMaster(Master master) {
    if (deepSearch.isActive(master)) {
      limit.adaptWindow(master, /* isDeep= */ true);
    } else {
      limit.setWindow(master, master.getSuperstep(), INITIAL_WINDOW);
      deepSearch.updateState(master);
    }
  }

  /** Eager messages overtake others, so a depth is provisional, as in {@link ShortestPaths}. */
  private void computeDeepVertex(Vertex vertex, long candidate) {
    long previous = vertex.getValue(depth);
    long current = Math.min(previous, candidate);
    vertex.setValue(depth, current);
    if (limit.admitSender(
        vertex,
        (double) current,
        previous == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) previous)) {
      vertex.sendToNeighborsEagerly(candidates, current + 1);
    }
  }
}
