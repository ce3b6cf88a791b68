package org.lorvik.engine.compute;

/**
 * What one superstep of one partition contributes to the superstep's record.
 *
 * @param digest a hash of the messages, aggregates and written bytes values, which a redo must
 *     reproduce
 */
public record PartitionResult(long[] aggregates, long digest, int computedVertexCount) {}
