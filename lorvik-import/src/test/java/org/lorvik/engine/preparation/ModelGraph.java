package org.lorvik.engine.preparation;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.storage.Storage;

/** A graph in plain collections. */
record ModelGraph(List<Edge> lines, List<Long> extraIds, boolean undirected, int partitionCount) {
  static ModelGraph createRandomGraph(Random random) {
    long[] ids = new long[1 + random.nextInt(random.nextBoolean() ? 8 : 300)];
    int idKind = random.nextInt(4);
    Arrays.setAll(
        ids,
        index ->
            switch (idKind) {
              case 0 -> index;
              case 1 -> random.nextInt(1000);
              case 2 -> random.nextInt(1000) - 500;
              default -> random.nextLong();
            });
    if (random.nextInt(4) == 0) {
      ids[0] = Long.MIN_VALUE;
      ids[ids.length - 1] = Long.MAX_VALUE;
    }
    boolean weighted = random.nextBoolean();
    double[] weights = {1, 1, 0, -0.0, -2.5, 3, Double.NaN, random.nextDouble()};
    List<Edge> lines = new ArrayList<>();
    for (int count = random.nextInt(random.nextBoolean() ? 20 : 1000); count > 0; count--) {
      lines.add(
          new Edge(
              ids[random.nextInt(ids.length)],
              ids[random.nextInt(3) == 0 ? 0 : random.nextInt(ids.length)],
              Double.doubleToLongBits(weighted ? weights[random.nextInt(weights.length)] : 1)));
    }
    List<Long> extraIds =
        random
            .longs(random.nextInt(3) + (lines.isEmpty() ? 1 : 0), idKind < 2 ? 0 : -2000, 2000)
            .boxed()
            .toList();
    return new ModelGraph(lines, extraIds, random.nextInt(3) == 0, random.nextInt(12));
  }

  long[] getSortedIds() {
    return Stream.concat(
            extraIds.stream(),
            lines.stream().flatMap(edge -> Stream.of(edge.source(), edge.target())))
        .mapToLong(Long::longValue)
        .sorted()
        .distinct()
        .toArray();
  }

  /** Returns the sorted (sender, receiver) pairs of dense indexes for one direction. */
  List<Edge> getEdges(EdgeDirection direction, boolean withWeights) {
    long[] ids = getSortedIds();
    List<Edge> edges = new ArrayList<>();
    for (Edge line : lines) {
      Edge edge =
          new Edge(
              Arrays.binarySearch(ids, line.source()),
              Arrays.binarySearch(ids, line.target()),
              withWeights ? line.weightBits() : RecordSink.UNIT_WEIGHT);
      if (undirected || direction != EdgeDirection.IN) {
        edges.add(edge);
      }
      if (undirected || direction != EdgeDirection.OUT) {
        edges.add(edge.reverseEndpoints());
      }
    }
    edges.sort(Edge.ORDER);
    return edges;
  }

  /** Writes the lines in a random order to files of random sizes. */
  InputSpec writeText(Storage storage, Random random) throws IOException {
    List<Edge> shuffled = new ArrayList<>(lines);
    Collections.shuffle(shuffled, random);
    int start = 0;
    int file = 0;
    do {
      int end =
          random.nextInt(3) == 0 ? shuffled.size() : random.nextInt(start, shuffled.size() + 1);
      String text =
          shuffled.subList(start, end).stream()
              .map(ModelGraph::formatLine)
              .collect(Collectors.joining());
      storage.writeFile("mem:/text/part-" + file++, text.getBytes(StandardCharsets.UTF_8));
      start = end;
    } while (start < shuffled.size());
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation("mem:/text")
            .setUndirected(undirected)
            .setPartitionCount(partitionCount);
    if (!extraIds.isEmpty()) {
      String text =
          extraIds.stream()
              .map(id -> (id + "\n").repeat(1 + random.nextInt(2)))
              .collect(Collectors.joining());
      storage.writeFile("mem:/vertices", text.getBytes(StandardCharsets.UTF_8));
      input.setVertexFileLocation("mem:/vertices");
    }
    return input.build();
  }

  private static String formatLine(Edge edge) {
    String weight =
        edge.weightBits() == RecordSink.UNIT_WEIGHT
            ? ""
            : " " + Double.longBitsToDouble(edge.weightBits());
    return edge.source() + " " + edge.target() + weight + "\n";
  }
}
