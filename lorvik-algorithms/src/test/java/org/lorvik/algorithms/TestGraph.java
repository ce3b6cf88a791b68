package org.lorvik.algorithms;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A list of directed edges and a vertex set. */
final class TestGraph {
  record Edge(long source, long target, double weight) {}

  final TreeSet<Long> ids = new TreeSet<>();
  final List<Edge> edges = new ArrayList<>();

  TestGraph addEdge(long source, long target, double weight) {
    ids.add(source);
    ids.add(target);
    edges.add(new Edge(source, target, weight));
    return this;
  }

  /** Returns the fields of each line of a public data file, or skips the test without it. */
  static Stream<String[]> readRows(String name) throws IOException {
    Path path = Path.of("../../shared/data", name);
    assumeTrue(Files.exists(path), "missing " + path);
    try (InputStream file = Files.newInputStream(path);
        InputStream input = name.endsWith(".gz") ? new GZIPInputStream(file) : file) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(line -> line.strip().replace('\t', ' ').split(" "));
    }
  }

  static TestGraph readAdjacencyLists(String name) throws IOException {
    TestGraph graph = new TestGraph();
    for (String[] row : (Iterable<String[]>) readRows(name)::iterator) {
      graph.ids.add(Long.parseLong(row[0]));
      for (int index = 1; index < row.length; index++) {
        graph.addEdge(Long.parseLong(row[0]), Long.parseLong(row[index]), 1);
      }
    }
    return graph;
  }

  static TestGraph readWeightedGraph(String baseName, boolean isUndirected) throws IOException {
    TestGraph graph = readAdjacencyLists(baseName + ".v");
    for (String[] row : readRows(baseName + ".e").toList()) {
      graph.addEdge(Long.parseLong(row[0]), Long.parseLong(row[1]), Double.parseDouble(row[2]));
      if (isUndirected) {
        graph.addEdge(Long.parseLong(row[1]), Long.parseLong(row[0]), Double.parseDouble(row[2]));
      }
    }
    return graph;
  }
}
