package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's outgoing transfers, whose parts are built and sent in parallel. */
final class TransferBatch {
  private record PlannedPart(ShardAssignment target, int index, int count, Part.Builder builder) {}

  private final ExchangeContext context;
  private final ShardAssignment source;
  private final List<PlannedPart> parts = new ArrayList<>();

  TransferBatch(ExchangeContext context, ShardAssignment source) {
    this.context = context;
    this.source = source;
  }

  void addTransfer(ShardAssignment target, List<Part.Builder> builders) {

    for (int index = 0; index < builders.size(); index++) {
      parts.add(new PlannedPart(target, index, builders.size(), builders.get(index)));
    }
  }

  /** Sends every part, and returns the number of bytes for other workers. */
  long sendParts(PayloadSink sink) {
    // Parts at the same fraction of their transfers read the same region of the export vector.
    // Ties start after the source, so that the senders do not all begin with the same target.
    parts.sort(
        Comparator.<PlannedPart>comparingDouble(part -> (double) part.index() / part.count())
            .thenComparing(
                part -> part.target().getFirstPartition() <= source.getFirstPartition()));
    LongAdder remoteBytes = new LongAdder();
    context.executor.runLoop(
        parts.size(),
        (_, index) -> {
          if (sink.isAbandoned()) {
            return;
          }
          PlannedPart part = parts.get(index);
          NativeBuffer payload = part.builder().buildPayload();
          if (part.target().getIncarnation() != source.getIncarnation()) {
            remoteBytes.add(payload.getSize());
          }
          sink.sendPayload(source.getId(), part.target(), part.index(), payload);
        });
    return remoteBytes.sum();
  }
}
