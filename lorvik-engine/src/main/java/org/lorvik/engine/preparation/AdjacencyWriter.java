package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.Objects;
import java.util.function.LongToIntFunction;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.SectionKind;

/** Encodes the sections of {@link Adjacency}, one partition at a time. */
final class AdjacencyWriter implements AutoCloseable {
  private final SectionWriter writer;
  private final int targetBitCount;
  private final boolean weighted;
  private final SectionBuilder degrees = new SectionBuilder();
  private final SectionBuilder targets = new SectionBuilder();
  private final SectionBuilder weights = new SectionBuilder();
  private long degreesAddress;
  private int vertexCount;
  private long edgeCount;

  AdjacencyWriter(SectionWriter writer, int targetBitCount, boolean weighted) {
    this.writer = writer;
    this.targetBitCount = targetBitCount;
    this.weighted = weighted;
  }

  void startPartition(int newVertexCount) {
    vertexCount = newVertexCount;
    edgeCount = 0;
    degreesAddress = degrees.appendArray((vertexCount + 1L) * Integer.BYTES);
  }

  /** Adds the next sorted records (source, target). {@code vertexOfSource} gives local indexes. */
  void addEdges(RecordBatch edges, int start, int end, LongToIntFunction vertexOfSource) {
    for (int first = start; first < end; ) {
      int next = edges.findKeyEnd(first, end);
      int vertex = Objects.checkIndex(vertexOfSource.applyAsInt(edges.keys[first]), vertexCount);
      NativeMemory.setInt(
          degreesAddress, vertex, NativeMemory.getInt(degreesAddress, vertex) + next - first);
      first = next;
    }
    appendColumn(edges.values, start, end, targets, targetBitCount);
    if (weighted) {
      appendColumn(edges.weights, start, end, weights, Long.SIZE);
    }
    edgeCount += end - start;
  }

  void finishPartition(int partition) throws IOException {
    writer.writeSection(degrees, SectionKind.DEGREES, partition, vertexCount);
    writer.writeSection(targets, SectionKind.TARGETS, partition, edgeCount);
    if (weighted) {
      writer.writeSection(weights, SectionKind.WEIGHTS, partition, edgeCount);
    }
  }

  @Override
  public void close() {
    degrees.close();
    targets.close();
    weights.close();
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
