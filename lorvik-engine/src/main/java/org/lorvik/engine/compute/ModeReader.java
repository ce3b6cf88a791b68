package org.lorvik.engine.compute;

import static org.lorvik.engine.compute.mode.ModeGather.ABSENT_BITS;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.mode.CountedPartials;
import org.lorvik.engine.compute.mode.ModeCounter;
import org.lorvik.engine.compute.mode.ModeGather;
import org.lorvik.engine.compute.mode.ModeHistory;
import org.lorvik.engine.compute.mode.ModeMerger;
import org.lorvik.engine.compute.mode.RowModes;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.ScratchBuffer;

/** Reduces each vertex's messages on a mode channel to the smallest of the most frequent values. */
final class ModeReader extends ChannelReader {
  private final ModeCounter counter = new ModeCounter();
  private final ModeMerger merger = new ModeMerger(counter);
  private final RowModes rowModes = new RowModes(counter, merger);
  private final MessagesByVertex messages = new MessagesByVertex();
  private final ScratchBuffer scratch = new ScratchBuffer();
  private long results;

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
    PartitionLayout layout = partition.getTopology().getLayout(channel.getLayoutKey());
    ModeHistory history = partition.getModeHistory(channel.index());
    long ownValues = partition.getOutbox(channel.index()).getValuesAddress();
    CompilationBarrier.runSeparately(
        () ->
            history.clearChangedRows(
                partition.getComputeCount(), ownValues, input.changedImports(), layout, scratch));
    results = history.getModesAddress();
    ModeGather rows = new ModeGather(layout.getPlainRows(), 0);
    return rowModes.selectUnknownRows(rows, partition.getTopology().getVertexCount(), results)
        || !input.runs().isEmpty();
  }

  @Override
  void readInput(Partition partition, ChannelInput input, long values) {
    PartitionTopology topology = partition.getTopology();
    int vertexCount = topology.getVertexCount();
    PartitionLayout layout = topology.getLayout(channel.getLayoutKey());
    ModeGather gather = values == 0 ? null : new ModeGather(layout.getPlainRows(), values);
    if (gather != null) {
      rowModes.findModes(gather, vertexCount, layout.getImportCount());
    }
    if (input.imports() != null && input.runs().isEmpty()) {
      return;
    }
    messages.sortRuns(input.runs(), topology, this);
    // The history keeps the modes of the rows alone.
    long modes = results;
    results = scratch.reserveLongs(vertexCount);
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      long rowMode = gather == null ? ABSENT_BITS : getLong(modes, vertex);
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
    scratch.close();
    merger.close();
  }

  /** Returns the mode of a vertex's row, partials and single messages. */
  private long mergeInputs(@Nullable ModeGather gather, int vertex) {
    if (gather != null) {
      merger.addRow(gather, vertex);
    }
    CountedPartials.readWords(messages.getAddress(vertex), messages.getCount(vertex), merger);
    return merger.takeMode();
  }
}
