package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.EdgeSlice;

/**
 * Reads the edges of a task's slices, with each endpoint replaced by its {@link VertexLookup}
 * value.
 */
public final class MappedEdges implements AutoCloseable {
  private final DerivationTask task;
  private final Iterator<EdgeSlice> slices;
  private @Nullable EdgeCursor edges;
  private @Nullable IndexSet endpoints;
  private NativeBuffer values = NativeBuffer.createEmpty();
  private int valueCount;

  public MappedEdges(DerivationTask task, int graph) {
    this.task = task;
    slices = VertexLookup.listOwnSlices(task, graph).iterator();
  }

  public static void scanEdges(DerivationTask task, int graph, BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    try (MappedEdges edges = new MappedEdges(task, graph)) {
      while (edges.readBatch(batch)) {
        sink.addBatch(batch);
      }
    }
  }

  /** Replaces the records of {@code batch}, or returns false after the last edge. */
  public boolean readBatch(RecordBatch batch) throws IOException {
    while (edges == null || !edges.readBatch(batch)) {
      if (!slices.hasNext()) {
        batch.count = 0;
        return false;
      }
      startSlice(slices.next());
    }
    if (endpoints != null) {
      endpoints.convertToOrdinals(batch.keys, batch.count);
      endpoints.convertToOrdinals(batch.values, batch.count);
    }
    gatherValues(batch.keys, batch.count, values.getAddress());
    gatherValues(batch.values, batch.count, values.getAddress());
    return true;
  }

  @Override
  public void close() {
    if (edges != null) {
      edges.close();
      edges = null;
    }
    if (endpoints != null) {
      endpoints.close();
      endpoints = null;
    }
    values.close();
    values = NativeBuffer.createEmpty();
  }

  private static void gatherValues(long[] column, int count, long valuesAddress) {
    for (int index = 0; index < count; index++) {
      column[index] = NativeMemory.getLong(valuesAddress, column[index]);
    }
  }

  private void startSlice(EdgeSlice slice) throws IOException {
    close();
    edges = new EdgeCursor(task, slice.getGraph(), slice.getFirstEdge(), slice.getEndEdge());
    if (!slice.hasRequests()) {
      values =
          task.task
              .getBufferManager()
              .allocateLongs(
                  (int) task.getGraph(slice.getGraph()).getVertexCount(), VertexLookup.NO_VALUE);
      VertexLookup.loadValues(task, task.getFirstKey(slice.getGraph()), values);
      return;
    }
    endpoints = IndexSet.readRequests(task, slice);
    int expectedCount = endpoints.getIndexCount();
    values = task.task.getBufferManager().allocateBuffer((long) expectedCount * Long.BYTES);
    valueCount = 0;
    task.readBatches(
        task.stage.getData().getResponseRunsList(),
        slice.getKey(),
        slice.getKey() + 1,
        batch -> {
          MemorySegment.copy(
              batch.values,
              0,
              values.getSegment(),
              ValueLayout.JAVA_LONG_UNALIGNED,
              (long) valueCount * Long.BYTES,
              batch.count);
          valueCount += batch.count;
        });
    if (valueCount != expectedCount) {
      throw new IllegalStateException(
          "slice %x received %d values, expected %d"
              .formatted(slice.getKey(), valueCount, expectedCount));
    }
  }
}
