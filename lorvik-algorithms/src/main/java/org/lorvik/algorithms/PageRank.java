package org.lorvik.algorithms;

import static org.lorvik.algorithms.ParameterChecks.checkParameter;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.BatchProgram;
import org.lorvik.api.Channel;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.DoubleVectorChannel;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.SourceSet;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexBatch;

/**
 * PageRank, optionally personalised ({@code source}) and weighted ({@code weighted}).
 *
 * <p>The initial rank, the teleported rank and the rank of dangling vertices are spread over the
 * sources in proportion to their weights, or evenly over all vertices if there are none. Vertex
 * values replace the initial ranks. Each topic of a source file has its own ranks, and all share
 * one vector channel.
 */
public final class PageRank implements BatchProgram {
  private static final int DEFAULT_ITERATION_COUNT = 20;
  private static final double DEFAULT_TOLERANCE = 1e-9;

  /**
   * Each iteration adds a relative error of at most 2^-39, or 2e-12. See
   * journal/message-precision.md.
   */
  private static final int PRECISION = 39;

  /**
   * The rounding errors of about 1 / (1 - damping) iterations add up, and must stay far below the
   * tolerance.
   */
  private static final double MIN_ROUNDING_MARGIN = 1e-10;

  /** Outside these bounds, rank / total weight overflows or loses precision. */
  private static final double MIN_TOTAL_WEIGHT = 1e-250;

  private static final double MAX_TOTAL_WEIGHT = 1e250;

  private final List<RankColumn> columns = new ArrayList<>();
  private final @Nullable DoubleProperty totalWeight;
  private final Channel contributions;
  private final String topicNames;
  private final double damping;
  private final double tolerance;
  private final boolean stopsAtTolerance;
  private final int iterationCount;

  /**
   * Vertices ignore the default limit of a job with a tolerance. A job of an earlier release may be
   * past it, and its redo must send the same messages.
   */
  private final int sendingSuperstepCount;

  /** Earlier supersteps leave the rank column constant, so checkpoints store nothing for it. */
  private final int firstStoredSuperstep;

  private final int[] outDegrees = new int[VertexBatch.MAX_VERTEX_COUNT];
  private final double[] divisors = new double[VertexBatch.MAX_VERTEX_COUNT];
  private final double[] danglingFlags = new double[VertexBatch.MAX_VERTEX_COUNT];
  private final double[] totalWeights = new double[VertexBatch.MAX_VERTEX_COUNT];
  // By column.
  private final double[][] messages;
  private final double[][] sentValues;

  /**
   * Reads {@code iterations}, {@code tolerance}, {@code damping}, {@code source}, {@code weighted}.
   */
  public PageRank(Schema schema, Parameters parameters) {
    stopsAtTolerance = parameters.hasValue("tolerance");
    tolerance = parameters.getDouble("tolerance", DEFAULT_TOLERANCE);
    damping = parameters.getDouble("damping", 0.85);
    checkParameter(tolerance > 0, "tolerance", "positive", tolerance);
    checkParameter(damping >= 0 && damping < 1, "damping", "at least 0 and below 1", damping);
    iterationCount =
        ParameterChecks.readIterationCount(
            parameters, stopsAtTolerance ? computeIterationLimit() : DEFAULT_ITERATION_COUNT);
    sendingSuperstepCount =
        stopsAtTolerance && !parameters.hasValue("iterations") ? Integer.MAX_VALUE : iterationCount;
    firstStoredSuperstep = stopsAtTolerance ? 0 : iterationCount - 1;

    boolean isWeighted = ParameterChecks.readFlag(parameters, "weighted");
    boolean allowsRounding =
        Math.min(tolerance, DEFAULT_TOLERANCE) * (1 - damping) >= MIN_ROUNDING_MARGIN;
    int precision = allowsRounding ? PRECISION : Double.PRECISION;
    SourceSet sources = SourceSet.findSources(schema, parameters).orElse(null);
    schema.readSourceWeights();
    SortedMap<String, SourceSet> topics = schema.readSourceTopics();
    topics.forEach(
        (name, topicSources) ->
            columns.add(new RankColumn(schema, name, topicSources, damping, isWeighted)));
    if (topics.isEmpty()) {
      columns.add(new RankColumn(schema, "rank", sources, damping, isWeighted));
    }
    topicNames = String.join(",", topics.keySet());
    messages = columns.stream().map(column -> column.ranks).toArray(double[][]::new);
    sentValues = columns.stream().map(column -> column.values).toArray(double[][]::new);
    ChannelOptions options =
        ChannelOptions.toNeighbors(Direction.OUT)
            .withCombiner(Combiner.SUM)
            .withAlwaysDense()
            .withPrecision(precision);
    if (isWeighted) {
      schema.requireNonNegativeWeights();
      totalWeight = schema.addDoubleProperty("total_weight");
      options = options.withEdgeFunction((value, weight) -> value * weight);
    } else {
      schema.omitEdgeLists();
      totalWeight = null;
    }
    contributions =
        columns.size() == 1
            ? schema.addDoubleChannel("contributions", options)
            : schema.addDoubleVectorChannel("contributions", columns.size(), options);
  }

