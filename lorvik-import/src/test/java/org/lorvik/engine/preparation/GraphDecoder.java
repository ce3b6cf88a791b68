package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.GhostSection;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.VertexTable;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.layout.ExportBuilder;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;

/** Decodes a stored graph into the naive model's edges, and asserts the readers' invariants. */
final class GraphDecoder {
  private final StoredGraph graph;
  private final long[] firstIndexes;

  GraphDecoder(StoredGraph graph) {
    this.graph = graph;
    firstIndexes = graph.getFirstVertexIndexes();
  }

  void assertMatches(ModelGraph model, List<LayoutKey> keys) throws IOException {
    List<Edge> outEdges = model.getEdges(EdgeDirection.OUT, true);
    assertThat(graph.getEdgeCount()).isEqualTo(outEdges.size());
    assertThat(decodeIds(outEdges)).isEqualTo(model.getSortedIds());
    for (LayoutKey requiredKey : keys) {
      LayoutKey key = graph.normalizeKey(requiredKey);
      for (EdgeDirection outOrIn : StoredGraph.splitDirection(key.getDirection())) {
        assertThat(decodeAdjacency(outOrIn, key.getWeighted()))
            .isEqualTo(model.getEdges(outOrIn, requiredKey.getWeighted()));
      }
      assertThat(decodeLayout(key))
          .isEqualTo(model.getEdges(requiredKey.getDirection(), requiredKey.getWeighted()));
    }
  }

  private long[] decodeIds(List<Edge> outEdges) throws IOException {
    long[] ids = new long[(int) graph.getVertexCount()];
    int[] degrees = new int[ids.length];
    long[] bounds = graph.getIdMap().getFirstIds();
    assertThat(bounds).isSorted().startsWith(Long.MIN_VALUE);
    for (int partition = 0; partition < bounds.length; partition++) {
      try (VertexTable table = graph.loadVertices(partition)) {
        for (int vertex = 0; vertex < table.getVertexCount(); vertex++) {
          long id = NativeMemory.getLong(table.getIdsAddress(), vertex);
          assertThat(
                  id >= bounds[partition]
                      && (partition + 1 == bounds.length || id < bounds[partition + 1]))
              .isTrue();
          ids[(int) firstIndexes[partition] + vertex] = id;
          degrees[(int) firstIndexes[partition] + vertex] =
              NativeMemory.getInt(table.getOutDegreesAddress(), vertex);
        }
      }
    }
    int[] expectedDegrees = new int[ids.length];
    outEdges.forEach(edge -> expectedDegrees[(int) edge.source()]++);
    assertThat(degrees).isEqualTo(expectedDegrees);
    return ids;
  }

