package org.lorvik.formats.generator;

/** A web graph plus an edge from every third vertex to the vertex with the middle id. */
final class HubModel implements GraphModel {
  private static final int SOURCE_STRIDE = 3;

  private final long vertexCount;
  private final long hubId;
  private final long hubEdgeCount;
  private final WebModel web;

  HubModel(long vertexCount, long edgeCount, long seed) {
    this.vertexCount = vertexCount;
    this.hubId = vertexCount / 2;
    this.hubEdgeCount = Math.min(Math.ceilDiv(vertexCount, SOURCE_STRIDE), edgeCount - 1);
    this.web = new WebModel(vertexCount, edgeCount - hubEdgeCount, seed);
  }

  @Override
  public int getChunkCount() {
    return web.getChunkCount();
  }

  @Override
  public long getFirstSource(int chunkIndex) {
    boolean areAllPages = web.getFirstSource(getChunkCount()) == vertexCount;
    return areAllPages ? web.getFirstSource(chunkIndex) : 0;
  }

  @Override
  public void generateChunk(int chunkIndex, SplitMix random, EdgeConsumer consumer) {
    web.generateChunk(chunkIndex, random, consumer);
    long chunkSize = Math.ceilDiv(hubEdgeCount, getChunkCount());
    long end = Math.min(hubEdgeCount, (chunkIndex + 1) * chunkSize);
    for (long index = chunkIndex * chunkSize; index < end; index++) {
      consumer.addEdge(index * SOURCE_STRIDE, hubId);
    }
  }
}
