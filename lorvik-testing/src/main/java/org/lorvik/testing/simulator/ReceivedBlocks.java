package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.lorvik.engine.protocol.Frame;

/** Checks that a worker acknowledges a peer copy only after it has received every block. */
final class ReceivedBlocks {
  private record Transfer(long epoch, int superstep, long owner) {}

  private final Map<Transfer, BitSet> blocksByTransfer = new HashMap<>();
  private final Set<Transfer> completeTransfers = new HashSet<>();

  void addFrame(Frame frame) {
    if (frame.kind() == Frame.Kind.STORE_BLOCK) {
      Transfer transfer = new Transfer(frame.epoch(), frame.round(), frame.senderIncarnation());
      BitSet blocks = blocksByTransfer.computeIfAbsent(transfer, _ -> new BitSet());
      blocks.set(frame.chunkIndex());
      if (blocks.cardinality() == frame.shardCount()) {
        completeTransfers.add(transfer);
      }
    }
  }

  void checkSentFrame(Frame frame) {
    if (frame.kind() == Frame.Kind.BLOCKS_STORED) {
      Transfer transfer = new Transfer(frame.epoch(), frame.round(), frame.receiverIncarnation());
      checkThat(
          completeTransfers.contains(transfer),
          Invariant.CONFINED_RECOVERY,
          () -> "a holder acknowledged the incomplete " + transfer);
    }
  }
}
