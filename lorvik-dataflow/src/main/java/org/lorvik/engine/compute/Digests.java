package org.lorvik.engine.compute;

import java.util.stream.LongStream;
import org.lorvik.api.VertexBatch;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.formats.generator.SplitMix;

/** Hashes what a superstep produced, so that a redo with another result is detected. */
public final class Digests {
  private static final long[] BATCH_MULTIPLIERS =
      LongStream.range(0, VertexBatch.MAX_VERTEX_COUNT)
          .map(index -> SplitMix.mixBits((index + 1) * SplitMix.INCREMENT) | 1)
          .toArray();

  private Digests() {}

  /** A fast, order-dependent step of a hash that {@link SplitMix#mixBits} finishes. */
  static long addToHash(long hash, long value) {
    return (Long.rotateLeft(hash, 23) + value + 1) * SplitMix.INCREMENT;
  }

  /** Returns one value that depends on every word and on their order. */
  static long foldWords(long[] words) {
    long value = 0;
    for (long word : words) {
      value = Long.rotateLeft(value, 7) + word;
    }
    return value;
  }

  /** Returns the hash of one sendToNeighbors call for each of the int64 {@code values}. */
  public static long hashColumn(long values, int vertexCount) {
    long hash = 0;
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      hash = addToHash(hash, NativeMemory.getLong(values, vertex) + vertex);
    }
    return hash;
  }

  /** Returns a hash of the first {@code count} values of a batch, in a loop that is vectorized. */
  static long hashBatch(long[] values, int count) {
    long hash = 0;
    for (int index = 0; index < count; index++) {
      hash += (values[index] ^ values[index] >>> Integer.SIZE) * BATCH_MULTIPLIERS[index];
    }
    return hash;
  }
}
