package org.lorvik.testing.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.lorvik.algorithms.BreadthFirstSearch;
import org.lorvik.algorithms.ConnectedComponents;
import org.lorvik.algorithms.LabelPropagation;
import org.lorvik.algorithms.PageRank;
import org.lorvik.algorithms.ShortestPaths;
import org.lorvik.algorithms.louvain.Louvain;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.VertexOrder;
import org.lorvik.storage.Storage;

/** A program and one of a fixed set of small graphs, so that seeds share their reference runs. */
record Workload(Program program, int graphIndex, boolean isClustered) {
  /** The graphs below this index are connected, and have 4 to 70 vertices. */
  static final int SMALL_GRAPH_COUNT = 12;

  /** Several components and a hub, with enough ghosts that few of them can change. */
  static final int MEDIUM_GRAPH = SMALL_GRAPH_COUNT;

  /** The same with enough edges for delays in sssp, and for chunks that are not batched. */
  static final int LARGE_GRAPH = MEDIUM_GRAPH + 1;

  private static final int COMPONENT_COUNT = 5;

  /**
   * The built-in algorithms, {@link ModeProgram}, {@link VectorProgram}, {@link EagerProgram},
   * {@link EarlyDeliveryProgram}, and {@link ApiProgram} without and with order-dependent results.
   */
  enum Program {
    PAGERANK,
    WEIGHTED_PAGERANK,
    SSSP,
    BFS,
    WCC,
    CDLP,
    MODE,
    EAGER,
    EARLY_DELIVERY,
    API,
    ORDERED_API,
    LOUVAIN,
    VECTOR
  }

  /** One line of the input. */
  record Edge(long source, long target, double weight) {}

  Workload(Program program, int graphIndex) {
    this(program, graphIndex, /* isClustered= */ false);
  }

  /** Returns a chain, which needs many supersteps, with hubs, self-loops and parallel edges. */
  List<Edge> createEdges() {
    Random random = new Random(graphIndex);
    if (graphIndex >= SMALL_GRAPH_COUNT) {
      return graphIndex == MEDIUM_GRAPH
          ? createComponents(400, 2, random)
          : createComponents(8000, 8, random);
    }
    int vertexCount = 4 + 6 * graphIndex;
    List<Edge> edges = new ArrayList<>();
    for (int vertex = 0; vertex < vertexCount - 1; vertex++) {
      edges.add(createEdge(vertex < 12 ? vertex : random.nextInt(vertex), vertex + 1, random));
      for (int count = vertex % 7 == 3 ? 0 : random.nextInt(5); count > 0; count--) {
        edges.add(
            createEdge(vertex, random.nextInt(random.nextBoolean() ? 2 : vertex + 1), random));
      }
    }
    return edges;
  }

  InputSpec writeInput(Storage storage, String location) {
    String text =
        createEdges().stream()
            .map(edge -> edge.source() + " " + edge.target() + " " + edge.weight() + "\n")
            .collect(Collectors.joining());
    try {
      storage.writeFile(location, text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return InputSpec.newBuilder()
        .setLocation(location)
        .setVertexOrder(
            isClustered ? VertexOrder.VERTEX_ORDER_CLUSTERED : VertexOrder.VERTEX_ORDER_AUTO)
        .setPartitionCount(graphIndex < SMALL_GRAPH_COUNT ? 1 + (graphIndex * 5 + 6) % 12 : 16)
        .build();
  }

  Map<String, String> getParameters() {
    return switch (program) {
      case PAGERANK, CDLP -> Map.of("iterations", Integer.toString(5 + graphIndex));
      case WEIGHTED_PAGERANK -> Map.of("iterations", "12", "tolerance", "1e-3", "weighted", "true");
      case SSSP, BFS -> Map.of("source", "0");
      default -> Map.of();
    };
  }

  VertexProgram createProgram(Schema schema, Parameters parameters) {
    return switch (program) {
      case PAGERANK, WEIGHTED_PAGERANK -> new PageRank(schema, parameters);
      case SSSP -> new ShortestPaths(schema, parameters);
      case BFS -> new BreadthFirstSearch(schema, parameters);
      case WCC -> new ConnectedComponents(schema, parameters);
      case CDLP -> new LabelPropagation(schema, parameters);
      case LOUVAIN -> new Louvain(schema, parameters);
      case EAGER -> new EagerProgram(schema);
      case EARLY_DELIVERY -> new EarlyDeliveryProgram(schema);
      case VECTOR -> new VectorProgram(schema);
      case MODE -> new ModeProgram(schema);
      case API, ORDERED_API -> new ApiProgram(schema, program == Program.ORDERED_API);
    };
  }

  /** Interleaves the components' ids. The first component's second vertex is its hub. */
  private static List<Edge> createComponents(int vertexCount, int degree, Random random) {
    List<Edge> edges = new ArrayList<>();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int component = vertex % COMPONENT_COUNT;
      for (int count = 0; count < (component == 0 ? 2 * degree : degree); count++) {
        int target = random.nextInt(vertexCount / COMPONENT_COUNT) * COMPONENT_COUNT + component;
        edges.add(createEdge(vertex, target, random));
      }
      for (int count = 0; component == 0 && count < 3 * degree; count++) {
        edges.add(createEdge(vertex, COMPONENT_COUNT, random));
      }
    }
    return edges;
  }

  private static Edge createEdge(int source, int target, Random random) {
    return new Edge(
        (long) source * ApiProgram.ID_STRIDE,
        (long) target * ApiProgram.ID_STRIDE,
        (1 + random.nextInt(16)) / 4.0);
  }
}
