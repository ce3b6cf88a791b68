package org.lorvik.engine.compute;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.MessageRun;

/**
 * One partition's whole input on one channel.
 *
 * @param imports writes the partition's imported values to an address; null in a sparse superstep
 * @param changedImports the indexes of the imports that differ from those of two supersteps ago, or
 *     null if unknown
 * @param runs point-to-point messages keyed by dense global index, in delivery order
 * @param candidates the other messages of a monotone channel, or null if there are none
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChannelInput(
    @Nullable LongConsumer imports,
    int @Nullable [] changedImports,
    List<MessageRun> runs,
    @Nullable CandidateSource candidates) {
  boolean isEmpty() {
    return imports == null && runs.isEmpty() && candidates == null;
  }
}
