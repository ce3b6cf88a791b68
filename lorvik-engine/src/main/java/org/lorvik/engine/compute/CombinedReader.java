package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.Reducer;

/**
 * Reduces a channel's messages to one value per vertex: gathered ones, then point-to-point ones.
 */
final class CombinedReader extends ChannelReader {
  private final Reducer reducer;
  // Adding 0.0 turns a sum's absent -0.0 into its identity. Adding -0.0 changes nothing.
  private final double zero;
  private final ScratchBuffer resultScratch = new ScratchBuffer();
  private long results;

  CombinedReader(BoundChannel channel) {
    super(channel);
    this.reducer = channel.getReducer();
    this.zero = reducer == Reducer.DOUBLE_SUM ? 0.0 : -0.0;
  }

  long getCombinedLong(int vertex) {
    return getLong(results, vertex);
  }

  double getCombinedDouble(int vertex) {
    return NativeMemory.getDouble(results, vertex) + zero;
  }

  @Override
  void readInput(Partition partition, ChannelInput input, long values) {
    PartitionTopology topology = partition.getTopology();
    results = resultScratch.reserveLongs(topology.getVertexCount());
    if (values == 0) {
      NativeMemory.fillLongs(results, topology.getVertexCount(), absentBits);
    } else {
      GatherKernel.gatherRows(
          topology.getLayout(channel.getLayoutKey()).getSlicedRows(),
          reducer,
          channel.edgeFunction(),
          values,
          results);
    }
    for (MessageRun run : input.runs()) {
      combineRun(run, topology.getFirstVertexIndex());
    }
  }

  @Override
  boolean hasGatheredMessage(int vertex) {
    return getLong(results, vertex) != absentBits;
  }

  @Override
  public void close() {
    super.close();
    resultScratch.close();
  }

  private void combineRun(MessageRun run, long firstVertexIndex) {
    for (int index = 0; index < run.count(); index++) {
      int vertex = (int) (getLong(run.keys(), index) - firstVertexIndex);
      long message = getLong(run.values(), index);
      setLong(results, vertex, reducer.combineBits(getLong(results, vertex), message));
      markReceived(vertex);
    }
  }
}
