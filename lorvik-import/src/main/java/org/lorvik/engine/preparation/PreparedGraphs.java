package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.PartitionMemory;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.layout.ExportBuilder;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.SectionKind;

/** Estimates the cost and the memory of each partition of a finished graph. */
final class PreparedGraphs {

  /** The estimated work for a vertex, an export slot or a ghost, in row entries. */
  private static final long COST_PER_VALUE = 4;

  private PreparedGraphs() {}

  static PreparedGraph describeGraph(PreparationTask planner, GraphDescriptor descriptor)
      throws IOException {
    StoredGraph graph = planner.openGraph(descriptor);
    GraphRequirements requirements = planner.getContext().requirements();
    List<LayoutKey> layoutKeys =
        requirements.getLayoutsList().stream().map(graph::normalizeKey).distinct().toList();
    PartitionMemory memory = new PartitionMemory(graph, requirements);
    PreparedGraph.Builder result =
        PreparedGraph.newBuilder()
            .setGraphDescriptor(descriptor.toByteString())
            .setVertexCount(graph.getVertexCount())
            .setEdgeCount(graph.getEdgeCount());
    if (requirements.hasProgramHeap()) {
      result.setProgramHeap(requirements.getProgramHeap());
    }
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      result
          .addPartitionCosts(estimateSuperstepCost(graph, layoutKeys, partition))
          .addPartitionMemoryBytes(memory.estimateBytes(partition));
    }
    return result.build();
  }

  /** Returns a partition's work in a superstep in which every vertex sends on every layout. */
  private static long estimateSuperstepCost(
      StoredGraph graph, List<LayoutKey> layoutKeys, int partition) {
    if (layoutKeys.isEmpty()) {
      return countEdgesAndVertices(graph, partition);
    }
    long valueCount = graph.getAdjacencyTable(EdgeDirection.OUT).getVertexCount(partition);
    long entryCount = 0;
    for (LayoutKey key : layoutKeys) {
      SectionTable table = graph.getLayoutTable(key);
      valueCount += table.getElementCount(SectionKind.EXPORTS, partition);
      valueCount += table.getElementCount(SectionKind.GHOSTS, partition);
      entryCount += table.getElementCount(SectionKind.ROWS, partition);
      if (ExportBuilder.hasPartials(key)) {
        // The manifest does not count the entries of the partials, which fill most of this section.
        int entryBytes =
            (key.getCombined() ? Byte.BYTES : Short.BYTES) + (key.getWeighted() ? Double.BYTES : 0);
        entryCount += table.getSectionBytes(SectionKind.EXPORTS, partition) / entryBytes;
      }
    }
    return COST_PER_VALUE * valueCount + entryCount;
  }

  /** Returns a partition's out-edges plus vertices. */
  static long countEdgesAndVertices(StoredGraph graph, int partition) {
    SectionTable table = graph.getAdjacencyTable(EdgeDirection.OUT);
    return (long) table.getElementCount(SectionKind.TARGETS, partition)
        + table.getVertexCount(partition);
  }
}
