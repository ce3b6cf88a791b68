package org.lorvik.engine.checkpoint;

import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.proto.PeerCheckpoint;

/** A peer checkpoint's chain is a whole checkpoint and the incremental ones that follow it. */
public final class PeerChains {
  private PeerChains() {}

  /** Returns what a restore reads, the oldest first. The default instance has an empty chain. */
  public static List<PeerCheckpoint> listChain(PeerCheckpoint checkpoint) {
    return checkpoint.equals(PeerCheckpoint.getDefaultInstance())
        ? List.of()
        : Stream.concat(
                checkpoint.getBasesList().stream(),
                Stream.of(checkpoint.toBuilder().clearBases().build()))
            .toList();
  }

  public static List<Integer> listSupersteps(PeerCheckpoint checkpoint) {
    return listChain(checkpoint).stream().map(PeerCheckpoint::getSuperstep).toList();
  }
}
