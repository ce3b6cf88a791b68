package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.PartitionEdges;
import org.lorvik.api.Schema;
import org.lorvik.api.SourceSet;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Weighted distance from the nearest {@code source}, or infinity if no source reaches the vertex.
 */
public final class ShortestPaths implements VertexProgram {
  private final DoubleProperty distance;
  private final DoubleChannel candidates;
  private final SourceSet sources;
  private final DoubleAggregator minSourceWeight;
  private final SearchSchedule schedule;

  /**
   * Reads {@code source}, which is one id or several separated by commas, or a source file, and
   * {@code predecessors}.
   */
  public ShortestPaths(Schema schema, Parameters parameters) {
    sources = SourceSet.requireSources(schema, parameters);
    schema.requireNonNegativeWeights();
    distance = schema.addDoubleProperty("distance");
    candidates =
        schema.addMonotoneChannel(
            "candidates",
            ChannelOptions.toNeighbors(Direction.OUT)
                .withCombiner(Combiner.MIN)
                .withEdgeFunction(Double::sum),
            distance);
    minSourceWeight = schema.addDoubleAggregator("min_source_weight", Combiner.MIN);
    schema.requireEdges(Direction.OUT);
    schedule = new SearchSchedule(schema, parameters, new WeightedDistances());
  }

  @Override
  public void computePartition(GraphPartition partition) {
    if (partition.getSuperstep() == 0 && !sources.mayIntersectPartition(partition)) {
      partition.fillValues(distance, Double.POSITIVE_INFINITY);
      partition.haltVertices(0);
    }
    schedule.computePartition(partition);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (schedule.computeAfterSearch(vertex)) {
      return;
    }
    if (vertex.getSuperstep() == 0) {
      initializeVertex(vertex);
      return;
    }
    double previous = vertex.getValue(distance);
    double current = Math.min(previous, vertex.getCombinedMessage(candidates));
    if (current < previous) {
      vertex.setValue(distance, current);
    }
    if (!schedule.admitSender(vertex, current, previous)) {
      return;
    }
    if (schedule.isDeep(vertex)) {
      vertex.sendToNeighborsEagerly(candidates, current);
    } else {
      vertex.sendToNeighbors(candidates, current);
    }
  }

  @Override
  public void computeMaster(Master master) {
    if (schedule.computeAfterSearch(master)) {
      return;
    }
    DistanceLimit limit = schedule.getLimit();
    if (master.getGraphEdgeCount() < DeepSearch.MIN_EDGE_COUNT) {
      limit.setWindow(master, Double.POSITIVE_INFINITY);
    } else if (master.getSuperstep() == 0) {
      double weight = master.getAggregate(minSourceWeight);
      limit.setWindow(master, Double.isFinite(weight) ? weight : 1);
    } else {
      limit.adaptWindow(master, schedule.isDeep(master));
    }
    schedule.updateState(master);
  }

  private void initializeVertex(Vertex vertex) {
    boolean isSource = sources.containsVertex(vertex);
    vertex.setValue(distance, isSource ? 0 : Double.POSITIVE_INFINITY);
    if (isSource) {
      schedule.addSource(vertex);
      vertex.sendToNeighbors(candidates, 0);
      schedule.getLimit().countFinalSender(vertex);
      for (int edge = 0; edge < vertex.getOutDegree(); edge++) {
        if (vertex.getEdgeWeight(edge) > 0) {
          vertex.addToAggregate(minSourceWeight, vertex.getEdgeWeight(edge));
        }
      }
    }
    vertex.voteToHalt();
  }

  private final class WeightedDistances implements ChainShortcut.Distances {
    @Override
    public double getDistance(GraphPartition partition, int position) {
      return partition.getValue(distance, position);
    }

    @Override
    public double getLength(PartitionEdges edges, int edge) {
      return edges.getWeight(edge);
    }

    @Override
    public void sendDistance(GraphPartition partition, long vertexIndex, double newDistance) {
      partition.sendToVertex(candidates, vertexIndex, newDistance);
    }
  }
}
