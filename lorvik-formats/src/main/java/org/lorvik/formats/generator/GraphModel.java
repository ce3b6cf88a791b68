package org.lorvik.formats.generator;

/** A random graph's topology, divided into chunks that are generated independently. */
interface GraphModel {
  long CHUNK_EDGE_COUNT = 1 << 20;

  int getChunkCount();

  /**
   * If the vertices are exactly the ids below a count, returns the start of the id range that has
   * most of a chunk's sources, and that count for the chunk count. Otherwise returns 0.
   */
  default long getFirstSource(int chunkIndex) {
    return 0;
  }

  void generateChunk(int chunkIndex, SplitMix random, EdgeConsumer consumer);

  /** Returns an edge's weight, by default uniform in (0, 1] with six decimals. */
  default double drawWeight(long source, long target, SplitMix random) {
    return (random.nextLong(1_000_000) + 1.0) / 1_000_000;
  }

  /** Returns the part of {@code total} that the chunks before {@code chunkIndex} have. */
  default long getChunkStart(long total, int chunkIndex) {
    int chunkCount = getChunkCount();
    return total / chunkCount * chunkIndex + total % chunkCount * chunkIndex / chunkCount;
  }

  default long getChunkShare(long total, int chunkIndex) {
    return getChunkStart(total, chunkIndex + 1) - getChunkStart(total, chunkIndex);
  }

  /** Receives unweighted edges. */
  interface EdgeConsumer {
    void addEdge(long source, long target);
  }
}
