package org.lorvik.testing.simulator;

import java.util.List;
import java.util.Map;

/**
 * What a run without faults gave.
 *
 * @param output the text of each output file, by name
 * @param values the bits of the output property after each call of computeVertex
 */
record JobResult(
    Map<String, String> output,
    Map<String, String> summary,
    Map<Call, Long> values,
    List<Long> partitionMemoryBytes) {
  /** One call of computeVertex. {@code runIndex} is 0 except after eager messages. */
  record Call(long vertexId, int superstep, long runIndex) {}
}
