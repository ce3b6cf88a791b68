package org.lorvik.formats;

/** A random graph's topology, divided into chunks that are generated independently. */
interface GraphModel {
  long CHUNK_EDGE_COUNT = 1 << 20;

  int getChunkCount();

  void generateChunk(int chunkIndex, SplitMix random, EdgeConsumer consumer);

  /** Receives unweighted edges. */
  interface EdgeConsumer {
    void addEdge(long source, long target);
  }
}
