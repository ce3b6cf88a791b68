package org.lorvik.formats.generator;

/** A square grid in row order that wraps around, so that every vertex has four neighbours. */
final class GridModel implements GraphModel {
  private static final int DEGREE = 4;
  private static final long CHUNK_VERTEX_COUNT = CHUNK_EDGE_COUNT / DEGREE;

  private final long vertexCount;
  private final long[] neighborOffsets;

  GridModel(long vertexCount, long edgeCount) {
    if (edgeCount != DEGREE * vertexCount) {
      throw new IllegalArgumentException(
          "the edge count of a grid with %d vertices must be %d, but is %d"
              .formatted(vertexCount, DEGREE * vertexCount, edgeCount));
    }
    long width = (long) Math.sqrt((double) vertexCount);
    this.vertexCount = vertexCount;
    this.neighborOffsets = new long[] {-width, -1, 1, width};
  }

  @Override
  public int getChunkCount() {
    return (int) Math.ceilDiv(vertexCount, CHUNK_VERTEX_COUNT);
  }

  @Override
  public long getFirstSource(int chunkIndex) {
    return Math.min(vertexCount, chunkIndex * CHUNK_VERTEX_COUNT);
  }

  @Override
  public void generateChunk(int chunkIndex, SplitMix random, EdgeConsumer consumer) {
    long end = getFirstSource(chunkIndex + 1);
    for (long vertex = getFirstSource(chunkIndex); vertex < end; vertex++) {
      for (long offset : neighborOffsets) {
        consumer.addEdge(vertex, Math.floorMod(vertex + offset, vertexCount));
      }
    }
  }
}
