package org.lorvik.engine.channel.gather;

import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.CombinedReader;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.memory.ScratchBuffer;

/** Reduces the rows of a layout in a dense superstep. */
final class CombinedGatherReader extends CombinedReader {
  private final GatherChannel gather;
  private final int threadIndex;
  private final ScratchBuffer gatherScratch = new ScratchBuffer();

  CombinedGatherReader(GatherChannel channel, int threadIndex) {
    super(channel);
    this.threadIndex = threadIndex;
    this.gather = channel;
  }

  @Override
  public void close() {
    super.close();
    gatherScratch.close();
  }

  @Override
  protected void initializeResults(Partition partition, ChannelInput input) {
    if (input.neighborValues() instanceof Ghosts ghosts) {
      long values = gather.collectValues(partition, ghosts, gatherScratch);
      reserveResults(partition.getTopology().getVertexCount());
      gather.getOutbox(partition).gatherMessages(threadIndex, values, results);
    } else {
      super.initializeResults(partition, input);
    }
  }
}
