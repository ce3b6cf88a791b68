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

  /** Receives unweighted edges. */
  interface EdgeConsumer {
    void addEdge(long source, long target);
  }
}
