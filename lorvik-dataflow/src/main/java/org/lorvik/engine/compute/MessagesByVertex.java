package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.memory.ScratchBuffer;

/** One partition's point-to-point values, grouped by target with a stable counting sort. */
public final class MessagesByVertex implements AutoCloseable {
  private final ScratchBuffer scratch = new ScratchBuffer();
  private long values;
  private int[] offsets = new int[0];

  /** Groups {@code runs}, and marks their targets as received in {@code reader}. */
  public void sortRuns(List<MessageRun> runs, PartitionTopology topology, ChannelReader reader) {
    int vertexCount = topology.getVertexCount();
    long firstVertexIndex = topology.getFirstVertexIndex();
    if (offsets.length < vertexCount + 2) {
      offsets = new int[vertexCount + 2];
    }
    Arrays.fill(offsets, 0, vertexCount + 2, 0);
    for (MessageRun run : runs) {
      for (int index = 0; index < run.count(); index++) {
        int vertex = (int) (getLong(run.keys(), index) - firstVertexIndex);
        offsets[vertex + 2]++;
        reader.markReceived(vertex);
      }
    }
    for (int index = 2; index < vertexCount + 2; index++) {
      offsets[index] += offsets[index - 1];
    }
    values = scratch.reserveLongs(offsets[vertexCount + 1]);
    for (MessageRun run : runs) {
      for (int index = 0; index < run.count(); index++) {
        int vertex = (int) (getLong(run.keys(), index) - firstVertexIndex);
        setLong(values, offsets[vertex + 1]++, getLong(run.values(), index));
      }
    }
  }

  /** Returns the address of a vertex's values, which end at the next vertex's. */
  public long getAddress(int vertex) {
    return values + (long) offsets[vertex] * Long.BYTES;
  }

  public int getCount(int vertex) {
    return offsets[vertex + 1] - offsets[vertex];
  }

  @Override
  public void close() {
    scratch.close();
  }
}
