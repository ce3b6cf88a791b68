package org.lorvik.engine.graph;

import java.util.stream.IntStream;

/** Groups consecutive partitions into a job's output files, by the graph alone. */
public final class OutputFiles {
  // A worker has about 100 partitions, so it owns most of the rows that it writes.
  private static final int MAX_PARTITIONS_PER_FILE = 16;
  private static final long MAX_ROWS_PER_FILE = 1 << 20;

  private OutputFiles() {}

  /**
   * Returns each file's first partition, which is not empty, followed by the partition count. A
   * partition is never split.
   */
  public static int[] computeFirstPartitions(long[] firstVertexIndexes) {
    int partitionCount = firstVertexIndexes.length - 1;
    IntStream.Builder firstPartitions = IntStream.builder();
    int partitionsPerFile = Math.min(MAX_PARTITIONS_PER_FILE, (int) Math.sqrt(partitionCount));
    int first = -partitionsPerFile;
    for (int partition = 0; partition < partitionCount; partition++) {
      long endIndex = firstVertexIndexes[partition + 1];
      if (endIndex > firstVertexIndexes[partition]
          && (partition - first >= partitionsPerFile
              || endIndex - firstVertexIndexes[first] > MAX_ROWS_PER_FILE)) {
        first = partition;
        firstPartitions.add(first);
      }
    }
    return firstPartitions.add(partitionCount).build().toArray();
  }
}
