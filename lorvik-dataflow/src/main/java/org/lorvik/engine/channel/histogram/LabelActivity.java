package org.lorvik.engine.channel.histogram;

import java.util.Arrays;
import org.lorvik.engine.compute.Digests;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The vertices of one partition that its last two supersteps may have computed, and whose labels
 * may therefore have changed. A new or restored partition assumes all.
 */
final class LabelActivity {
  private final int vertexCount;
  private long[] lastBits;
  private long[] earlierBits;
  private boolean hasDigest;
  private long digest;

  LabelActivity(int vertexCount) {
    this.vertexCount = vertexCount;
    lastBits = createFullBitmap(vertexCount);
    earlierBits = createFullBitmap(vertexCount);
  }

  static long[] createFullBitmap(int bitCount) {
    long[] words = new long[Math.ceilDiv(bitCount, Long.SIZE)];
    Arrays.setAll(words, word -> word == words.length - 1 ? -1L >>> -bitCount : -1);
    return words;
  }

  /**
   * Starts a superstep that computes the vertices of a bitmap, or any if {@code activeBits} is 0.
   */
  void beginSuperstep(long activeBits) {
    long[] words = activeBits == 0 ? createFullBitmap(vertexCount) : earlierBits;
    earlierBits = lastBits;
    lastBits = words;
    long anyBits = 0;
    for (int word = 0; word < words.length; word++) {
      if (activeBits != 0) {
        words[word] = NativeMemory.getLong(activeBits, word);
      }
      anyBits |= words[word];
    }
    hasDigest &= anyBits == 0;
  }

  /** Returns the last superstep's vertices, as a bitmap that the caller must not change. */
  long[] getLastVertices() {
    return lastBits;
  }

  /** Returns the vertices of both supersteps in a new bitmap. */
  long[] listRecentVertices() {
    long[] words = lastBits.clone();
    for (int word = 0; word < words.length; word++) {
      words[word] |= earlierBits[word];
    }
    return words;
  }

  /** Returns the digest of sending each of {@code labels}. */
  long computeDigest(long labels) {
    if (!hasDigest) {
      digest = Digests.hashColumn(labels, vertexCount);
      hasDigest = true;
    }
    return digest;
  }
}
