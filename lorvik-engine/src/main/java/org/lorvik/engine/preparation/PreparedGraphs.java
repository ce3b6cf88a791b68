package org.lorvik.engine.preparation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.SectionKind;

/** Estimates the cost and the memory of each partition of a finished graph. */
final class PreparedGraphs {
  private static final long BYTES_PER_EXPORT_SLOT = 16;
  private static final long BYTES_PER_IMPORT = 24;

  private PreparedGraphs() {}

  static PreparedGraph describeGraph(TaskContext context, ByteString descriptor)
      throws IOException {
    StoredGraph graph = StoredGraph.open(context.storage(), descriptor);
    GraphRequirements requirements = context.requirements();
    List<SectionTable> layouts =
        requirements.getLayoutsList().stream().map(graph::getLayoutTable).distinct().toList();
    List<LayoutKey> edgeLists =
        requirements.getEdgeListsList().stream()
            .map(graph::normalizeKey)
            .flatMap(
                key ->
                    StoredGraph.splitDirection(key.getDirection()).stream()
                        .map(
                            outOrIn ->
                                key.toBuilder().setDirection(outOrIn).clearCombined().build()))
            .distinct()
            .toList();
    SectionTable vertices = graph.getAdjacencyTable(EdgeDirection.OUT);
    long bytesPerVertex = (long) Long.BYTES + requirements.getStateBytesPerVertex();
    PreparedGraph.Builder result =
        PreparedGraph.newBuilder()
            .setGraphDescriptor(descriptor)
            .setVertexCount(graph.getVertexCount())
            .setEdgeCount(graph.getEdgeCount());
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      long bytes =
          bytesPerVertex * vertices.getElementCount(SectionKind.VERTEX_IDS, partition)
              + vertices.getSectionBytes(SectionKind.DEGREES, partition);
      for (LayoutKey key : edgeLists) {
        SectionTable table = graph.getAdjacencyTable(key.getDirection());
        bytes +=
            table.getSectionBytes(SectionKind.DEGREES, partition)
                + table.getSectionBytes(SectionKind.TARGETS, partition)
                + (key.getWeighted() ? table.getSectionBytes(SectionKind.WEIGHTS, partition) : 0);
      }
      for (SectionTable table : layouts) {
        bytes +=
            table.getSectionBytes(SectionKind.EXPORTS, partition)
                + table.getSectionBytes(SectionKind.IMPORTS, partition)
                + table.getSectionBytes(SectionKind.ROWS, partition)
                + BYTES_PER_EXPORT_SLOT * table.getElementCount(SectionKind.EXPORTS, partition)
                + BYTES_PER_IMPORT * table.getElementCount(SectionKind.IMPORTS, partition);
      }
      result.addPartitionCosts(getCost(graph, partition)).addPartitionMemoryBytes(bytes);
    }
    return result.build();
  }

  /** Returns a partition's out-edges plus vertices. */
  static long getCost(StoredGraph graph, int partition) {
    SectionTable table = graph.getAdjacencyTable(EdgeDirection.OUT);
    return (long) table.getElementCount(SectionKind.TARGETS, partition)
        + table.getElementCount(SectionKind.VERTEX_IDS, partition);
  }
}
