package org.lorvik.engine.graph;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.SectionKind;

/**
 * What one partition exports and gathers for messages that flow in one direction.
 *
 * <p>Row entries index a scratch array: 0 is padding, 1 to n are the partition's own vertices, and
 * the ghosts follow in order. A row's entries ascend, with ties ordered by weight bits.
 *
 * <p>EXPORTS holds the direct count, the direct vertices and the rows of the partials, which a
 * counted layout precedes with their count and targets. GHOSTS is a {@link GhostSection}. ROWS
 * holds one row per vertex.
 */
public final class PartitionLayout implements AutoCloseable {
  private final OwnedBuffers buffers;
  private final BufferGroup exportsGroup;
  private final BufferGroup rowsGroup;
  private final int directCount;
  private final long directVerticesAddress;
  private final int ghostCount;
  private final @Nullable SlicedRows partials;
  private final long countedTargetsAddress;
  private final @Nullable PlainRows countedRows;
  private final @Nullable SlicedRows slicedRows;
  private final @Nullable PlainRows plainRows;

  PartitionLayout(OwnedBuffers buffers, SectionTable table, int partition, LayoutKey key)
      throws IOException {
    this.buffers = buffers;
    long exportsAddress = loadPayload(table, SectionKind.EXPORTS, partition, key);
    exportsGroup = buffers.groupNewBuffers();
    directCount = NativeMemory.getInt(exportsAddress, 0);
    directVerticesAddress = exportsAddress + Sections.alignSize(Integer.BYTES);
    long partialsAddress = findPartials(exportsAddress);
    partials = key.getCombined() ? readRows(partialsAddress, key) : null;
    countedTargetsAddress = partialsAddress + Sections.alignSize(Integer.BYTES);
    countedRows =
        key.getCounted()
            ? new PlainRows(
                countedTargetsAddress
                    + Sections.alignSize(
                        (long) NativeMemory.getInt(partialsAddress, 0) * Long.BYTES),
                false)
            : null;
    ghostCount = table.getElementCount(SectionKind.GHOSTS, partition);
    long rowsAddress = loadPayload(table, SectionKind.ROWS, partition, key);
    rowsGroup = buffers.groupNewBuffers();
    slicedRows = key.getCombined() ? readRows(rowsAddress, key) : null;
    plainRows = key.getCombined() ? null : new PlainRows(rowsAddress, key.getWeighted());
  }

  /** Returns the number of vertices with a direct edge to another partition. */
  public int getDirectCount() {
    return directCount;
  }

  /** Returns the address of the ascending int32 local vertices of the first export slots. */
  public long getDirectVerticesAddress() {
    exportsGroup.pinInWorkingSet();
    return directVerticesAddress;
  }

  /**
   * Returns the export slots after the direct ones: a row per remote target with 6 or more edges
   * from this partition, ascending by target.
   */
  public SlicedRows getPartials() {
    exportsGroup.pinInWorkingSet();
    return Objects.requireNonNull(partials, "the layout is not combined");
  }

  /** Returns a row per remote target whose messages this partition counts. They have no slots. */
  public PlainRows getCountedRows() {
    exportsGroup.pinInWorkingSet();
    return Objects.requireNonNull(countedRows, "the layout is not counted");
  }

  /** Returns the address of the ascending int64 dense index of each counted row's target. */
  public long getCountedTargetsAddress() {
    exportsGroup.pinInWorkingSet();
    return countedTargetsAddress;
  }

  public int getGhostCount() {
    return ghostCount;
  }

  public boolean hasCountedRows() {
    return countedRows != null && countedRows.getRowCount() > 0;
  }

  public SlicedRows getSlicedRows() {
    rowsGroup.pinInWorkingSet();
    return Objects.requireNonNull(slicedRows, "the layout is not combined");
  }

  public PlainRows getPlainRows() {
    rowsGroup.pinInWorkingSet();
    return Objects.requireNonNull(plainRows, "the layout is combined");
  }

  /** Lets the sections be evicted after this thread's working set. Their getters then pin them. */
  public void makeEvictable() {
    buffers.transferPins();
  }

  @Override
  public void close() {
    buffers.freeBuffers();
  }

  private static SlicedRows readRows(long address, LayoutKey key) {
    return key.getFactored()
        ? SlicedRows.readFactored(address)
        : new SlicedRows(address, key.getWeighted());
  }

  private static long findPartials(long exportsAddress) {
    return exportsAddress
        + Sections.alignSize(Integer.BYTES)
        + Sections.alignSize((long) NativeMemory.getInt(exportsAddress, 0) * Integer.BYTES);
  }

  /** Loads a section that ends with rows, and packs them if an earlier release has stored them. */
  private long loadPayload(SectionTable table, SectionKind kind, int partition, LayoutKey key)
      throws IOException {
    long payload = buffers.loadPayload(table, kind, partition);
    long rows = kind == SectionKind.EXPORTS ? findPartials(payload) : payload;
    if (!key.getCombined() || !UnpackedSlices.isUnpacked(rows)) {
      return payload;
    }
    try (NativeBuffer _ = buffers.removeLastBuffer()) {
      UnpackedSlices.packRows(
          table.bufferManager,
          rows,
          key.getWeighted(),
          size -> {
            NativeBuffer packed =
                buffers.addBuffer(table.bufferManager.allocateBuffer(rows - payload + size));
            packed.getSegment().fill((byte) 0);
            NativeMemory.copyBytes(payload, packed.getAddress(), rows - payload);
            return packed.getAddress() + rows - payload;
          });
    }
    return buffers.getLastBuffer().getAddress();
  }
}
