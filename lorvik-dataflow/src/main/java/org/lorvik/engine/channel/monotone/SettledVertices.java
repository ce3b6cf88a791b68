package org.lorvik.engine.channel.monotone;

import java.util.Arrays;

/**
 * A partition's vertices whose monotone property is known to be at least as good as one rank. The
 * property never worsens, so a search, whose ranks only grow, need not read it again.
 */
final class SettledVertices {
  private final long[] words;
  private long rank = Long.MIN_VALUE;

  SettledVertices(int wordCount) {
    this.words = new long[wordCount];
  }

  /**
   * Returns a bitmap of vertices that {@code newRank} does not improve. The caller may add more.
   */
  long[] selectRank(long newRank) {
    if (newRank < rank) {
      Arrays.fill(words, 0);
    }
    rank = newRank;
    return words;
  }
}
