package org.lorvik.engine.preparation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordBuffer;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.proto.LayoutKey;

/** Divides one partition's remote edges into direct edges and partials. */
final class ExportBuilder implements AutoCloseable {
  static final int MIN_PARTIAL_EDGE_COUNT = 6;

  private final LayoutKey key;
  private final @Nullable HubTargets hubs;

  /** Records (target, edge count), ascending. */
  private final RecordBuffer partials;

  /** Per vertex: first whether it has a direct edge, and then its slot. */
  private final IntArray slots;

  private final RecordBatch partialEdges = new RecordBatch();

  private long groupTarget = -1;
  private long groupSize;
  private long groupSourceCount;
  private long previousSource;
  private int nextPartial;
  private long nextPartialTarget;
  private long maxPartialEntry;

  /** Takes {@code hubs} if and only if the layout is counted. */
  ExportBuilder(LayoutKey key, @Nullable HubTargets hubs, int vertexCount) {
    this.key = key;
    this.hubs = hubs;
    slots = new IntArray(vertexCount);
    partials = new RecordBuffer(false, Long.MAX_VALUE);
  }

  static boolean hasPartials(LayoutKey key) {
    return key.getCombined() || key.getCounted();
  }

  /**
   * Appends the EXPORTS payload to {@code section} and returns the slot count.
   *
   * @param edges records (target index, local source), sorted if the layout has partials
   * @param references receives (target index, {@code firstSlot} + slot)
   */
  long buildExports(
      RecordSource edges, SectionBuilder section, long firstSlot, RecordSorter references)
      throws IOException {
    if (hasPartials(key)) {
      edges.scanBatches(this::countEdges);
      finishGroup();
    }
    scanDividedEdges(edges, this::markDirectVertices, this::updateMaxPartialEntry);
    int directCount = appendDirectVertices(section);
    long partialWeight = key.getWeighted() ? SlicedRows.NO_WEIGHT_BITS : RecordSink.UNIT_WEIGHT;
    try (IntArray lengths = new IntArray(partials.getCount())) {
      for (int row = 0; row < partials.getCount(); row++) {
        lengths.setValue(row, SectionWriter.checkElementCount(partials.getValue(row)));
        if (key.getCombined()) {
          references.addRecord(partials.getKey(row), firstSlot + directCount + row, partialWeight);
        }
      }
      if (key.getCounted()) {
        appendTargets(section);
      }
      try (RowWriter rows = new RowWriter(section, key, lengths, maxPartialEntry)) {
        scanDividedEdges(
            edges,
            batch -> {
              convertVerticesToSlots(batch, firstSlot);
              references.addBatch(batch);
            },
            batch -> rows.addEntries(batch, 0));
      }
    }
    return (long) directCount + (key.getCombined() ? partials.getCount() : 0);
  }

  @Override
  public void close() {
    slots.close();
    partials.close();
  }

  private void countEdges(RecordBatch edges) {
    // Most groups are too small for a partial, and end without a branch.
    long minSize = hubs == null ? MIN_PARTIAL_EDGE_COUNT : 1;
    for (int index = 0; index < edges.count; index++) {
      long sameTargetMask = ((edges.keys[index] - groupTarget) - 1) >> 63;
      if ((groupSize & ~sameTargetMask) >= minSize) {
        finishGroup();
      }
      long sameSourceMask = sameTargetMask & ((edges.values[index] - previousSource) - 1) >> 63;
      groupTarget = edges.keys[index];
      previousSource = edges.values[index];
      groupSize = (groupSize & sameTargetMask) + 1;
      groupSourceCount = (groupSourceCount & sameTargetMask) + 1 + sameSourceMask;
    }
  }

  private void finishGroup() {
    if (hubs == null
        ? groupSize >= MIN_PARTIAL_EDGE_COUNT
        : hubs.isCounted(groupTarget, groupSourceCount, slots.getLength())) {
      partials.addRecord(groupTarget, groupSize, RecordSink.UNIT_WEIGHT);
    }
  }

  /** Passes on the direct edges unchanged, and the others as (partial, entry). */
  private void scanDividedEdges(RecordSource edges, BatchSink directSink, BatchSink partialSink)
      throws IOException {
    nextPartial = -1;
    nextPartialTarget = -1;
    edges.scanBatches(
        batch -> {
          movePartialEdges(batch);
          batch.flushRecords(directSink);
          partialEdges.flushRecords(partialSink);
        });
  }

  private void movePartialEdges(RecordBatch edges) {
    int directCount = 0;
    int partialCount = 0;
    for (int index = 0; index < edges.count; index++) {
      long target = edges.keys[index];
      if (target > nextPartialTarget) {
        nextPartial++;
        nextPartialTarget =
            nextPartial < partials.getCount() ? partials.getKey(nextPartial) : Long.MAX_VALUE;
      }
      if (target == nextPartialTarget) {
        partialEdges.setRecord(
            partialCount++, nextPartial, edges.values[index] + 1, edges.weights[index]);
      } else {
        edges.setRecord(directCount++, target, edges.values[index], edges.weights[index]);
      }
    }
    edges.count = directCount;
    partialEdges.count = partialCount;
  }

  private void markDirectVertices(RecordBatch edges) {
    for (int index = 0; index < edges.count; index++) {
      slots.setValue((int) edges.values[index], 1);
    }
  }

  private void updateMaxPartialEntry(RecordBatch entries) {
    for (int index = 0; index < entries.count; index++) {
      maxPartialEntry = Math.max(maxPartialEntry, entries.values[index]);
    }
  }

  private void convertVerticesToSlots(RecordBatch edges, long firstSlot) {
    for (int index = 0; index < edges.count; index++) {
      edges.values[index] = firstSlot + slots.getValue((int) edges.values[index]);
    }
  }

  private void appendTargets(SectionBuilder section) {
    section.appendInts(partials.getCount());
    long address = section.appendArray((long) partials.getCount() * Long.BYTES);
    for (int row = 0; row < partials.getCount(); row++) {
      NativeMemory.setLong(address, row, partials.getKey(row));
    }
  }

  private int appendDirectVertices(SectionBuilder section) {
    int directCount = 0;
    for (int vertex = 0; vertex < slots.getLength(); vertex++) {
      directCount += slots.getValue(vertex);
    }
    section.appendInts(directCount);
    long address = section.appendArray((long) directCount * Integer.BYTES);
    for (int vertex = 0, slot = 0; slot < directCount; vertex++) {
      if (slots.getValue(vertex) != 0) {
        NativeMemory.setInt(address, slot, vertex);
        slots.setValue(vertex, slot++);
      }
    }
    return directCount;
  }
}
