package org.lorvik.engine.preparation.adjacency;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongToIntFunction;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.SectionKind;

/** Encodes the sections of {@link Adjacency}, one partition at a time. */
public final class AdjacencyWriter implements AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 1 << 20;

  private static final long PACKER_HEAP_BYTES = 16 << 10;

  private record Degrees(SectionPacker section, int vertexCount) {}

  private final BufferManager manager;
  private final SectionWriter writer;
  private final int targetBitCount;
  private final boolean weighted;

  /** The last partitions' degrees, which are written together so that one request reads them. */
  private final ArrayDeque<Degrees> bufferedDegrees = new ArrayDeque<>();

  private final SectionPacker targets;
  private final SectionBuilder weights;
  private long bufferedBytes;
  private int endPartition;
  private long degreesAddress;
  private int vertexCount;
  private long edgeCount;

  public AdjacencyWriter(
      BufferManager manager, SectionWriter writer, int targetBitCount, boolean weighted) {
    this.manager = manager;
    targets = new SectionPacker(manager);
    weights = new SectionBuilder(manager);
    this.writer = writer;
    this.targetBitCount = targetBitCount;
    this.weighted = weighted;
  }

  /** Creates a writer whose TARGETS are empty, but count the edges. */
  static AdjacencyWriter createForDegrees(BufferManager manager, SectionWriter writer) {
    return new AdjacencyWriter(manager, writer, /* targetBitCount= */ 0, /* weighted= */ false);
  }

  public void startPartition(int newVertexCount) {
    vertexCount = newVertexCount;
    edgeCount = 0;
    SectionPacker degrees = new SectionPacker(manager);
    bufferedDegrees.add(new Degrees(degrees, vertexCount));
    degreesAddress = degrees.appendNumbers(vertexCount + 1, Integer.BYTES, 1);
    bufferedBytes += degrees.getSize() + PACKER_HEAP_BYTES;
  }

  /** Adds the next sorted records (source, target). {@code vertexOfSource} gives local indexes. */
  public void addEdges(RecordBatch edges, int start, int end, LongToIntFunction vertexOfSource) {
    for (int first = start; first < end; ) {
      int next = edges.findKeyEnd(first, end);
      addToDegree(vertexOfSource.applyAsInt(edges.keys[first]), next - first);
      first = next;
    }
    if (targetBitCount > 0) {
      appendColumn(edges.values, start, end, targets.getUnpackedSection(), targetBitCount);
    }
    if (weighted) {
      appendColumn(edges.weights, start, end, weights, Long.SIZE);
    }
    edgeCount += end - start;
  }

  /** Adds rows in any order to a writer of {@link #createForDegrees}. */
  void addDegrees(RowBatch rows, long firstIndex) {
    for (int row = 0, start = 0; row < rows.rowCount; start = rows.ends[row++]) {
      addToDegree(rows.keys[row] - firstIndex, rows.ends[row] - start);
    }
    edgeCount += rows.count;
  }

  public void finishPartition(int partition) throws IOException {
    targets.declareFields(SectionWriter.checkElementCount(edgeCount), targetBitCount);
    writer.writePackedSection(targets, SectionKind.TARGETS, partition, edgeCount);
    if (weighted) {
      writer.writeSection(weights, SectionKind.WEIGHTS, partition, edgeCount);
    }
    endPartition = partition + 1;
    if (bufferedBytes >= MAX_BUFFERED_BYTES || endPartition == writer.getEndPartition()) {
      writeDegrees();
    }
  }

  @Override
  public void close() {
    bufferedDegrees.forEach(degrees -> degrees.section().close());
    targets.close();
    weights.close();
  }

  private void addToDegree(long vertex, int count) {
    int index = (int) Objects.checkIndex(vertex, vertexCount);
    NativeMemory.setInt(degreesAddress, index, NativeMemory.getInt(degreesAddress, index) + count);
  }

  private void writeDegrees() throws IOException {
    while (!bufferedDegrees.isEmpty()) {
      int partition = endPartition - bufferedDegrees.size();
      Degrees degrees = bufferedDegrees.remove();
      try (SectionPacker section = degrees.section()) {
        writer.writePackedSection(section, SectionKind.DEGREES, partition, degrees.vertexCount());
      }
    }
    bufferedBytes = 0;
  }

  private void appendColumn(
      long[] column, int start, int end, SectionBuilder section, int bitCount) {
    long oldBytes = Math.ceilDiv(edgeCount * bitCount, Byte.SIZE);
    long newBytes = Math.ceilDiv((edgeCount + end - start) * bitCount, Byte.SIZE);
    long address = section.reserveBytes(newBytes - oldBytes) - oldBytes;
    BitPacking.packValues(column, start, end, address, edgeCount * bitCount, bitCount);
    section.appendReservedBytes(address + newBytes);
  }
}
