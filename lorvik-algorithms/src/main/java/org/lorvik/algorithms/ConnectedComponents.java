package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Labels each weakly connected component with its smallest id.
 *
 * <p>Most graphs have a giant component, which contains the vertex with the most out-edges. A
 * breadth-first search from that vertex reads few of its edges, because every sender has the same
 * value. Only the other components then propagate their labels.
 */
public final class ConnectedComponents implements VertexProgram {
  private static final int SEARCH_SUPERSTEP = 2;
  private static final long REACHED = 0;
  private static final long UNREACHED = Long.MAX_VALUE;

  private final LongProperty component;
  private final LongChannel candidates;
  private final LongAggregator maxDegree;
  private final LongAggregator minId;
  private final LongAggregator hasReachedVertex;
  private final LongGlobal minReachedId;
  // The superstep after the search, or 0 until the search has ended.
  private final LongGlobal labelSuperstep;

  /** Reads no parameters. */
  public ConnectedComponents(Schema schema, Parameters parameters) {
    component = schema.addVertexIdProperty("component");
    candidates =
        schema.addMonotoneChannel(
            "candidates",
            ChannelOptions.toNeighbors(Direction.BOTH).withCombiner(Combiner.MIN),
            component);
    maxDegree = schema.addLongAggregator("max_degree", Combiner.MAX);
    minId = schema.addLongAggregator("min_id", Combiner.MIN);
    hasReachedVertex = schema.addLongAggregator("has_reached_vertex", Combiner.MAX);
    minReachedId = schema.addLongGlobal("min_reached_id");
    labelSuperstep = schema.addLongGlobal("label_superstep");
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getGlobal(labelSuperstep) != 0) {
      propagateLabel(vertex);
    } else if (vertex.getSuperstep() == 0) {
      vertex.setValue(component, UNREACHED);
      vertex.addToAggregate(maxDegree, vertex.getOutDegree());
    } else if (vertex.getSuperstep() < SEARCH_SUPERSTEP) {
      if (vertex.getOutDegree() == vertex.getAggregate(maxDegree)) {
        vertex.addToAggregate(minId, vertex.getId());
      }
    } else if (vertex.getSuperstep() == SEARCH_SUPERSTEP
        ? vertex.getId() == vertex.getAggregate(minId)
        : vertex.hasMessage(candidates)) {
      vertex.setValue(component, REACHED);
      vertex.sendToNeighbors(candidates, REACHED);
      vertex.addToAggregate(minId, vertex.getId());
      vertex.addToAggregate(hasReachedVertex, 1);
    }
    if (vertex.getSuperstep() >= SEARCH_SUPERSTEP) {
      vertex.voteToHalt();
    }
  }

  @Override
  public void computeMaster(Master master) {
    if (master.getSuperstep() < SEARCH_SUPERSTEP || master.getGlobal(labelSuperstep) != 0) {
      return;
    }
    long previousId =
        master.getSuperstep() == SEARCH_SUPERSTEP ? Long.MAX_VALUE : master.getGlobal(minReachedId);
    master.setGlobal(minReachedId, Math.min(previousId, master.getAggregate(minId)));
    if (master.getAggregate(hasReachedVertex) != 1) {
      master.setGlobal(labelSuperstep, master.getSuperstep() + 1L);
      master.activateAllVertices();
    }
  }

  private void propagateLabel(Vertex vertex) {
    boolean isFirst = vertex.getSuperstep() == vertex.getGlobal(labelSuperstep);
    if (isFirst && vertex.getValue(component) == REACHED) {
      vertex.setValue(component, vertex.getGlobal(minReachedId));
    } else {
      long label = isFirst ? vertex.getId() : vertex.getCombinedMessage(candidates);
      vertex.setValue(component, label);
      vertex.sendToNeighbors(candidates, label);
    }
    vertex.voteToHalt();
  }
}
