package org.lorvik.engine.shard;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.storage.Storage;

/**
 * The ids and output values of consecutive partitions. They reach the worker that writes their
 * output file through a rows file: one section with each partition's ids and then its values.
 */
final class OutputRows implements AutoCloseable {
  // One segment per partition with vertices.
  final List<MemorySegment> ids = new ArrayList<>();
  final List<MemorySegment> values = new ArrayList<>();
  private final List<NativeBuffer> buffers = new ArrayList<>();
  private final Storage storage;
  private final String directory;

  OutputRows(Storage storage, String directory) {
    this.storage = storage;
    this.directory = directory;
  }

  void addPartition(Partition partition) {
    addColumns(
        partition.getTopology().getVertices().getIdsAddress(),
        partition.getColumnAddress(0),
        (long) partition.getTopology().getVertexCount() * Long.BYTES);
  }

  void writeFile(int firstPartition) throws IOException {
    try (SectionBuilder section = new SectionBuilder()) {
      section.reserveBytes(2 * ids.stream().mapToLong(MemorySegment::byteSize).sum());
      for (int index = 0; index < ids.size(); index++) {
        long columnBytes = ids.get(index).byteSize();
        long address = section.appendArray(2 * columnBytes);
        NativeMemory.getSegment(address, columnBytes).copyFrom(ids.get(index));
        NativeMemory.getSegment(address + columnBytes, columnBytes).copyFrom(values.get(index));
      }
      section.writeFile(
          storage, getLocation(firstPartition), SectionKind.OUTPUT_ROWS, firstPartition);
    }
  }

  /** Adds the rows file that starts at {@code firstPartition}, and returns the next partition. */
  int readFile(int firstPartition, long[] firstVertexIndexes) throws IOException {
    NativeBuffer section =
        Sections.readSectionFile(
            storage, getLocation(firstPartition), SectionKind.OUTPUT_ROWS, firstPartition);
    buffers.add(section);
    long address = Sections.getPayloadAddress(section.getAddress());
    int partition = firstPartition;
    for (; address < section.getAddress() + section.getSize(); partition++) {
      long columnBytes =
          (firstVertexIndexes[partition + 1] - firstVertexIndexes[partition]) * Long.BYTES;
      addColumns(address, address + columnBytes, columnBytes);
      address += 2 * columnBytes;
    }
    return partition;
  }

  @Override
  public void close() {
    buffers.forEach(NativeBuffer::close);
  }

  private void addColumns(long idsAddress, long valuesAddress, long columnBytes) {
    if (columnBytes > 0) {
      ids.add(NativeMemory.getSegment(idsAddress, columnBytes));
      values.add(NativeMemory.getSegment(valuesAddress, columnBytes));
    }
  }

  private String getLocation(int firstPartition) {
    return directory + "/_rows-" + firstPartition;
  }
}