  /**
   * Returns twice the iterations that exact arithmetic needs at most: the first L1 change is at
   * most 2, and each iteration multiplies it by at most damping. Any later change is rounding
   * error.
   */
  private int computeIterationLimit() {
    double exponent =
        (StrictMath.log(Math.min(tolerance, 1)) - StrictMath.log(2)) / StrictMath.log(damping);
    return (int) (2 * (Math.ceil(exponent) + 1));
  }

  @Override
  public void computeBatch(VertexBatch batch) {
    int superstep = batch.getContext().getSuperstep();
    if (contributions instanceof DoubleVectorChannel vectors) {
      batch.readCombinedMessages(vectors, messages);
    } else {
      batch.readCombinedMessages((DoubleChannel) contributions, messages[0]);
    }
    if (totalWeight == null) {
      readOutDegrees(batch);
    } else {
      readTotalWeights(batch, superstep, totalWeight);
    }
    for (RankColumn column : columns) {
      column.computeRanks(batch, superstep, totalWeight == null ? null : totalWeights);
      if (superstep >= firstStoredSuperstep) {
        column.storeRanks(batch);
      }
      if (superstep < sendingSuperstepCount) {
        column.computeContributions(batch, danglingFlags, divisors);
      }
    }
    if (superstep < sendingSuperstepCount) {
      sendContributions(batch);
    }
  }

  private void readOutDegrees(VertexBatch batch) {
    batch.readOutDegrees(outDegrees);
    for (int index = 0, count = batch.getVertexCount(); index < count; index++) {
      danglingFlags[index] = 1 - Math.min(outDegrees[index], 1);
      divisors[index] = Math.max(outDegrees[index], 1);
    }
  }

  private void readTotalWeights(VertexBatch batch, int superstep, DoubleProperty property) {
    int count = batch.getVertexCount();
    for (int index = 0; superstep == 0 && index < count; index++) {
      Vertex vertex = batch.getVertex(index);
      vertex.setValue(property, sumEdgeWeights(vertex));
    }
    batch.readValues(property, totalWeights);
    for (int index = 0; index < count; index++) {
      danglingFlags[index] = totalWeights[index] == 0 ? 1 : 0;
      divisors[index] = totalWeights[index] + danglingFlags[index];
    }
  }

  private void sendContributions(VertexBatch batch) {
    if (contributions instanceof DoubleVectorChannel vectors) {
      // A dangling vertex has no edges, or their weights turn its vector into zeros.
      batch.sendToNeighbors(vectors, sentValues);
    } else if (totalWeight == null) {
      batch.sendToNeighbors((DoubleChannel) contributions, sentValues[0]);
    } else {
      for (int index = 0, count = batch.getVertexCount(); index < count; index++) {
        if (totalWeights[index] != 0) {
          batch
              .getVertex(index)
              .sendToNeighbors((DoubleChannel) contributions, sentValues[0][index]);
        }
      }
    }
  }

  private static double sumEdgeWeights(Vertex vertex) {
    double sum = 0;
    for (int edgeIndex = 0; edgeIndex < vertex.getOutDegree(); edgeIndex++) {
      sum += vertex.getEdgeWeight(edgeIndex);
    }
    if (sum != 0 && (sum < MIN_TOTAL_WEIGHT || sum > MAX_TOTAL_WEIGHT)) {
      throw new IllegalArgumentException(
          "the out-edge weights of a vertex must sum to 0 or to between %s and %s, but sum to %s"
              .formatted(MIN_TOTAL_WEIGHT, MAX_TOTAL_WEIGHT, sum));
    }
    return sum;
  }

  @Override
  public void computeMaster(Master master) {
    int superstep = master.getSuperstep();
    double change =
        columns.stream().mapToDouble(column -> column.getChange(master)).max().orElseThrow();
    boolean isConverged = superstep > 0 && change <= tolerance;
    // A job of an earlier release may be past computeIterationLimit.
    if (superstep >= iterationCount || (stopsAtTolerance && isConverged)) {
      master.setSummary("converged", Boolean.toString(isConverged));
      master.setSummary("iterations", Integer.toString(superstep));
      master.setSummary("l1_change", Double.toString(change));
      if (!topicNames.isEmpty()) {
        master.setSummary("topics", topicNames);
      }
      master.haltJob();
    } else {
      columns.forEach(column -> column.prepareIteration(master));
      // Each iteration multiplies the change by at most damping.
      double convergenceCount =
          stopsAtTolerance ? Math.log(tolerance / change) / Math.log(damping) : iterationCount;
      master.setRemainingSuperstepCount(
          Math.min(iterationCount - superstep, (int) convergenceCount));
    }
  }
}
