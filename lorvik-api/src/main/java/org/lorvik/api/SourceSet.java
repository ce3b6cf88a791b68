package org.lorvik.api;

import java.util.Optional;

/**
 * The vertices of {@code --source} or {@code --source-file}. Valid after the program's constructor
 * has returned.
 */
public interface SourceSet {
  boolean containsVertex(Vertex vertex);

  /** Returns false only if no vertex of {@code partition} is a source. */
  default boolean mayIntersectPartition(GraphPartition partition) {
    return true;
  }

  /** Returns the number of distinct vertices, which is at least 1. */
  long getSize();

  /**
   * Returns a source's weight, and 0 for another vertex. The weight is 1 unless {@link
   * Schema#readSourceWeights} has found another, which is finite and at least 0.
   */
  default double getWeight(Vertex vertex) {
    return containsVertex(vertex) ? 1 : 0;
  }

  /** Writes {@link #getWeight} of each vertex of {@code batch} to {@code target}. */
  default void readWeights(VertexBatch batch, double[] target) {
    for (int index = 0; index < batch.getVertexCount(); index++) {
      target[index] = getWeight(batch.getVertex(index));
    }
  }

  /** Returns the sum of the sources' weights, which is between 1e-250 and 1e250. */
  default double getTotalWeight() {
    return (double) getSize();
  }

  /**
   * Returns the vertices of the parameter {@code source} or of the source file, if the job has one.
   *
   * @throws IllegalArgumentException if it has both
   */
  static Optional<SourceSet> findSources(Schema schema, Parameters parameters) {
    Optional<SourceSet> fileSources = schema.readSourceFile();
    if (!parameters.hasValue("source")) {
      return fileSources;
    }
    if (fileSources.isPresent()) {
      throw new IllegalArgumentException("give either parameter 'source' or a source file");
    }
    VertexSet vertices = schema.requireVertices(parameters.getList("source"), "source");
    return Optional.of(
        new SourceSet() {
          @Override
          public boolean containsVertex(Vertex vertex) {
            return vertices.containsId(vertex.getId());
          }

          @Override
          public boolean mayIntersectPartition(GraphPartition partition) {
            return vertices.mayIntersectPartition(partition);
          }

          @Override
          public long getSize() {
            return vertices.getSize();
          }
        });
  }

  /** Like {@link #findSources}, but throws IllegalArgumentException if the job has no sources. */
  static SourceSet requireSources(Schema schema, Parameters parameters) {
    return findSources(schema, parameters)
        .orElseThrow(() -> new IllegalArgumentException("parameter 'source' is required"));
  }
}
