package org.lorvik.engine.graph;

import java.util.List;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.LayoutMemory;
import org.lorvik.engine.proto.SectionKind;

/** Estimates the memory that a program needs for each partition of a finished graph. */
public final class PartitionMemory {
  private final StoredGraph graph;
  private final GraphRequirements requirements;
  private final List<LayoutKey> layoutKeys;
  private final List<LayoutKey> edgeLists;

  public PartitionMemory(StoredGraph graph, GraphRequirements requirements) {
    this.graph = graph;
    this.requirements = requirements;
    this.layoutKeys =
        requirements.getLayoutsList().stream().map(graph::normalizeKey).distinct().toList();
    this.edgeLists =
        requirements.getEdgeListsList().stream()
            .map(graph::normalizeKey)
            .flatMap(
                key ->
                    StoredGraph.splitDirection(key.getDirection()).stream()
                        .map(
                            outOrIn ->
                                key.toBuilder()
                                    .setDirection(outOrIn)
                                    .clearCombined()
                                    .clearCounted()
                                    .clearFactored()
                                    .build()))
            .distinct()
            .toList();
  }

  public long estimateBytes(int partition) {
    long bytesPerVertex = (long) Long.BYTES + requirements.getStateBytesPerVertex();
    long bytesPerEdge = requirements.getStateBytesPerEdge();
    SectionTable vertices = graph.getAdjacencyTable(EdgeDirection.OUT);
    long bytes =
        bytesPerVertex * vertices.getVertexCount(partition)
            + graph.getIdBytes(partition)
            + vertices.getSectionBytes(SectionKind.DEGREES, partition);
    for (LayoutKey key : edgeLists) {
      SectionTable table = graph.getAdjacencyTable(key.getDirection());
      bytes +=
          table.getSectionBytes(SectionKind.DEGREES, partition)
              + table.getSectionBytes(SectionKind.TARGETS, partition)
              + bytesPerEdge * table.getElementCount(SectionKind.TARGETS, partition)
              + (key.getWeighted() ? table.getSectionBytes(SectionKind.WEIGHTS, partition) : 0);
    }
    for (LayoutKey key : layoutKeys) {
      SectionTable table = graph.getLayoutTable(key);
      bytes +=
          table.getSectionBytes(SectionKind.EXPORTS, partition)
              + table.getSectionBytes(SectionKind.ROWS, partition);
    }
    return bytes + estimateChannelBytes(partition);
  }

  /** Channels with the same layout share its sections, but each has its own slots and ghosts. */
  private long estimateChannelBytes(int partition) {
    long bytes = 0;
    for (LayoutMemory memory : requirements.getLayoutMemoryList()) {
      LayoutKey key = graph.normalizeKey(memory.getLayout());
      SectionTable table = graph.getLayoutTable(key);
      long slotCount = table.getElementCount(SectionKind.EXPORTS, partition);
      long ghostCount = table.getElementCount(SectionKind.GHOSTS, partition);
      long entryCount = table.getElementCount(SectionKind.ROWS, partition);
      bytes += memory.getBytesPerExportSlot() * slotCount + memory.getBytesPerGhost() * ghostCount;
      if (key.getDirection() != EdgeDirection.BOTH && !graph.isUndirected()) {
        bytes += memory.getBytesPerAsymmetricEntry() * entryCount;
      }
    }
    return bytes;
  }
}
