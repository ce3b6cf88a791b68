package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;

import org.lorvik.engine.memory.CompilationBarrier;

/**
 * Loads the state of a partition's few active vertices before they run. Each misses the cache, and
 * these loops have no unpredictable branch, so their misses overlap. See journal/eager-delivery.md.
 */
final class VertexPrefetcher {
  private static final int MIN_ACTIVE_COUNT = 4;
  private static final int MIN_VERTICES_PER_ACTIVE_VERTEX = 8;

  private final ChannelReader[] readers;
  // The cache holds the lines of this many vertices.
  private final int[] vertices = new int[1024];

  // Keeps the compiler from removing the loads.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  VertexPrefetcher(ChannelReader[] readers) {
    this.readers = readers;
  }

  void prefetchVertices(Partition partition, int activeCount) {
    int maxCount = partition.getTopology().getVertexCount() / MIN_VERTICES_PER_ACTIVE_VERTEX;
    if (activeCount >= MIN_ACTIVE_COUNT && activeCount <= Math.min(maxCount, vertices.length)) {
      CompilationBarrier.runSeparately(() -> loadState(partition, activeCount));
    }
  }

  private void loadState(Partition partition, int count) {
    long activeBits = partition.getActiveBitsAddress();
    for (int word = 0, index = 0; index < count; word++) {
      for (long bits = getLong(activeBits, word); bits != 0; bits &= bits - 1) {
        vertices[index++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    long values = partition.getColumnAddress(0);
    long degrees = partition.getTopology().getVertices().getOutDegreesAddress();
    ChangedBlocks blocks = partition.getChangedBlocks();
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int vertex = vertices[index];
      sum += getLong(values, vertex) + getInt(degrees, vertex) + blocks.getLastSuperstep(vertex);
    }
    for (ChannelReader reader : readers) {
      if (reader instanceof MonotoneReader monotone) {
        sum += monotone.eagerDelivery.prefetchRows(vertices, count);
      }
    }
    prefetchSum = sum;
  }
}
