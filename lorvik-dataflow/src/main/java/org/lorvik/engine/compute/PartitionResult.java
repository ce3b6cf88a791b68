package org.lorvik.engine.compute;

import org.lorvik.engine.program.Reducer;
import org.lorvik.formats.generator.SplitMix;

/**
 * What one superstep of one partition contributes to the superstep's record.
 *
 * @param digest a hash of the messages, aggregates and written bytes values, which a redo must
 *     reproduce
 */
public record PartitionResult(long[] aggregates, long digest, int computedVertexCount) {
  /** Takes ownership of {@code aggregates}, and adds them to {@code hash} for the digest. */
  static PartitionResult create(
      Reducer[] reducers, long[] aggregates, long hash, int computedVertexCount) {
    long digest = hash;
    for (int index = 0; index < aggregates.length; index++) {
      aggregates[index] = reducers[index].canonicalizeNan(aggregates[index]);
      digest = Digests.addToHash(digest, aggregates[index]);
    }
    return new PartitionResult(aggregates, SplitMix.mixBits(digest), computedVertexCount);
  }
}
