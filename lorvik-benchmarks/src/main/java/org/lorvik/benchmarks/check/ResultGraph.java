package org.lorvik.benchmarks.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lorvik.formats.EdgeSink;
import org.lorvik.testing.cluster.JobOutput;

/** A job's output joined with the graph's edges. A vertex's index is its line in the output. */
final class ResultGraph {
  final long[] ids;

  /** Integer values, or the bits of double values. */
  final long[] values;

  private final EdgeSource edges;

  /** The index by offset from the first id, or empty if the ids are too sparse for a table. */
  private final int[] indexTable;

  /** Receives edges between vertex indexes, from several threads at once. */
  interface EdgeVisitor {
    void visitEdge(int source, int target, double weight);
  }

  private record PartFile(long[] ids, long[] values) {}

  ResultGraph(JobOutput output, boolean hasDoubleValues, EdgeSource edges) throws IOException {
    List<PartFile> parts =
        output.listPartFiles().parallelStream()
            .map(file -> readPartFile(file, hasDoubleValues))
            .toList();
    this.ids = parts.stream().flatMapToLong(part -> Arrays.stream(part.ids())).toArray();
    this.values = parts.stream().flatMapToLong(part -> Arrays.stream(part.values())).toArray();
    this.edges = edges;
    if (ids.length == 0) {
      throw new WrongAnswerException("the output has no vertex");
    }
    checkVertices(
        index -> index == 0 || ids[index - 1] < ids[index], _ -> "is not in ascending id order");
    long idSpan = ids[ids.length - 1] - ids[0];
    boolean isDense = idSpan >= 0 && idSpan < Math.min(8L * ids.length, 1 << 30);
    this.indexTable = new int[isDense ? (int) idSpan + 1 : 0];
    if (isDense) {
      streamIndexes().forEach(index -> indexTable[(int) (ids[index] - ids[0])] = index);
    }
  }

  private static PartFile readPartFile(Path file, boolean hasDoubleValues) {
    LongStream.Builder ids = LongStream.builder();
    LongStream.Builder values = LongStream.builder();
    try (Stream<String> lines = Files.lines(file)) {
      lines.forEach(
          line -> {
            int separator = line.indexOf('\t');
            ids.add(Long.parseLong(line, 0, separator, 10));
            String value = line.substring(separator + 1);
            values.add(
                hasDoubleValues
                    ? Double.doubleToLongBits(Double.parseDouble(value))
                    : Long.parseLong(value));
          });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new PartFile(ids.build().toArray(), values.build().toArray());
  }

  double getDouble(int index) {
    return Double.longBitsToDouble(values[index]);
  }

  /** Returns a parallel stream of all vertex indexes. */
  IntStream streamIndexes() {
    return IntStream.range(0, ids.length).parallel();
  }

  /** Returns the index of {@code id}, and throws if the output lacks it. */
  int findIndex(long id) {
    long offset = id - ids[0];
    int index =
        offset >= 0 && offset < indexTable.length
            ? indexTable[(int) offset]
            : Arrays.binarySearch(ids, id);
    if (index < 0 || ids[index] != id) {
      throw new WrongAnswerException("vertex " + id + " is missing from the output");
    }
    return index;
  }

  /** Visits every edge, and requires the output to have exactly the graph's vertices. */
  void visitEdges(EdgeVisitor visitor) {
    boolean[] isInGraph = new boolean[ids.length];
    edges.readEdges(
        new EdgeSink() {
          @Override
          public void addEdge(long source, long target, double weight) {
            visitor.visitEdge(markVertex(source), markVertex(target), weight);
          }

          @Override
          public void addVertex(long id) {
            markVertex(id);
          }

          private int markVertex(long id) {
            int index = findIndex(id);
            // Writing only once keeps a hub's cache line shared.
            if (!isInGraph[index]) {
              isInGraph[index] = true;
            }
            return index;
          }
        });
    checkVertices(index -> isInGraph[index], _ -> "is in the output but not in the graph");
  }

  /** Throws for the first index that is not valid. */
  void checkVertices(IntPredicate isValid, IntFunction<String> describeError) {
    streamIndexes()
        .filter(isValid.negate())
        .findFirst()
        .ifPresent(
            index -> {
              throw new WrongAnswerException(
                  "vertex " + ids[index] + " " + describeError.apply(index));
            });
  }

  /** Requires each value to be the id of the vertex at {@code labelIndexes}. */
  void checkLabels(int[] labelIndexes) {
    checkVertices(
        index -> values[index] == ids[labelIndexes[index]],
        index -> "has label " + values[index] + ", expected " + ids[labelIndexes[index]]);
  }
}
