package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SortedRun;

/** The values of consecutive vertices that fit in a task's memory, for {@link VertexLookup}. */
final class ValueWindow implements AutoCloseable {
  private static final int MAX_WORD_COUNT = 1 << 20;

  private final DerivationTask task;
  private final int graph;
  private final long firstIndex;
  private final boolean usesStrings;
  private final PackedStrings strings;

  /** Per vertex: its value, or the offset of its string. */
  private NativeBuffer values = NativeBuffer.createEmpty();

  private int vertexCount;

  /** {@code firstIndex} is a multiple of 64. */
  ValueWindow(DerivationTask task, int graph, long firstIndex) {
    this.task = task;
    this.graph = graph;
    this.firstIndex = firstIndex;
    usesStrings = VertexLookup.usesStrings(task);
    strings = new PackedStrings(task.task.getBufferManager());
  }

  /** Loads the vertices up to {@code endIndex} or an earlier word's end, and returns that index. */
  long loadValues(long endIndex) throws IOException {
    long maxWordCount =
        Math.clamp(
            task.task.getMemoryBytes(usesStrings ? 1 : 8) / Long.BYTES / Long.SIZE,
            1,
            MAX_WORD_COUNT);
    vertexCount = (int) Math.min(endIndex - firstIndex, maxWordCount * Long.SIZE);
    values = task.task.getBufferManager().allocateLongs(vertexCount, VertexLookup.NO_VALUE);
    if (usesStrings) {
      loadStrings();
    } else {
      VertexLookup.loadValues(task, task.getFirstKey(graph) + firstIndex, values);
    }
    return firstIndex + vertexCount;
  }

  /** Also writes an export's vertices that no slice requests, as records (index, id). */
  void writeResponses(List<SortedRun> requests) throws IOException {
    long firstWord = firstIndex / Long.SIZE;
    long[] requestedWords = new long[Math.ceilDiv(vertexCount, Long.SIZE)];
    try (AscendingRunWriter responses = new AscendingRunWriter(task.task)) {
      task.readBatches(
          requests,
          firstWord,
          firstWord + requestedWords.length,
          words -> {
            for (int index = 0; index < words.count; index++) {
              int word = (int) (words.keys[index] - firstWord);
              requestedWords[word] |= words.weights[index];
              addResponses(words.values[index], word * Long.SIZE, words.weights[index], responses);
            }
          });
      task.result.addAllResponseRuns(responses.finishRuns());
    }
    if (task.step.hasEdgeList()) {
      writeIsolatedVertices(BitSet.valueOf(requestedWords));
    }
  }

  @Override
  public void close() {
    values.close();
    strings.close();
  }

  private void loadStrings() throws IOException {
    try (SortedIds ids = new SortedIds(task.getGraph(graph))) {
      for (int vertex = 0; vertex < vertexCount; vertex++) {
        if (vertex > 0
            && vertex % Long.SIZE == 0
            && strings.getSize() > task.task.getMemoryBytes(4)) {
          vertexCount = vertex;
          return;
        }
        NativeMemory.setLong(values.getAddress(), vertex, strings.getSize());
        strings.addString(ids.getKey(firstIndex + vertex));
      }
    }
  }

  private void addResponses(long sliceKey, int firstVertex, long bits, AscendingRunWriter responses)
      throws IOException {
    for (long remaining = bits; remaining != 0; remaining &= remaining - 1) {
      long value =
          NativeMemory.getLong(
              values.getAddress(), firstVertex + Long.numberOfTrailingZeros(remaining));
      if (usesStrings) {
        strings.scanRecords(value, sliceKey, responses);
      } else {
        responses.addRecord(sliceKey, value);
      }
    }
  }

  private void writeIsolatedVertices(BitSet requested) throws IOException {
    try (AscendingRunWriter isolated = new AscendingRunWriter(task.task)) {
      for (int vertex = requested.nextClearBit(0);
          vertex < vertexCount;
          vertex = requested.nextClearBit(vertex + 1)) {
        isolated.addRecord(
            firstIndex + vertex,
            usesStrings ? firstIndex + vertex : NativeMemory.getLong(values.getAddress(), vertex));
      }
      task.result.addAllIsolatedRuns(isolated.finishRuns());
    }
  }
}
