package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.BitSet;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.EdgeSlice;

/**
 * Reads the edges of a task's slices with the text of their string ids. If a slice's strings exceed
 * the task's memory, each half of its edges loads only its own.
 */
public final class StringEdges {
  /** Receives the edge at {@code index} of {@code edges}, whose records are vertex ids. */
  public interface Sink {
    void addEdge(RecordBatch edges, int index, byte[] source, byte[] target) throws IOException;
  }

  private final DerivationTask task;
  private final EdgeSlice slice;
  private final IndexSet endpoints;

  /** Per ordinal, the offset of its string. */
  private final NativeBuffer offsets;

  private final BitSet usedOrdinals = new BitSet();
  private final RecordBatch batch = new RecordBatch();
  private int responseOrdinal;

  private StringEdges(
      DerivationTask task, EdgeSlice slice, IndexSet endpoints, NativeBuffer offsets) {
    this.task = task;
    this.slice = slice;
    this.endpoints = endpoints;
    this.offsets = offsets;
    usedOrdinals.set(0, endpoints.getIndexCount());
  }

  /** An import needs most of its memory for the sort. */
  static long getMaxBytes(DerivationTask task) {
    return task.task.getMemoryBytes(task.step.hasEdgeList() ? 4 : 1);
  }

  public static void scanEdges(DerivationTask task, Sink sink) throws IOException {
    for (EdgeSlice slice : VertexLookup.listOwnSlices(task, DerivationTask.INPUT)) {
      try (IndexSet endpoints = IndexSet.readRequests(task, slice);
          NativeBuffer offsets =
              task.task
                  .getBufferManager()
                  .allocateBuffer((endpoints.getIndexCount() + 1L) * Long.BYTES)) {
        new StringEdges(task, slice, endpoints, offsets)
            .scanRange(slice.getFirstEdge(), slice.getEndEdge(), sink);
      }
    }
  }

  private void scanRange(long firstEdge, long endEdge, Sink sink) throws IOException {
    try (PackedStrings strings = new PackedStrings(task.task.getBufferManager())) {
      if (loadStrings(strings, endEdge - firstEdge > 1 ? getMaxBytes(task) : Long.MAX_VALUE)) {
        scanIndexes(firstEdge, endEdge, edges -> passEdges(edges, strings, sink));
        return;
      }
    }
    long[] bounds = {firstEdge, (firstEdge + endEdge) >>> 1, endEdge};
    for (int half = 0; half < 2; half++) {
      usedOrdinals.clear();
      scanIndexes(
          bounds[half],
          bounds[half + 1],
          edges -> {
            for (int index = 0; index < edges.count; index++) {
              usedOrdinals.set(endpoints.getOrdinal(edges.keys[index]));
              usedOrdinals.set(endpoints.getOrdinal(edges.values[index]));
            }
          });
      scanRange(bounds[half], bounds[half + 1], sink);
    }
  }

  /** Returns false if the used strings exceed {@code maxBytes}. */
  private boolean loadStrings(PackedStrings strings, long maxBytes) throws IOException {
    responseOrdinal = 0;
    NativeMemory.setLong(offsets.getAddress(), 0, 0);
    task.readBatches(
        task.stage.getData().getResponseRunsList(),
        slice.getKey(),
        slice.getKey() + 1,
        records -> {
          for (int index = 0; index < records.count && strings.getSize() <= maxBytes; index++) {
            if (usedOrdinals.get(responseOrdinal)) {
              strings.addRecord(records.values[index], records.weights[index]);
            }
            if (PackedStrings.endsString(records.weights[index])) {
              NativeMemory.setLong(offsets.getAddress(), ++responseOrdinal, strings.getSize());
            }
          }
        });
    return strings.getSize() <= maxBytes;
  }

  private void scanIndexes(long firstEdge, long endEdge, BatchSink sink) throws IOException {
    try (EdgeCursor edges = new EdgeCursor(task, slice.getGraph(), firstEdge, endEdge)) {
      while (edges.readBatch(batch)) {
        sink.addBatch(batch);
      }
    }
  }

  private void passEdges(RecordBatch edges, PackedStrings strings, Sink sink) throws IOException {
    for (int start = 0, end; start < edges.count; start = end) {
      end = edges.findKeyEnd(start, edges.count);
      byte[] source = getString(strings, edges.keys[start]);
      for (int index = start; index < end; index++) {
        sink.addEdge(edges, index, source, getString(strings, edges.values[index]));
      }
    }
  }

  private byte[] getString(PackedStrings strings, long vertexIndex) {
    return strings.getString(
        NativeMemory.getLong(offsets.getAddress(), endpoints.getOrdinal(vertexIndex)));
  }
}
