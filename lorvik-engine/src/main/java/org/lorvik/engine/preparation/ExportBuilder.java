package org.lorvik.engine.preparation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;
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

  private long groupTarget = -1;
  private long groupSize;
  private long groupSourceCount;
  private long previousSource;
  private int nextPartial;
  private long maxPartialEntry;

  /** Takes {@code hubs} if and only if the layout is counted. */
  ExportBuilder(LayoutKey key, @Nullable HubTargets hubs, int vertexCount) {
    this.key = key;
    this.hubs = hubs;
    slots = new IntArray(vertexCount);
    partials = new RecordBuffer(false, Long.MAX_VALUE);
  }

  /**
   * Appends the EXPORTS payload to {@code section} and returns the slot count.
   *
   * @param edges records (target index, local source), sorted if the layout has partials
   * @param references receives (target index, {@code firstSlot} + slot)
   */
  long buildExports(
      RecordSource edges, SectionBuilder section, long firstSlot, RecordSink references)
      throws IOException {
    if (key.getCombined() || key.getCounted()) {
      edges.scanRecords((target, vertex, _) -> countEdge(target, vertex));
      countEdge(-1, -1);
    }
    edges.scanRecords(
        (target, vertex, _) -> {
          if (isPartial(target)) {
            maxPartialEntry = Math.max(maxPartialEntry, vertex + 1);
          } else {
            slots.setValue((int) vertex, 1);
          }
        });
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
      nextPartial = 0;
      try (RowWriter rows = new RowWriter(section, key, lengths, maxPartialEntry)) {
        edges.scanRecords(
            (target, vertex, weight) -> {
              if (isPartial(target)) {
                rows.addEntry(nextPartial, (int) vertex + 1, weight);
              } else {
                references.addRecord(target, firstSlot + slots.getValue((int) vertex), weight);
              }
            });
      }
    }
    return (long) directCount + (key.getCombined() ? partials.getCount() : 0);
  }

  @Override
  public void close() {
    slots.close();
    partials.close();
  }

  private void countEdge(long target, long vertex) {
    if (target != groupTarget) {
      if (hubs == null
          ? groupSize >= MIN_PARTIAL_EDGE_COUNT
          : hubs.isCounted(groupTarget, groupSourceCount, slots.getLength())) {
        partials.addRecord(groupTarget, groupSize, RecordSink.UNIT_WEIGHT);
      }
      groupTarget = target;
      groupSize = 0;
      groupSourceCount = 0;
    }
    groupSourceCount += groupSize == 0 || vertex != previousSource ? 1 : 0;
    previousSource = vertex;
    groupSize++;
  }

  /** Advances {@link #nextPartial} to {@code target}, and returns whether it has a partial. */
  private boolean isPartial(long target) {
    while (nextPartial < partials.getCount() && partials.getKey(nextPartial) < target) {
      nextPartial++;
    }
    return nextPartial < partials.getCount() && partials.getKey(nextPartial) == target;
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
