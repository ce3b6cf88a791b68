package org.lorvik.algorithms;

import org.jspecify.annotations.Nullable;
import org.lorvik.api.Combiner;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Schema;
import org.lorvik.api.SourceSet;
import org.lorvik.api.SuperstepContext;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexBatch;

/** One PageRank vector: that of the job, or of one topic. Its arrays hold one batch. */
final class RankColumn {
  /** The combined messages, which {@link #computeRanks} turns into the ranks. */
  final double[] ranks = new double[VertexBatch.MAX_VERTEX_COUNT];

  /** The result of {@link #computeContributions}. */
  final double[] values = new double[VertexBatch.MAX_VERTEX_COUNT];

  private final double damping;
  private final @Nullable SourceSet sources;
  private final DoubleProperty rank;
  private final DoubleAggregator danglingRank;
  private final DoubleAggregator rankChange;
  private final DoubleGlobal teleportRank;
  private final @Nullable InitialRanks initialRanks;

  /** {@code sources} is null if all vertices are sources. */
  RankColumn(
      Schema schema, String name, @Nullable SourceSet sources, double damping, boolean isWeighted) {
    this.damping = damping;
    this.sources = sources;
    rank = schema.addDoubleProperty(name);
    schema.addOutputColumn(rank);
    danglingRank = schema.addDoubleAggregator("dangling_rank", Combiner.SUM);
    rankChange = schema.addDoubleAggregator("l1_change", Combiner.SUM);
    teleportRank = schema.addDoubleGlobal("teleport_rank");
    initialRanks = schema.hasVertexValues() ? new InitialRanks(schema, rank, isWeighted) : null;
  }

  /** {@code totalWeights} is null unless the ranks are weighted. */
  void computeRanks(VertexBatch batch, int superstep, double @Nullable [] totalWeights) {
    int count = batch.getVertexCount();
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
    if (sources == null) {
      for (int index = 0; index < count; index++) {
        ranks[index] += share;
      }
    } else {
      sources.readWeights(batch, values);
      for (int index = 0; index < count; index++) {
        ranks[index] += share * values[index];
      }
    }
    if (superstep == 0 && initialRanks != null) {
      for (int index = 0; index < count; index++) {
        Vertex vertex = batch.getVertex(index);
        ranks[index] = initialRanks.takeRank(vertex, ranks[index]);
        if (totalWeights != null) {
          initialRanks.checkQuotient(vertex, ranks[index], totalWeights[index]);
        }
      }
    }
  }

  void storeRanks(VertexBatch batch) {
    batch.readValues(rank, values);
    for (int index = 0, count = batch.getVertexCount(); index < count; index++) {
      values[index] = Math.abs(ranks[index] - values[index]);
    }
    batch.addToAggregate(rankChange, values);
    batch.writeValues(rank, ranks);
  }

  /**
   * Dangling vertices are too frequent and too irregular for a branch.
   *
   * @param danglingFlags 1 for a dangling vertex, and else 0
   * @param divisors the out-degrees or total weights, and 1 for a dangling vertex
   */
  void computeContributions(VertexBatch batch, double[] danglingFlags, double[] divisors) {
    int count = batch.getVertexCount();
    for (int index = 0; index < count; index++) {
      values[index] = ranks[index] * danglingFlags[index];
    }
    batch.addToAggregate(danglingRank, values);
    for (int index = 0; index < count; index++) {
      values[index] = ranks[index] / divisors[index];
    }
  }

  double getChange(Master master) {
    return master.getAggregate(rankChange);
  }

  void prepareIteration(Master master) {
    double scale =
        master.getSuperstep() == 0 && initialRanks != null ? initialRanks.computeScale(master) : 1;
    double spreadRank = 1 - damping + damping * (scale * master.getAggregate(danglingRank));
    master.setGlobal(teleportRank, spreadRank * getTeleportShare(master));
  }

  private double getTeleportShare(SuperstepContext context) {
    return 1.0
        / (sources == null ? (double) context.getGraphVertexCount() : sources.getTotalWeight());
  }
}
