package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's outgoing transfers. Unordered parts are sent at once, and the others in parallel. */
final class TransferBatch {
  private record PlannedPart(ShardAssignment target, Part.Builder builder) {}

  private final ExchangeContext context;
  private final ShardAssignment source;
  private final PayloadSink sink;
  private final List<PlannedPart> parts = new ArrayList<>();
  private final AtomicInteger nextPartIndex = new AtomicInteger();
  private final LongAdder remoteBytes = new LongAdder();

  TransferBatch(ExchangeContext context, ShardAssignment source, PayloadSink sink) {
    this.context = context;
    this.source = source;
    this.sink = sink;
  }

  /**
   * Returns {@code targets}, starting after the source, so that senders begin with different ones.
   */
  List<ShardAssignment> rotateTargets(List<ShardAssignment> targets) {
    int earlierCount = 0;
    while (earlierCount < targets.size()
        && targets.get(earlierCount).getFirstPartition() <= source.getFirstPartition()) {
      earlierCount++;
    }
    List<ShardAssignment> rotated = new ArrayList<>(targets);
    Collections.rotate(rotated, -earlierCount);
    return rotated;
  }

  boolean isAbandoned() {
    return sink.isAbandoned();
  }

  /** Sends a part that the receiver may read in any order. Thread-safe. */
  void sendUnorderedPart(ShardAssignment target, NativeBuffer payload) {
    sendPart(target, nextPartIndex.getAndIncrement(), payload);
  }

  /** Adds parts that the receiver reads in this order. */
  void addTransfer(ShardAssignment target, List<Part.Builder> builders) {
    for (Part.Builder builder : builders) {
      parts.add(new PlannedPart(target, builder));
    }
  }

  /** Sends the added parts, and returns the whole batch's number of bytes for other workers. */
  long sendParts() {
    int firstIndex = nextPartIndex.get();
    context.executor.runShortLoop(
        parts.size(),
        (_, index) -> {
          if (isAbandoned()) {
            return;
          }
          PlannedPart part = parts.get(index);
          sendPart(part.target(), firstIndex + index, part.builder().buildPayload());
        });
    return remoteBytes.sum();
  }

  private void sendPart(ShardAssignment target, int partIndex, NativeBuffer payload) {
    if (target.getIncarnation() != source.getIncarnation()) {
      remoteBytes.add(payload.getSize());
    }
    sink.sendPayload(source.getId(), target, partIndex, payload);
  }
}