  List<Edge> decodeAdjacency(EdgeDirection outOrIn, boolean withWeights) throws IOException {
    List<Edge> edges = new ArrayList<>();
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      try (Adjacency adjacency = graph.loadAdjacency(partition, outOrIn, withWeights)) {
        for (int vertex = 0; vertex < getVertexCount(partition); vertex++) {
          for (int edge = adjacency.getFirstEdge(vertex);
              edge < adjacency.getFirstEdge(vertex + 1);
              edge++) {
            edges.add(
                new Edge(
                    firstIndexes[partition] + vertex,
                    adjacency.getTarget(edge),
                    Double.doubleToRawLongBits(adjacency.getWeight(edge))));
          }
        }
      }
    }
    return edges;
  }

  /** Follows every row entry through ghosts and partials back to the sending vertices. */
  private List<Edge> decodeLayout(LayoutKey key) throws IOException {
    List<Long> directSenders = new ArrayList<>();
    Map<Long, List<Edge>> partialsBySlot = new HashMap<>();
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      long firstSlot = graph.getFirstSlots(key)[partition];
      assertThat(directSenders.size()).isEqualTo(firstSlot);
      try (PartitionLayout layout = graph.loadLayout(partition, key)) {
        for (int slot = 0; slot < layout.getDirectCount(); slot++) {
          directSenders.add(
              firstIndexes[partition]
                  + NativeMemory.getInt(layout.getDirectVerticesAddress(), slot));
        }
        assertThat(directSenders.subList((int) firstSlot, directSenders.size())).isSorted();
        if (key.getCombined()) {
          directSenders.addAll(Collections.nCopies(layout.getPartials().getRowCount(), -1L));
          for (Edge entry : decodeSlicedRows(layout.getPartials(), key.getWeighted())) {
            assertThat(entry.target()).isLessThanOrEqualTo(getVertexCount(partition));
            partialsBySlot
                .computeIfAbsent(
                    firstSlot + layout.getDirectCount() + entry.source(), _ -> new ArrayList<>())
                .add(new Edge(firstIndexes[partition] + entry.target() - 1, 0, entry.weightBits()));
          }
        }
      }
    }
    Set<Long> ghostSlots = new TreeSet<>();
    List<Edge> edges = new ArrayList<>();
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      try (PartitionLayout layout = graph.loadLayout(partition, key);
          GhostSection ghostSection = graph.loadGhosts(partition, key)) {
        long[] ghosts = ghostSection.decodeSlots();
        assertThat(ghosts).isSorted().doesNotHaveDuplicates().hasSize(layout.getGhostCount());
        int vertexCount = getVertexCount(partition);
        Map<List<Long>, Integer> directCounts = new HashMap<>();
        for (Edge entry :
            key.getCombined()
                ? decodeSlicedRows(layout.getSlicedRows(), key.getWeighted())
                : decodePlainRows(layout.getPlainRows(), vertexCount)) {
          long receiver = firstIndexes[partition] + entry.source();
          if (entry.target() <= vertexCount) {
            edges.add(
                new Edge(
                    firstIndexes[partition] + entry.target() - 1, receiver, entry.weightBits()));
            continue;
          }
          long slot = ghosts[(int) entry.target() - vertexCount - 1];
          ghostSlots.add(slot);
          long sender = directSenders.get((int) slot);
          if (sender >= 0) {
            edges.add(new Edge(sender, receiver, entry.weightBits()));
            long senderPartition =
                Arrays.stream(firstIndexes).filter(first -> first <= sender).count();
            directCounts.merge(List.of(senderPartition, receiver), 1, Integer::sum);
          } else {
            assertThat(entry.weightBits())
                .isEqualTo(key.getWeighted() ? SlicedRows.NO_WEIGHT_BITS : RecordSink.UNIT_WEIGHT);
            assertThat(partialsBySlot.get(slot))
                .hasSizeGreaterThanOrEqualTo(ExportBuilder.MIN_PARTIAL_EDGE_COUNT);
            partialsBySlot
                .get(slot)
                .forEach(edge -> edges.add(new Edge(edge.source(), receiver, edge.weightBits())));
          }
        }
        assertThat(directCounts.values())
            .allMatch(count -> count < ExportBuilder.MIN_PARTIAL_EDGE_COUNT || !key.getCombined());
      }
    }
    assertThat(ghostSlots).hasSameSizeAs(directSenders);
    edges.sort(Edge.ORDER);
    return edges;
  }

  /** Returns (row, entry, weight) triples, with each shared row's entries instead of its index. */
  private static List<Edge> decodeSlicedRows(SlicedRows rows, boolean isWeighted) {
    List<Edge> entries = decodeSlices(rows, isWeighted);
    SlicedRows shared = rows.getSharedRows();
    if (shared == null) {
      return entries;
    }
    Map<Long, List<Edge>> membersByIndex =
        decodeSlices(shared, false).stream()
            .collect(Collectors.groupingBy(member -> member.source() + rows.getFirstSharedIndex()));
    return entries.stream()
        .flatMap(
            entry ->
                membersByIndex.getOrDefault(entry.target(), List.of(entry)).stream()
                    .map(member -> new Edge(entry.source(), member.target(), member.weightBits())))
        .toList();
  }

  private static List<Edge> decodeSlices(SlicedRows rows, boolean isWeighted) {
    List<Edge> entries = new ArrayList<>();
    List<Integer> shortLengths = new ArrayList<>();
    long bitOffset = 0;
    for (int slice = 0, step = 0, rowPosition = 0, lastRow = -1;
        slice < rows.getSliceCount();
        slice++) {
      List<List<Edge>> lanes = Stream.<List<Edge>>generate(ArrayList::new).limit(8).toList();
      long[] indexes = new long[8];
      for (boolean isLast = false; !isLast; step++) {
        int code = Byte.toUnsignedInt(NativeMemory.getByte(rows.getWidthsAddress(), step));
        int width = code & ~SlicedRows.LAST_STEP_FLAG;
        isLast = width != code;
        for (int lane = 0; lane < 8; lane++, bitOffset += width) {
          long bits = NativeMemory.getLongAtOffset(rows.getStepsAddress(), bitOffset / 8);
          indexes[lane] += bits >>> bitOffset % 8 & (1L << width) - 1;
          if (indexes[lane] != 0) {
            long weightBits =
                isWeighted
                    ? NativeMemory.getLong(rows.getWeightsAddress(), 8L * step + lane)
                    : RecordSink.UNIT_WEIGHT;
            lanes.get(lane).add(new Edge(0, indexes[lane], weightBits));
          }
        }
      }
      boolean isLong = slice < rows.getLongSliceCount();
      for (List<Edge> rowEntries : isLong ? List.of(interleaveLanes(lanes)) : lanes) {
        int row =
            rows.isWide()
                ? NativeMemory.getInt(rows.getRowsAddress(), rowPosition++)
                : NativeMemory.getUnsignedShort(rows.getRowsAddress(), rowPosition++);
        assertThat(rowEntries).isNotEmpty().isSortedAccordingTo(Edge.ORDER);
        assertThat(rowEntries.size() > 128).isEqualTo(isLong);
        if (!isLong) {
          shortLengths.add(rowEntries.size());
        }
        if (row != lastRow) {
          rowEntries.forEach(
              entry -> entries.add(new Edge(row, entry.target(), entry.weightBits())));
        }
        lastRow = row;
      }
    }
    assertThat(shortLengths.reversed()).isSorted();
    assertThat(
            rows.getRowCount() > 65536
                || entries.stream().anyMatch(entry -> entry.target() > 65535))
        .isEqualTo(rows.isWide());
    return entries;
  }

  private static List<Edge> interleaveLanes(List<List<Edge>> lanes) {
    return IntStream.range(0, lanes.stream().mapToInt(List::size).sum())
        .mapToObj(index -> lanes.get(index % 8).get(index / 8))
        .toList();
  }

  private static List<Edge> decodePlainRows(PlainRows rows, int rowCount) {
    List<Edge> entries = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int end = NativeMemory.getInt(rows.getOffsetsAddress(), row + 1);
      for (int position = NativeMemory.getInt(rows.getOffsetsAddress(), row);
          position < end;
          position++) {
        entries.add(
            readEntry(
                row, rows.isWide(), rows.getEntriesAddress(), rows.getWeightsAddress(), position));
      }
    }
    assertThat(entries).isSortedAccordingTo(Edge.ORDER);
    return entries;
  }

  private static Edge readEntry(int row, boolean wide, long entries, long weights, int position) {
    return new Edge(
        row,
        wide
            ? NativeMemory.getInt(entries, position)
            : NativeMemory.getUnsignedShort(entries, position),
        weights == 0 ? RecordSink.UNIT_WEIGHT : NativeMemory.getLong(weights, position));
  }

  private int getVertexCount(int partition) {
    return (int) (firstIndexes[partition + 1] - firstIndexes[partition]);
  }
}
