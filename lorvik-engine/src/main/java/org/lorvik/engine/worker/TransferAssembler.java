package org.lorvik.engine.worker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.protocol.Frame;

/** Collects the parts of transfers, which arrive in any order and possibly more than once. */
final class TransferAssembler implements AutoCloseable {
  private record Key(int superstep, int sourceShard, int targetShard) {}

  private static final class Transfer {
    final NativeBuffer[] payloads;
    int receivedCount;

    Transfer(int partCount) {
      payloads = new NativeBuffer[partCount];
    }
  }

  private final Map<Key, Transfer> transfers = new HashMap<>();

  /** Takes the frame's payload, and returns whether it completes its transfer. */
  boolean addFrame(Frame frame) {
    Transfer transfer =
        transfers.computeIfAbsent(
            new Key(frame.superstep(), frame.sourceShard(), frame.targetShard()),
            _ -> new Transfer(frame.partCount()));
    if (transfer.payloads[frame.partIndex()] != null) {
      frame.payload().close();
      return false;
    }
    transfer.payloads[frame.partIndex()] = frame.payload();
    return ++transfer.receivedCount == transfer.payloads.length;
  }

  /** Removes a complete transfer. The caller frees its payloads. */
  List<NativeBuffer> takeTransfer(int superstep, int sourceShard, int targetShard) {
    Transfer transfer = transfers.remove(new Key(superstep, sourceShard, targetShard));
    return List.of(Objects.requireNonNull(transfer).payloads);
  }

  @Override
  public void close() {
    for (Transfer transfer : transfers.values()) {
      for (NativeBuffer payload : transfer.payloads) {
        if (payload != null) {
          payload.close();
        }
      }
    }
    transfers.clear();
  }
}
