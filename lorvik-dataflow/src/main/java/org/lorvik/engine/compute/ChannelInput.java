package org.lorvik.engine.compute;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.compute.mode.TrackedGhosts;

/**
 * One partition's whole input on one channel.
 *
 * @param ghosts writes the partition's ghost values to an address; null in a sparse superstep
 * @param trackedGhosts the same values on an always-dense mode channel, and else null
 * @param runs point-to-point messages keyed by dense global index, in delivery order
 * @param candidates the other messages of a monotone channel, or null if there are none
 */
public record ChannelInput(
    @Nullable LongConsumer ghosts,
    @Nullable TrackedGhosts trackedGhosts,
    List<MessageRun> runs,
    @Nullable CandidateSource candidates) {
  boolean isEmpty() {
    return ghosts == null && runs.isEmpty() && candidates == null;
  }
}
