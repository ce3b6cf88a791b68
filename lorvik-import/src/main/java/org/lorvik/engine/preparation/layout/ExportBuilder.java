package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.proto.LayoutKey;

/** Divides each partition's remote edges into direct edges and partials. */
public final class ExportBuilder implements AutoCloseable {
  public static final int MIN_PARTIAL_EDGE_COUNT = 6;

  private final LayoutKey key;
  private final PartialSelector selector;
  private final EntryList partialEntries;
  private final ScratchBuffer scratch;

  /** Takes {@code hubs} if and only if the layout is counted. */
  public ExportBuilder(BufferManager manager, LayoutKey key, @Nullable HubTargets hubs) {
    scratch = new ScratchBuffer(manager);
    this.key = key;
    selector = new PartialSelector(manager, hubs);
    partialEntries = new EntryList(manager, key.getWeighted());
  }

  public static boolean hasPartials(LayoutKey key) {
    return key.getCombined() || key.getCounted();
  }

  /**
   * Appends the EXPORTS payload to {@code section} and returns the slot count.
   *
   * @param directEdges the remote edges (source, target), sorted, which it changes
   * @param references receives (target index, {@code firstSlot} + slot), by ascending slot
   */
  long buildExports(
      EntryList directEdges,
      int vertexCount,
      SectionPacker section,
      long firstSlot,
      PartitionShuffle references)
      throws IOException {
    long[] partialTargets =
        hasPartials(key)
            ? selector.extractPartials(directEdges, vertexCount, partialEntries)
            : new long[0];
    long directVertices = scratch.reserveBytes((long) vertexCount * Integer.BYTES);
    int directCount =
        PartitionEdges.isMirrored(key)
            ? listAllVertices(directVertices, vertexCount)
            : convertSourcesToSlots(directEdges, directVertices);
    NativeMemory.copyBytes(
        directVertices,
        appendDirectVertices(section, directCount),
        (long) directCount * Integer.BYTES);
    if (key.getCounted()) {
      appendTargets(section, partialTargets);
    } else {
      addPartialReferences(directEdges, partialTargets, directCount);
    }
    new RowWriter(null, partialEntries, partialTargets.length).appendRows(section, key);
    references.addTransposed(directEdges, firstSlot);
    return (long) directCount + (key.getCombined() ? partialTargets.length : 0);
  }

  @Override
  public void close() {
    selector.close();
    partialEntries.close();
    scratch.close();
  }

  private static int listAllVertices(long directVertices, int vertexCount) {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      NativeMemory.setInt(directVertices, vertex, vertex);
    }
    return vertexCount;
  }

  /** Writes each slot's vertex to {@code directVertices}, and returns their count. */
  private static int convertSourcesToSlots(EntryList directEdges, long directVertices) {
    int slot = -1;
    int previousSource = -1;
    EntryList.Columns columns = directEdges.getColumns();
    for (int edge = 0, end = directEdges.getCount(); edge < end; edge++) {
      int source = columns.getRow(edge);
      slot += (previousSource - source) >>> 31;
      previousSource = source;
      NativeMemory.setInt(directVertices, slot, source);
      columns.setRow(edge, slot);
    }
    return slot + 1;
  }

  private static void addPartialReferences(EntryList directEdges, long[] targets, int firstSlot) {
    int start = directEdges.getCount();
    directEdges.setCount((long) start + targets.length);
    EntryList.Columns columns = directEdges.getColumns();
    for (int partial = 0; partial < targets.length; partial++) {
      columns.setEntry(
          start + partial, firstSlot + partial, targets[partial], SlicedRows.NO_WEIGHT_BITS);
    }
  }

  private static long appendDirectVertices(SectionPacker section, int directCount) {
    section.appendInts(directCount);
    return section.appendNumbers(directCount, Integer.BYTES, 1);
  }

  private static void appendTargets(SectionPacker section, long[] targets) {
    section.appendInts(targets.length);
    long address = section.appendBytes((long) targets.length * Long.BYTES);
    for (int row = 0; row < targets.length; row++) {
      NativeMemory.setLong(address, row, targets[row]);
    }
  }
}
