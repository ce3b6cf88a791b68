package org.lorvik.engine.compute;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.compute.mode.TrackedImports;

/**
 * One partition's whole input on one channel.
 *
 * @param imports writes the partition's imported values to an address; null in a sparse superstep
 * @param trackedImports the same values on an always-dense mode channel, and else null
 * @param runs point-to-point messages keyed by dense global index, in delivery order
 * @param candidates the other messages of a monotone channel, or null if there are none
 */
public record ChannelInput(
    @Nullable LongConsumer imports,
    @Nullable TrackedImports trackedImports,
    List<MessageRun> runs,
    @Nullable CandidateSource candidates) {
  boolean isEmpty() {
    return imports == null && runs.isEmpty() && candidates == null;
  }
}
