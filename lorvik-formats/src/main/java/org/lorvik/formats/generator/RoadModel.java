package org.lorvik.formats.generator;

/**
 * A symmetric road network on a square grid in row order. Each vertex has a road to the next one,
 * and some have one to the next row. Dense regions have more of those, and shorter roads.
 */
final class RoadModel implements GraphModel {
  private static final int REGION_WIDTH = 128;
  private static final int WEIGHT_OCTAVE_COUNT = 10;

  private final long vertexCount;
  private final long crossRoadCount;
  private final long seed;
  private final long width;
  private final int chunkCount;

  RoadModel(long vertexCount, long edgeCount, long seed) {
    if (vertexCount < 4
        || edgeCount % 2 != 0
        || edgeCount < 2 * vertexCount
        || edgeCount > 3 * vertexCount) {
      throw new IllegalArgumentException(
          ("a road network needs at least 4 vertices and an even edge count of 2 to 3 per vertex,"
                  + " but has %d vertices and %d edges")
              .formatted(vertexCount, edgeCount));
    }
    this.vertexCount = vertexCount;
    this.crossRoadCount = edgeCount / 2 - vertexCount;
    this.seed = seed;
    this.width = (long) Math.sqrt((double) vertexCount);
    this.chunkCount = (int) Math.ceilDiv(edgeCount, CHUNK_EDGE_COUNT);
  }

  @Override
  public int getChunkCount() {
    return chunkCount;
  }

  @Override
  public void generateChunk(int chunkIndex, SplitMix random, EdgeConsumer consumer) {
    long start = getChunkStart(vertexCount, chunkIndex);
    long end = getChunkStart(vertexCount, chunkIndex + 1);
    Apportionment crossRoads = new Apportionment(getChunkShare(crossRoadCount, chunkIndex));
    for (long vertex = start; vertex < end; vertex++) {
      crossRoads.addWeight(getCrossRoadWeight(vertex));
    }
    for (long vertex = start; vertex < end; vertex++) {
      long count = crossRoads.drawShare(getCrossRoadWeight(vertex), random);
      for (long road = 0; road <= count; road++) {
        long neighbor = (vertex + (road == 0 ? 1 : width + road - 1)) % vertexCount;
        consumer.addEdge(vertex, neighbor);
        consumer.addEdge(neighbor, vertex);
      }
    }
  }

  /** Returns a length from 1 to about 2,000 with two decimals, the same in both directions. */
  @Override
  public double drawWeight(long source, long target, SplitMix random) {
    long first = Math.min(source, target);
    double variation =
        1 + SplitMix.toFraction(SplitMix.computeHash(~seed + first, source ^ target));
    long scale = 1L << Math.round(WEIGHT_OCTAVE_COUNT * (1 - computeDensity(first)));
    return Math.rint(100 * variation * scale) / 100;
  }

  private long getCrossRoadWeight(long vertex) {
    return 100 + (long) (900 * computeDensity(vertex));
  }

  /** Interpolates the densities at the corners of the vertex's region. Returns 0 to 1. */
  private double computeDensity(long vertex) {
    double column = (double) (vertex % width) / REGION_WIDTH;
    double row = (double) Math.floorDiv(vertex, width) / REGION_WIDTH;
    double density = 0;
    for (int corner = 0; corner < 4; corner++) {
      long cornerColumn = (long) column + corner % 2;
      long cornerRow = (long) row + corner / 2;
      density +=
          SplitMix.toFraction(SplitMix.computeHash(seed, cornerRow << 32 | cornerColumn))
              * (1 - Math.abs(column - cornerColumn))
              * (1 - Math.abs(row - cornerRow));
    }
    return Math.clamp(2 * density - 0.5, 0, 1);
  }
}
