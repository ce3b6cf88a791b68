package org.lorvik.algorithms;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lorvik.algorithms.louvain.Louvain;
import org.lorvik.api.VertexProgram;

/** Finds the built-in programs by name. */
public final class Algorithms {
  private static final Map<String, Class<? extends VertexProgram>> PROGRAM_CLASSES =
      Map.of(
          "pagerank",
          PageRank.class,
          "sssp",
          ShortestPaths.class,
          "cdlp",
          LabelPropagation.class,
          "louvain",
          Louvain.class,
          "wcc",
          ConnectedComponents.class,
          "bfs",
          BreadthFirstSearch.class,
          "harmonic",
          HarmonicCentrality.class,
          "scc",
          StrongComponents.class);

  private Algorithms() {}

  /** Returns the program with a name from {@link #getNames}, or empty for any other name. */
  public static Optional<Class<? extends VertexProgram>> findProgramClass(String name) {
    return Optional.ofNullable(PROGRAM_CLASSES.get(name));
  }

  /** Returns the names of the built-in programs in alphabetical order. */
  public static List<String> getNames() {
    return PROGRAM_CLASSES.keySet().stream().sorted().toList();
  }
}
