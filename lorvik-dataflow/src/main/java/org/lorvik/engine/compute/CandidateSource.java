package org.lorvik.engine.compute;

import org.lorvik.engine.memory.ScratchBuffer;

/** What sendToNeighbors calls of the previous superstep have for a shard on a monotone channel. */
public interface CandidateSource {

  /** Offers {@code partition}'s candidates to {@code reader}. Called at most once per superstep. */
  void offerCandidates(Partition partition, MonotoneReader reader, ScratchBuffer scratch);
}
