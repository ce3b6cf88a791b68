package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.Objects;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;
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
  private long pendingBits;
  private int pendingBitCount;

  AdjacencyWriter(SectionWriter writer, int targetBitCount, boolean weighted) {
    this.writer = writer;
    this.targetBitCount = targetBitCount;
    this.weighted = weighted;
  }

  void startPartition(int newVertexCount) {
    vertexCount = newVertexCount;
    edgeCount = 0;
    pendingBits = 0;
    pendingBitCount = 0;
    degreesAddress = degrees.appendArray((vertexCount + 1L) * Integer.BYTES);
  }

  /** Adds the next edge in sorted order. */
  void addEdge(int vertex, long target, long weightBits) {
    Objects.checkIndex(vertex, vertexCount);
    NativeMemory.setInt(degreesAddress, vertex, NativeMemory.getInt(degreesAddress, vertex) + 1);
    pendingBits |= target << pendingBitCount;
    pendingBitCount += targetBitCount;
    targets.appendBytes(pendingBits, pendingBitCount >>> 3);
    pendingBits >>>= pendingBitCount & ~7;
    pendingBitCount &= 7;
    if (weighted) {
      weights.appendBytes(weightBits, Long.BYTES);
    }
    edgeCount++;
  }

  void finishPartition(int partition) throws IOException {
    targets.appendBytes(pendingBits, Math.ceilDiv(pendingBitCount, Byte.SIZE));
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
}
