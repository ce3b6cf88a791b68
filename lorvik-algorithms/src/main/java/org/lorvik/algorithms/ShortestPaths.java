package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.api.VertexSet;

/**
 * Weighted distance from the nearest {@code source}, or infinity if no source reaches the vertex.
 *
 * <p>As in delta-stepping, a vertex delays sending until its distance is below a limit, so most
 * vertices send once. The limit is the last senders' mean distance plus a window. The master sizes
 * that window so that one sent edge causes just under one more without a delay. Any limits give the
 * same distances. See journal/shortest-paths-window.md.
 */
public final class ShortestPaths implements VertexProgram {
  // In a smaller graph, delays would cost more in supersteps than they save in edges.
  private static final long MIN_DELAYING_EDGE_COUNT = 1 << 16;
  // The same holds for the small supersteps of a graph with a large diameter.
  private static final int MAX_SMALL_DIAMETER = 64;
  private static final long MAX_SMALL_SUPERSTEP_EDGE_COUNT = 1 << 15;
  // Added to both edge counts, so that a few edges do not change the window.
  private static final double SMOOTHING_EDGE_COUNT = 256;

  private final DoubleProperty distance;
  private final DoubleChannel candidates;
  private final VertexSet sources;
  private final DoubleGlobal limit;
  private final DoubleGlobal window;
  private final LongGlobal previousEdgeCount;
  private final DoubleAggregator minSourceWeight;
  private final DoubleAggregator distanceSum;
  private final LongAggregator sentEdgeCount;
  private final LongAggregator undelayedEdgeCount;

  /** Reads {@code source}, which is one id or several separated by commas. */
  public ShortestPaths(Schema schema, Parameters parameters) {
    sources = schema.requireVertices(parameters.getList("source"), "source");
    schema.requireNonNegativeWeights();
    distance = schema.addDoubleProperty("distance");
    candidates =
        schema.addMonotoneChannel(
            "candidates",
            ChannelOptions.toNeighbors(Direction.OUT)
                .withCombiner(Combiner.MIN)
                .withEdgeFunction(Double::sum),
            distance);
    limit = schema.addDoubleGlobal("limit");
    window = schema.addDoubleGlobal("window");
    previousEdgeCount = schema.addLongGlobal("previous_edge_count");
    minSourceWeight = schema.addDoubleAggregator("min_source_weight", Combiner.MIN);
    distanceSum = schema.addDoubleAggregator("distance_sum", Combiner.SUM);
    sentEdgeCount = schema.addLongAggregator("sent_edge_count", Combiner.SUM);
    undelayedEdgeCount = schema.addLongAggregator("undelayed_edge_count", Combiner.SUM);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 0) {
      initializeVertex(vertex);
      return;
    }
    double previous = vertex.getValue(distance);
    double current = Math.min(previous, vertex.getCombinedMessage(candidates));
    vertex.setValue(distance, current);
    int degree = vertex.getOutDegree();
    if (degree == 0) {
      vertex.voteToHalt();
    } else if (current <= vertex.getGlobal(limit)) {
      vertex.sendToNeighbors(candidates, current);
      vertex.addToAggregate(distanceSum, current * degree);
      vertex.addToAggregate(sentEdgeCount, degree);
      vertex.addToAggregate(undelayedEdgeCount, current < previous ? degree : 0);
      vertex.voteToHalt();
    }
  }

  @Override
  public void computeMaster(Master master) {
    long edgeCount = master.getAggregate(sentEdgeCount);
    double newWindow = chooseWindow(master, edgeCount);
    double base =
        edgeCount == 0 ? master.getGlobal(limit) : master.getAggregate(distanceSum) / edgeCount;
    master.setGlobal(window, newWindow);
    master.setGlobal(limit, base + newWindow);
    master.setGlobal(previousEdgeCount, edgeCount);
  }

  private void initializeVertex(Vertex vertex) {
    boolean isSource = sources.containsId(vertex.getId());
    vertex.setValue(distance, isSource ? 0 : Double.POSITIVE_INFINITY);
    if (isSource) {
      vertex.sendToNeighbors(candidates, 0);
      for (int edge = 0; edge < vertex.getOutDegree(); edge++) {
        if (vertex.getEdgeWeight(edge) > 0) {
          vertex.addToAggregate(minSourceWeight, vertex.getEdgeWeight(edge));
        }
      }
    }
    vertex.voteToHalt();
  }

  private double chooseWindow(Master master, long edgeCount) {
    if (master.getGraphEdgeCount() < MIN_DELAYING_EDGE_COUNT) {
      return Double.POSITIVE_INFINITY;
    } else if (master.getSuperstep() == 0) {
      double weight = master.getAggregate(minSourceWeight);
      return Double.isFinite(weight) ? weight : 1;
    } else if (edgeCount == 0) {
      // The lower bound keeps a window that has become negligible from stalling the job.
      return Math.max(4 * master.getGlobal(window), Math.ulp(master.getGlobal(limit)));
    }
    long undelayedCount = master.getAggregate(undelayedEdgeCount);
    boolean savesSupersteps =
        master.getSuperstep() > MAX_SMALL_DIAMETER && edgeCount < MAX_SMALL_SUPERSTEP_EDGE_COUNT;
    double ratio =
        (master.getGlobal(previousEdgeCount) + SMOOTHING_EDGE_COUNT)
            / (undelayedCount + SMOOTHING_EDGE_COUNT);
    double factor = StrictMath.pow(ratio * (savesSupersteps ? 1.5 : 0.9), 0.7);
    // A window that delayed no vertex is already large enough.
    return master.getGlobal(window)
        * Math.clamp(factor, 0.25, undelayedCount < edgeCount ? 2.5 : 1);
  }
}
