package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.PartitionEdges;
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
  private final SearchSchedule schedule;

  /**
   * Reads {@code source}, which is one id or several separated by commas, or a source file, and
   * {@code predecessors}.
   */
  public BreadthFirstSearch(Schema schema, Parameters parameters) {
    sources = SourceSet.requireSources(schema, parameters);
    depth = schema.addLongProperty("depth");
    candidates =
        schema.addMonotoneChannel(
            "candidates",
            ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MIN),
            depth);
    schedule = new SearchSchedule(schema, parameters, new HopDistances());
  }

  @Override
  public void computePartition(GraphPartition partition) {
    if (partition.getSuperstep() == 0 && !sources.mayIntersectPartition(partition)) {
      partition.fillValues(depth, Long.MAX_VALUE);
      partition.haltVertices(0);
    }
    schedule.computePartition(partition);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (schedule.computeAfterSearch(vertex)) {
      return;
    }
    long candidate = vertex.getCombinedMessage(candidates);
    if (schedule.isDeep(vertex)) {
      computeDeepVertex(vertex, candidate);
      return;
    }
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(depth, Long.MAX_VALUE);
      if (sources.containsVertex(vertex)) {
        candidate = 0;
        schedule.addSource(vertex);
      }
    }
    if (candidate < vertex.getValue(depth)) {
      vertex.setValue(depth, candidate);
      vertex.sendToNeighbors(candidates, candidate + 1);
      schedule.getLimit().countFinalSender(vertex);
    }
    vertex.voteToHalt();
  }

  @Override
  public void computeMaster(Master master) {
    if (schedule.computeAfterSearch(master)) {
      return;
    }
    DistanceLimit limit = schedule.getLimit();
    if (schedule.isDeep(master)) {
      limit.adaptWindow(master, /* isDeep= */ true);
    } else {
      limit.setWindow(master, master.getSuperstep(), INITIAL_WINDOW);
    }
    schedule.updateState(master);
  }

  /** Eager messages overtake others, so a depth is provisional, as in {@link ShortestPaths}. */
  private void computeDeepVertex(Vertex vertex, long candidate) {
    long previous = vertex.getValue(depth);
    long current = Math.min(previous, candidate);
    vertex.setValue(depth, current);
    if (schedule.admitSender(vertex, toDistance(current), toDistance(previous))) {
      vertex.sendToNeighborsEagerly(candidates, current + 1);
    }
  }

  private static double toDistance(long hopCount) {
    return hopCount == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) hopCount;
  }

  private final class HopDistances implements ChainShortcut.Distances {
    @Override
    public double getDistance(GraphPartition partition, int position) {
      return toDistance(partition.getValue(depth, position));
    }

    @Override
    public double getLength(PartitionEdges edges, int edge) {
      return 1;
    }

    @Override
    public void sendDistance(GraphPartition partition, long vertexIndex, double distance) {
      partition.sendToVertex(candidates, vertexIndex, (long) distance);
    }
  }
}
