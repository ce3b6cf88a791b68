package org.lorvik.engine.preparation.derived.scan;

import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.DerivationResult;

/**
 * Tells whether a graph's invalid_weight_message still applies to the graph that is derived from
 * it.
 */
public final class InvalidWeights {
  private InvalidWeights() {}

  /** Returns whether a weight of {@code edges} is negative or not finite. */
  public static boolean hasInvalidWeight(RecordBatch edges) {
    boolean isFound = false;
    for (int index = 0; index < edges.count; index++) {
      isFound |= isInvalid(edges.weights[index]);
    }
    return isFound;
  }

  public static boolean isInvalid(long weightBits) {
    double weight = Double.longBitsToDouble(weightBits);
    return !(weight >= 0 && weight < Double.POSITIVE_INFINITY);
  }

  /** A message without such a weight has another cause, such as an ambiguous column, and stays. */
  public static String selectMessage(StoredGraph input, DerivationResult results) {
    return results.getReadsInvalidWeight() && !results.getWritesInvalidWeight()
        ? ""
        : input.getProperties().getInvalidWeightMessage();
  }
}
