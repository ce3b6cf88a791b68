package org.lorvik.engine.compute;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's whole input on one channel.
 *
 * @param imports writes the partition's imported values to an address; null in a sparse superstep
 * @param repeatsImports whether the imports are known to equal those of two supersteps ago
 * @param runs point-to-point messages keyed by dense global index, in delivery order
 */
public record ChannelInput(
    @Nullable LongConsumer imports, boolean repeatsImports, List<MessageRun> runs) {
  boolean isEmpty() {
    return imports == null && runs.isEmpty();
  }
}
