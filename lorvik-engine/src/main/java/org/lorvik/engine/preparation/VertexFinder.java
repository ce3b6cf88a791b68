package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;

/** Finds ids among one partition's vertices. Fastest when consecutive searches ascend. */
final class VertexFinder implements AutoCloseable {
  private final NativeBuffer ids;
  private final long address;
  private final int vertexCount;
  private int position;

  VertexFinder(SectionTable table, int partition) throws IOException {
    ids = table.loadVertexIds(partition);
    address = ids.getAddress();
    vertexCount = table.getElementCount(SectionKind.VERTEX_IDS, partition);
  }

  /** Returns the local index of {@code id}, or -1 if the partition does not have it. */
  int findVertex(long id) {
    if (vertexCount == 0) {
      return -1;
    }
    if (id < getId(position)) {
      position = 0;
    }
    // Ids are distinct, so the index advances by at most the difference, and exactly if dense.
    long difference = id - getId(position);
    int high = vertexCount - 1;
    if (difference >= 0 && difference <= high - position) {
      high = position + (int) difference;
      if (getId(high) == id) {
        position = high;
        return high;
      }
    }
    long step = 1;
    for (; step <= high - position && getId(position + step) <= id; step *= 2) {
      position += (int) step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (step <= high - position && getId(position + step) <= id) {
        position += (int) step;
      }
    }
    return getId(position) == id ? position : -1;
  }

  @Override
  public void close() {
    ids.close();
  }

  private long getId(long index) {
    return NativeMemory.getLong(address, index);
  }
}
