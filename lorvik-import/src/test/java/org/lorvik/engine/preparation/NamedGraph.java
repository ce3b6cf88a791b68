package org.lorvik.engine.preparation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.graph.VertexTable;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * A graph in plain collections, with ids as the input spells them. Each stored edge is one element.
 */
record NamedGraph(SortedSet<String> vertices, List<Link> edges, boolean isUndirected) {
  record Link(String source, String target, double weight) {
    Link reverseEndpoints() {
      return new Link(/* source= */ target, /* target= */ source, weight);
    }

    List<String> getEndpoints() {
      return List.of(source, target);
    }
  }

  NamedGraph {
    edges =
        edges.stream()
            .sorted(
                Comparator.comparing(Link::source)
                    .thenComparing(Link::target)
                    .thenComparingLong(link -> Double.doubleToLongBits(link.weight)))
            .toList();
  }

  static NamedGraph fromLines(Collection<String> extraIds, List<Link> lines, boolean isUndirected) {
    SortedSet<String> vertices = new TreeSet<>(extraIds);
    lines.forEach(line -> vertices.addAll(line.getEndpoints()));
    return new NamedGraph(
        vertices,
        isUndirected
            ? Stream.concat(lines.stream(), lines.stream().map(Link::reverseEndpoints)).toList()
            : lines,
        isUndirected);
  }

  /** Also checks that rows are sorted, and that the id map finds each vertex. */
  static NamedGraph readGraph(StoredGraph graph) throws IOException {
    List<String> names = new ArrayList<>();
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      try (VertexTable table = graph.loadVertices(partition)) {
        long[] ids =
            LongStream.range(0, table.getVertexCount())
                .map(vertex -> NativeMemory.getLong(table.getIdsAddress(), vertex))
                .toArray();
        assertThat(ids).isSorted();
        StringDictionary dictionary = graph.getDictionary();
        byte[][] strings = dictionary == null ? null : dictionary.readStrings(ids);
        for (int vertex = 0; vertex < ids.length; vertex++) {
          if (vertex < 3 || vertex == ids.length - 1) {
            try (IdMap.Range range =
                graph.getIdMap().loadRange(graph.getIdMap().findRange(ids[vertex]))) {
              assertThat(range.findIndex(ids[vertex])).isEqualTo(names.size());
            }
          }
          names.add(
              strings == null
                  ? graph.formatIntegerId(ids[vertex])
                  : new String(strings[vertex], UTF_8));
        }
        if (strings != null) {
          assertThat(Arrays.asList(strings)).isSortedAccordingTo(Arrays::compareUnsigned);
        }
      }
    }
    assertThat(new HashSet<>(names)).hasSameSizeAs(names);
    List<Link> edges = new ArrayList<>();
    long[] firstIndexes = graph.getFirstVertexIndexes();
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      List<Edge> stored = new ArrayList<>();
      try (Adjacency rows = graph.loadAdjacency(partition, EdgeDirection.OUT, true)) {
        for (int vertex = 0;
            vertex < firstIndexes[partition + 1] - firstIndexes[partition];
            vertex++) {
          for (int edge = rows.getFirstEdge(vertex); edge < rows.getFirstEdge(vertex + 1); edge++) {
            stored.add(
                new Edge(
                    vertex,
                    rows.getTarget(edge),
                    Double.doubleToRawLongBits(rows.getWeight(edge))));
            edges.add(
                new Link(
                    names.get((int) firstIndexes[partition] + vertex),
                    names.get((int) rows.getTarget(edge)),
                    rows.getWeight(edge)));
          }
        }
      }
      assertThat(stored).isSortedAccordingTo(Edge.ORDER);
    }
    return new NamedGraph(new TreeSet<>(names), edges, graph.isUndirected());
  }

  NamedGraph withEdges(Stream<Link> newEdges) {
    return new NamedGraph(vertices, newEdges.toList(), isUndirected);
  }

  /**
   * Drops the self-loops, and sums the weights of parallel edges in ascending order of their bits.
   */
  NamedGraph contractVertices(UnaryOperator<String> labels) {
    Map<List<String>, Double> sums = new HashMap<>();
    withEdges(
            edges.stream()
                .map(
                    edge ->
                        new Link(labels.apply(edge.source), labels.apply(edge.target), edge.weight))
                .filter(edge -> !edge.source.equals(edge.target)))
        .edges
        .forEach(edge -> sums.merge(edge.getEndpoints(), edge.weight, Double::sum));
    return new NamedGraph(
        vertices.stream().map(labels).collect(Collectors.toCollection(TreeSet::new)),
        sums.entrySet().stream()
            .map(sum -> new Link(sum.getKey().getFirst(), sum.getKey().getLast(), sum.getValue()))
            .toList(),
        isUndirected);
  }

  NamedGraph updateEdges(NamedGraph added, NamedGraph removed) {
    Set<List<String>> pairs =
        removed.edges.stream().map(Link::getEndpoints).collect(Collectors.toSet());
    SortedSet<String> allVertices = new TreeSet<>(vertices);
    allVertices.addAll(added.vertices);
    return new NamedGraph(
        allVertices,
        Stream.concat(
                edges.stream().filter(edge -> !pairs.contains(edge.getEndpoints())),
                added.edges.stream())
            .toList(),
        isUndirected);
  }
}
