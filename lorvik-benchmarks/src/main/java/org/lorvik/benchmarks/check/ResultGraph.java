package org.lorvik.benchmarks.check;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.lorvik.formats.EdgeSink;
import org.lorvik.formats.generator.SplitMix;

/** A job's output joined with the graph's edges. A vertex's index is its line in the output. */
final class ResultGraph {
  final long[] ids;

  /** Integer values, or the bits of double values. */
  final long[] values;

  private final EdgeSource edges;

  /** An open-addressing hash table of the indexes plus 1. */
  private final AtomicIntegerArray indexTable;

  /** Receives edges between vertex indexes, from several threads at once. */
  interface EdgeVisitor {
    void visitEdge(int source, int target, double weight);
  }

  private record PartFile(long[] ids, long[] values) {}

  ResultGraph(StoredOutput output, boolean hasDoubleValues, EdgeSource edges) throws IOException {
    List<PartFile> parts = output.mapPartFiles(content -> parsePartFile(content, hasDoubleValues));
    this.ids = parts.stream().flatMapToLong(part -> Arrays.stream(part.ids())).toArray();
    this.values = parts.stream().flatMapToLong(part -> Arrays.stream(part.values())).toArray();
    this.edges = edges;
    if (ids.length == 0) {
      throw new WrongAnswerException("the output has no vertex");
    }
    checkVertices(
        index -> index == 0 || ids[index - 1] < ids[index], _ -> "is not in ascending id order");
    this.indexTable = new AtomicIntegerArray(Math.multiplyExact(ids.length, 2));
    streamIndexes()
        .forEach(
            index -> {
              int slot = getFirstSlot(ids[index]);
              while (!indexTable.compareAndSet(slot, 0, index + 1)) {
                slot = (slot + 1) % indexTable.length();
              }
            });
  }

  private static PartFile parsePartFile(byte[] content, boolean hasDoubleValues) {
    LongStream.Builder ids = LongStream.builder();
    LongStream.Builder values = LongStream.builder();
    new String(content, StandardCharsets.UTF_8)
        .lines()
        .forEach(
            line -> {
              int separator = line.indexOf('\t');
              ids.add(AnswerChecker.parseId(line.substring(0, separator)));
              String value = line.substring(separator + 1);
              values.add(
                  hasDoubleValues
                      ? Double.doubleToLongBits(Double.parseDouble(value))
                      : AnswerChecker.parseId(value));
            });
    return new PartFile(ids.build().toArray(), values.build().toArray());
  }

  private int getFirstSlot(long id) {
    return (int) Math.unsignedMultiplyHigh(SplitMix.mixBits(id), indexTable.length());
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
    for (int slot = getFirstSlot(id); ; slot = (slot + 1) % indexTable.length()) {
      int index = indexTable.getPlain(slot) - 1;
      if (index < 0) {
        throw new WrongAnswerException("vertex " + id + " is missing from the output");
      }
      if (ids[index] == id) {
        return index;
      }
    }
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
