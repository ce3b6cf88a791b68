package org.lorvik.algorithms;

import static org.lorvik.algorithms.ParameterChecks.checkParameter;

import org.jspecify.annotations.Nullable;
import org.lorvik.api.BatchProgram;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.SourceSet;
import org.lorvik.api.SuperstepContext;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexBatch;

/**
 * PageRank, optionally personalised ({@code source}) and weighted ({@code weighted}).
 *
 * <p>The initial rank, the teleported rank and the rank of dangling vertices are spread over the
 * sources in proportion to their weights, or evenly over all vertices if there are none. Vertex
 * values replace the initial ranks.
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

  private final DoubleProperty rank;
  private final @Nullable DoubleProperty totalWeight;
  private final DoubleChannel contributions;
  private final DoubleAggregator danglingRank;
  private final DoubleAggregator rankChange;
  private final DoubleGlobal teleportRank;
  private final @Nullable SourceSet sources;
  private final @Nullable InitialRanks initialRanks;
  private final double damping;
  private final double tolerance;
  private final boolean stopsAtTolerance;
  private final int iterationCount;

  /** Earlier supersteps leave the rank column constant, so checkpoints store nothing for it. */
  private final int firstStoredSuperstep;

  private final double[] ranks = new double[VertexBatch.MAX_VERTEX_COUNT];
  private final double[] values = new double[VertexBatch.MAX_VERTEX_COUNT];
  private final int[] outDegrees = new int[VertexBatch.MAX_VERTEX_COUNT];

  /**
   * Reads {@code iterations}, {@code tolerance}, {@code damping}, {@code source}, {@code weighted}.
   */
  public PageRank(Schema schema, Parameters parameters) {
    stopsAtTolerance = parameters.hasValue("tolerance");
    tolerance = parameters.getDouble("tolerance", DEFAULT_TOLERANCE);
    damping = parameters.getDouble("damping", 0.85);
    iterationCount =
        ParameterChecks.readIterationCount(
            parameters, stopsAtTolerance ? Integer.MAX_VALUE : DEFAULT_ITERATION_COUNT);
    firstStoredSuperstep = stopsAtTolerance ? 0 : iterationCount - 1;
    String weighted = parameters.hasValue("weighted") ? parameters.getString("weighted") : "false";
    checkParameter(tolerance > 0, "tolerance", "positive", tolerance);
    checkParameter(damping >= 0 && damping < 1, "damping", "at least 0 and below 1", damping);
    checkParameter(weighted.matches("true|false"), "weighted", "true or false", weighted);
    boolean allowsRounding =
        Math.min(tolerance, DEFAULT_TOLERANCE) * (1 - damping) >= MIN_ROUNDING_MARGIN;
    int precision = allowsRounding ? PRECISION : Double.PRECISION;
    sources = SourceSet.findSources(schema, parameters).orElse(null);
    schema.readSourceWeights();

    rank = schema.addDoubleProperty("rank");
    ChannelOptions options =
        ChannelOptions.toNeighbors(Direction.OUT)
            .withCombiner(Combiner.SUM)
            .withAlwaysDense()
            .withPrecision(precision);
    if (weighted.equals("true")) {
      schema.requireNonNegativeWeights();
      totalWeight = schema.addDoubleProperty("total_weight");
      options = options.withEdgeFunction((value, weight) -> value * weight);
    } else {
      schema.omitEdgeLists();
      totalWeight = null;
    }
    contributions = schema.addDoubleChannel("contributions", options);
    danglingRank = schema.addDoubleAggregator("dangling_rank", Combiner.SUM);
    rankChange = schema.addDoubleAggregator("l1_change", Combiner.SUM);
    teleportRank = schema.addDoubleGlobal("teleport_rank");
    initialRanks =
        schema.hasVertexValues() ? new InitialRanks(schema, rank, totalWeight != null) : null;
  }

  @Override
  public void computeBatch(VertexBatch batch) {
    int superstep = batch.getContext().getSuperstep();
    computeRanks(batch, superstep);
    if (superstep >= firstStoredSuperstep) {
      storeRanks(batch);
    }
    if (superstep < iterationCount) {
      if (totalWeight == null) {
        sendRanks(batch);
      } else {
        sendWeightedRanks(batch, totalWeight);
      }
    }
  }

  private void computeRanks(VertexBatch batch, int superstep) {
    int count = batch.getVertexCount();
    batch.readCombinedMessages(contributions, ranks);
    for (int index = 0; index < count; index++) {
      ranks[index] *= damping;
    }
    if (superstep == 1 && initialRanks != null) {
      for (int index = 0; index < count; index++) {
        ranks[index] *= initialRanks.normalizeRank(batch.getVertex(index));
      }
    }
    SuperstepContext context = batch.getContext();
    double share = superstep == 0 ? getTeleportShare(context) : context.getGlobal(teleportRank);
    for (int index = 0; index < count; index++) {
      ranks[index] += sources == null ? share : share * sources.getWeight(batch.getVertex(index));
    }
    if (superstep == 0 && initialRanks != null) {
      for (int index = 0; index < count; index++) {
        Vertex vertex = batch.getVertex(index);
        ranks[index] = initialRanks.takeRank(vertex, ranks[index]);
        if (totalWeight != null) {
          initialRanks.checkQuotient(vertex, ranks[index], sumEdgeWeights(vertex));
        }
      }
    }
  }

  private void storeRanks(VertexBatch batch) {
    batch.readValues(rank, values);
    for (int index = 0, count = batch.getVertexCount(); index < count; index++) {
      values[index] = Math.abs(ranks[index] - values[index]);
    }
    batch.addToAggregate(rankChange, values);
    batch.writeValues(rank, ranks);
  }

  /** Dangling vertices are too frequent and too irregular for a branch. */
  private void sendRanks(VertexBatch batch) {
    int count = batch.getVertexCount();
    batch.readOutDegrees(outDegrees);
    for (int index = 0; index < count; index++) {
      values[index] = ranks[index] * (1 - Math.min(outDegrees[index], 1));
    }
    batch.addToAggregate(danglingRank, values);
    for (int index = 0; index < count; index++) {
      values[index] = ranks[index] / Math.max(outDegrees[index], 1);
    }
    batch.sendToNeighbors(contributions, values);
  }

  private void sendWeightedRanks(VertexBatch batch, DoubleProperty property) {
    for (int index = 0, count = batch.getVertexCount(); index < count; index++) {
      Vertex vertex = batch.getVertex(index);
      if (vertex.getSuperstep() == 0) {
        vertex.setValue(property, sumEdgeWeights(vertex));
      }
      double divisor = vertex.getValue(property);
      if (divisor == 0) {
        vertex.addToAggregate(danglingRank, ranks[index]);
      } else {
        vertex.sendToNeighbors(contributions, ranks[index] / divisor);
      }
    }
  }

  private double getTeleportShare(SuperstepContext context) {
    return 1.0
        / (sources == null ? (double) context.getGraphVertexCount() : sources.getTotalWeight());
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
    double change = master.getAggregate(rankChange);
    boolean isConverged = superstep > 0 && change <= tolerance;
    if (superstep == iterationCount || (stopsAtTolerance && isConverged)) {
      master.setSummary("converged", Boolean.toString(isConverged));
      master.setSummary("iterations", Integer.toString(superstep));
      master.setSummary("l1_change", Double.toString(change));
      master.haltJob();
    } else {
      double scale = superstep == 0 && initialRanks != null ? initialRanks.computeScale(master) : 1;
      double spreadRank = 1 - damping + damping * (scale * master.getAggregate(danglingRank));
      master.setGlobal(teleportRank, spreadRank * getTeleportShare(master));
      // Each iteration multiplies the change by at most damping.
      double convergenceCount =
          stopsAtTolerance ? Math.log(tolerance / change) / Math.log(damping) : iterationCount;
      master.setRemainingSuperstepCount(
          Math.min(iterationCount - superstep, (int) convergenceCount));
    }
  }
}
