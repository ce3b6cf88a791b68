package org.lorvik.engine.compute;

import java.util.List;

/**
 * One partition's whole input on one channel.
 *
 * @param inbox the address of the shard's subscribed values, or 0 if the superstep is sparse
 * @param importIndexes the address of each import's index in {@code inbox}
 * @param runs point-to-point messages keyed by dense global index, in delivery order
 */
public record ChannelInput(long inbox, long importIndexes, List<MessageRun> runs) {
  boolean isEmpty() {
    return inbox == 0 && runs.isEmpty();
  }
}
