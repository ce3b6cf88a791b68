package org.lorvik.engine.graph;

import java.io.IOException;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.SectionKind;

/** The ids and out-degrees of one partition's vertices. */
public final class VertexTable implements AutoCloseable {
  private final OwnedBuffers buffers;
  private final int vertexCount;

  private final BufferGroup idsGroup;
  private final BufferGroup outDegreesGroup;
  private final long outDegreesAddress;

  // Delta-coded until their first use, since many programs need ids only for the output.
  private NativeBuffer ids;
  private volatile long idsAddress;

  VertexTable(OwnedBuffers buffers, SectionTable table, SectionTable outEdges, int partition)
      throws IOException {
    this.buffers = buffers;
    vertexCount = table.getVertexCount(partition);
    ids = buffers.addBuffer(table.loadSection(table.getPartitionIdKind(), partition));
    idsGroup = buffers.groupNewBuffers();
    outDegreesAddress = buffers.loadPayload(outEdges, SectionKind.DEGREES, partition);
    outDegreesGroup = buffers.groupNewBuffers();
  }

  public int getVertexCount() {
    return vertexCount;
  }

  /** Returns the address of one int64 per vertex, ascending. */
  public long getIdsAddress() {
    idsGroup.pinInWorkingSet();
    return idsAddress != 0 ? idsAddress : decodeIds();
  }

  /** Returns the address of one int32 per vertex. */
  public long getOutDegreesAddress() {
    outDegreesGroup.pinInWorkingSet();
    return outDegreesAddress;
  }

  public BufferGroup getIdsGroup() {
    return idsGroup;
  }

  /** Lets the sections be evicted after this thread's working set. Their getters then pin them. */
  public void makeEvictable() {
    buffers.transferPins();
  }

  @Override
  public void close() {
    buffers.freeBuffers();
  }

  private synchronized long decodeIds() {
    if (idsAddress == 0) {
      NativeBuffer decoded = DeltaCoding.decodeValues(ids, vertexCount).sealContent();
      buffers.replaceBuffer(ids, idsGroup.addBuffer(decoded));
      ids = decoded;
      idsAddress = decoded.getAddress();
    }
    return idsAddress;
  }
}
