package org.lorvik.algorithms;

import org.jspecify.annotations.Nullable;
import org.lorvik.api.Combiner;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;

/**
 * PageRank's initial ranks from the vertex values. New and vanished vertices change their sum, an
 * error that would decay only by the damping factor, so superstep 1 scales them to a sum of 1.
 */
final class InitialRanks {
  private static final double NO_RANK = -1;

  /** Outside these bounds, the scale overflows or the ranks lose precision. */
  private static final double MIN_SUM = 1e-250;

  private static final double MAX_SUM = 1e250;

  private final DoubleProperty rank;
  private final DoubleAggregator sum;
  private final DoubleGlobal scale;
  private final @Nullable DoubleAggregator impreciseSum;

  InitialRanks(Schema schema, DoubleProperty rank, boolean isWeighted) {
    this.rank = rank;
    schema.addInputColumn(rank, NO_RANK);
    schema.requireNonNegativeValues();
    sum = schema.addDoubleAggregator("initial_rank_sum", Combiner.SUM);
    scale = schema.addDoubleGlobal("initial_rank_scale");
    impreciseSum =
        isWeighted ? schema.addDoubleAggregator("imprecise_rank_sum", Combiner.SUM) : null;
  }

  /** Returns the vertex's rank in superstep 0, and clears it so that checkpoints omit it. */
  double takeRank(Vertex vertex, double defaultRank) {
    double value = vertex.getValue(rank) == NO_RANK ? defaultRank : vertex.getValue(rank);
    vertex.setValue(rank, 0);
    vertex.addToAggregate(sum, value);
    return value;
  }

  /** Records an unscaled rank whose quotient by {@code totalWeight} overflows or underflows. */
  void checkQuotient(Vertex vertex, double value, double totalWeight) {
    double quotient = value / totalWeight;
    if (impreciseSum != null
        && totalWeight != 0
        && (quotient < Double.MIN_NORMAL || Double.isInfinite(quotient))) {
      vertex.addToAggregate(impreciseSum, Double.isInfinite(quotient) ? quotient : value);
    }
  }

  /** Returns the factor that normalizes the ranks of superstep 0, and passes it to the vertices. */
  double computeScale(Master master) {
    double total = master.getAggregate(sum);
    if (total < MIN_SUM || total > MAX_SUM) {
      throw new IllegalArgumentException(
          "the initial ranks must sum to between %s and %s, but sum to %s"
              .formatted(MIN_SUM, MAX_SUM, total));
    }
    if (impreciseSum != null && master.getAggregate(impreciseSum) > Math.ulp(total)) {
      throw new IllegalArgumentException(
          "an initial rank divided by its vertex's total out-edge weight is outside the range of a double; scale the ranks, which sum to %s, to a sum of 1"
              .formatted(total));
    }
    master.setGlobal(scale, 1 / total);
    return 1 / total;
  }

  /** Scales the vertex's stored rank in superstep 1, and returns the factor. */
  double normalizeRank(Vertex vertex) {
    vertex.setValue(rank, vertex.getValue(rank) * vertex.getGlobal(scale));
    return vertex.getGlobal(scale);
  }
}
