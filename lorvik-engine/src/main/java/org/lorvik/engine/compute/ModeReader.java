package org.lorvik.engine.compute;

import static org.lorvik.engine.compute.ModeGather.ABSENT_BITS;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.ScratchBuffer;

/** Reduces each vertex's messages on a mode channel to the smallest of the most frequent values. */
final class ModeReader extends ChannelReader {
  private static final int MAX_LIST_LENGTH = CountedRun.MAX_LENGTH;

  private final ModeCounter counter = new ModeCounter();
  private final ModeMerger merger = new ModeMerger(counter, MAX_LIST_LENGTH);
  private final MessagesByVertex messages = new MessagesByVertex();
  private final ScratchBuffer resultScratch = new ScratchBuffer();
  private long rowModes;
  private long results;
  private boolean isRepeated;

  ModeReader(BoundChannel channel) {
    super(channel);
  }

  /** Returns the mode, or 0 if the vertex has no message. */
  long getMode(int vertex) {
    long mode = getLong(results, vertex);
    return mode != ABSENT_BITS || hasPointToPointMessage(vertex) ? mode : 0;
  }

  @Override
  boolean needsValues(Partition partition, ChannelInput input) {
    ModeHistory history = partition.getModeHistory(channel.index());
    long ownValues = partition.getOutbox(channel.index()).getValuesAddress();
    isRepeated =
        history.recordValues(partition.getComputeCount(), ownValues) && input.repeatsImports();
    boolean needsValues = !isRepeated || !history.hasEveryRow() || !input.runs().isEmpty();
    history.setHasEveryRow(input.runs().isEmpty());
    rowModes = history.getModesAddress();
    return needsValues;
  }

  @Override
  void readInput(Partition partition, ChannelInput input, long values) {
    PartitionTopology topology = partition.getTopology();
    int vertexCount = topology.getVertexCount();
    if (!input.runs().isEmpty()) {
      messages.sortRuns(input.runs(), topology, this);
    }
    PartitionLayout layout = topology.getLayout(channel.getLayoutKey());
    ModeGather gather = values == 0 ? null : new ModeGather(layout.getPlainRows(), values);
    if (gather != null && vertexCount > 0) {
      reduceRows(gather, vertexCount, layout.getImportCount());
    }
    if (input.imports() != null && input.runs().isEmpty()) {
      results = rowModes;
      return;
    }
    results = resultScratch.reserveLongs(vertexCount);
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      long rowMode = gather == null ? ABSENT_BITS : getLong(rowModes, vertex);
      setLong(
          results, vertex, hasPointToPointMessage(vertex) ? mergeInputs(gather, vertex) : rowMode);
    }
  }

  @Override
  boolean hasGatheredMessage(int vertex) {
    return getLong(results, vertex) != ABSENT_BITS;
  }

  @Override
  public void close() {
    super.close();
    messages.close();
    resultScratch.close();
    merger.close();
  }

  /**
   * Writes each row's mode, except that it may leave the absent bits for a vertex with
   * point-to-point messages.
   */
  private void reduceRows(ModeGather gather, int vertexCount, int importCount) {
    if (!isRepeated) {
      DistinctValues distinct = DistinctValues.detect(gather, vertexCount, importCount);
      if (distinct != null) {
        CompilationBarrier.runSeparately(() -> findLongestRuns(distinct, vertexCount));
        return;
      }
      CompilationBarrier.runSeparately(() -> findMajorities(gather, vertexCount));
    }
    CompilationBarrier.runSeparately(() -> countOtherRows(gather, vertexCount));
  }

  private void findLongestRuns(DistinctValues distinct, int vertexCount) {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int start = distinct.gather().getRowStart(vertex);
      setLong(
          rowModes, vertex, distinct.findMode(start, distinct.gather().getRowStart(vertex + 1)));
    }
  }

  private void findMajorities(ModeGather gather, int vertexCount) {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int start = gather.getRowStart(vertex);
      setLong(rowModes, vertex, gather.findMajority(start, gather.getRowStart(vertex + 1)));
    }
  }

  private void countOtherRows(ModeGather gather, int vertexCount) {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int start = gather.getRowStart(vertex);
      int end = gather.getRowStart(vertex + 1);
      if (getLong(rowModes, vertex) != ABSENT_BITS
          || start == end
          || hasPointToPointMessage(vertex)) {
        continue;
      }
      if (end - start > MAX_LIST_LENGTH) {
        setLong(rowModes, vertex, mergeInputs(gather, vertex));
        continue;
      }
      int length = gather.copyValues(start, end, counter.reserveValues(end - start));
      if (length > 0) {
        setLong(rowModes, vertex, counter.findMode(length, false));
      }
    }
  }

  /** Returns the mode of a vertex's row, partials and single messages. */
  private long mergeInputs(@Nullable ModeGather gather, int vertex) {
    if (gather != null) {
      merger.addRow(gather, vertex);
    }
    if (hasPointToPointMessage(vertex)) {
      CountedPartials.readWords(messages.getAddress(vertex), messages.getCount(vertex), merger);
    }
    return merger.takeMode();
  }
}
