package org.lorvik.engine.channel.monotone;

import org.lorvik.engine.exchange.Chunk;

/** The chunk types that a monotone channel defines. */
final class MonotoneChunks {
  /** A packed list of the targets' indexes and the values, from sendToNeighbors. */
  static final Chunk.Type CANDIDATES = Chunk.Type.KIND_DEFINED_0;

  /** A bitmap of the vertices that sent one value; see {@link BitmapStream}. */
  static final Chunk.Type FRONTIER = Chunk.Type.KIND_DEFINED_1;

  /** The same for the vertices that they reach. */
  static final Chunk.Type TARGETS = Chunk.Type.KIND_DEFINED_2;

  private MonotoneChunks() {}
}
