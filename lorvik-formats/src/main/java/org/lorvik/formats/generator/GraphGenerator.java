package org.lorvik.formats.generator;

import java.util.List;
import java.util.Objects;
import org.lorvik.formats.EdgeSink;

/** Generates a graph on ids 0 to N-1 that depends only on its options. Thread-safe. */
public final class GraphGenerator {
  public static final List<String> MODELS = List.of("web", "rmat", "hub", "grid");

  private static final long MAX_COUNT = 1L << 48;
  private static final int WEIGHT_STEP_COUNT = 1_000_000;

  private final GraphModel model;
  private final long vertexCount;
  private final long seed;
  private final boolean weighted;
  private final boolean shuffledIds;
  private final int idBitCount;
  private final long shuffleMultiplier;

  private GraphGenerator(
      GraphModel model, long vertexCount, long seed, boolean weighted, boolean shuffledIds) {
    this.model = model;
    this.vertexCount = vertexCount;
    this.seed = seed;
    this.weighted = weighted;
    this.shuffledIds = shuffledIds;
    this.idBitCount = Long.SIZE - Long.numberOfLeadingZeros(vertexCount - 1);
    this.shuffleMultiplier = SplitMix.computeHash(seed, -2) | 1;
  }

  /**
   * Creates a generator of exactly {@code edgeCount} edges.
   *
   * @param model one of {@link #MODELS}
   * @param weighted whether weights are uniform in (0, 1] instead of 1; the topology is the same
   * @param shuffledIds whether ids other than 0 are permuted, which removes locality
   */
  public static GraphGenerator create(
      String model,
      long vertexCount,
      long edgeCount,
      long seed,
      boolean weighted,
      boolean shuffledIds) {
    checkCount("vertex count", vertexCount);
    checkCount("edge count", edgeCount);
    long mixedSeed = SplitMix.computeHash(seed, 0);
    GraphModel graphModel =
        switch (model) {
          case "web" -> new WebModel(vertexCount, edgeCount, SplitMix.computeHash(mixedSeed, -3));
          case "rmat" -> new RmatModel(vertexCount, edgeCount);
          case "hub" -> new HubModel(vertexCount, edgeCount, SplitMix.computeHash(mixedSeed, -3));
          case "grid" -> new GridModel(vertexCount, edgeCount);
          default ->
              throw new IllegalArgumentException(
                  "the model must be one of " + MODELS + ", but is '" + model + "'");
        };
    return new GraphGenerator(graphModel, vertexCount, mixedSeed, weighted, shuffledIds);
  }

  private static void checkCount(String name, long count) {
    if (count < 1 || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "the %s must be between 1 and %d, but is %d".formatted(name, MAX_COUNT, count));
    }
  }

  /** Returns the number of chunks, each of about a million edges. */
  public int getChunkCount() {
    return model.getChunkCount();
  }

  /** Returns n if the vertices are known to be exactly the ids 0 to n-1, and otherwise 0. */
  public long getDenseVertexCount() {
    long count = model.getFirstSource(getChunkCount());
    return shuffledIds && count != vertexCount ? 0 : count;
  }

  /**
   * Returns the start of the id range that has most of a chunk's sources, which ends where the next
   * chunk's starts. Every range is empty if the sources have no locality.
   */
  public long getFirstSource(int chunkIndex) {
    return shuffledIds ? 0 : model.getFirstSource(chunkIndex);
  }

  /** Passes the edges of one chunk to {@code sink}. */
  public void generateChunk(int chunkIndex, EdgeSink sink) {
    Objects.checkIndex(chunkIndex, getChunkCount());
    SplitMix weights = new SplitMix(SplitMix.computeHash(seed, 2L * chunkIndex + 1));
    model.generateChunk(
        chunkIndex,
        new SplitMix(SplitMix.computeHash(seed, 2L * chunkIndex)),
        (source, target) ->
            sink.addEdge(
                shuffledIds ? shuffleId(source) : source,
                shuffledIds ? shuffleId(target) : target,
                weighted ? (weights.nextLong(WEIGHT_STEP_COUNT) + 1.0) / WEIGHT_STEP_COUNT : 1));
  }

  /** Repeats a bijection on {@code idBitCount} bits until the result is below the vertex count. */
  private long shuffleId(long id) {
    long mask = (1L << idBitCount) - 1;
    int shift = idBitCount / 2 + 1;
    long value = id;
    do {
      value = value * 0x9E3779B97F4A7C15L & mask;
      value = (value ^ value >>> shift) * shuffleMultiplier & mask;
      value = (value ^ value >>> shift) * 0xBF58476D1CE4E5B9L & mask;
      value ^= value >>> shift;
    } while (value >= vertexCount);
    return value;
  }
}
