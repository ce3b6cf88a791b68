package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;

/** Fills one partition's outbox on one channel in one superstep, and hashes what is sent. */
final class ChannelWriter {
  private final BoundChannel channel;
  private final Outbox outbox;
  // The JIT compiler does not inline the accessor while its return type is unloaded.
  private final @Nullable DoubleBinaryOperator sourceFunction;
  private final @Nullable SenderSet senders;
  private final long values;
  private final long absentBits;
  private final boolean usesOnlyOutEdges;
  private final boolean needsPositiveValues;
  private long frontierSize;
  private long digest;

  ChannelWriter(BoundChannel channel, Outbox outbox) {
    LayoutKey key = channel.layoutKey();
    this.channel = channel;
    this.outbox = outbox;
    this.sourceFunction = channel.sourceFunction();
    this.senders = channel.monotone() == null ? null : outbox.getSenders();
    // Without a column, every send reaches the check in getCopyCount.
    this.values = channel.spec().isLabel() ? 0 : outbox.getValuesAddress();
    this.absentBits = channel.spec().getAbsentBits();
    this.usesOnlyOutEdges =
        channel.monotone() != null
            ? channel.monotone().usesOnlyOutEdges()
            : key != null && key.getDirection() == EdgeDirection.OUT;
    this.needsPositiveValues = channel.spec().reducer() == Reducer.LONG_SUM;
    outbox.clearMessages();
  }

  void sendToNeighbors(int vertex, int outDegree, long value) {
    if (outDegree == 0 && usesOnlyOutEdges) {
      return;
    }
    long bits = value;
    DoubleBinaryOperator function = sourceFunction;
    if (function != null) {
      bits = channel.applyFunction(function, value, 1);
      if (bits == absentBits) {
        return;
      }
    }
    digest = Digests.addToHash(digest, bits + vertex);

    if (senders != null) {
      senders.addSender(vertex, bits);
      frontierSize += outDegree + 1L;
    } else if (values == 0
        || bits == absentBits
        || (needsPositiveValues && (bits <= 0 || bits > Integer.MAX_VALUE))
        || getLong(values, vertex) != absentBits) {
      // The column holds one value per vertex, and none that could reduce to "no message".
      for (int copy = getCopyCount(bits); copy > 0; copy--) {
        outbox.sendAlongEdges(vertex, bits);
      }
    } else {
      setLong(values, vertex, bits);
      frontierSize += outDegree + 1L;
    }
  }

  void sendEagerly(int vertex, int outDegree, long value, EagerDelivery delivery) {
    DoubleBinaryOperator function = sourceFunction;
    long bits = function == null ? value : channel.applyFunction(function, value, 1);
    if (function != null && bits == absentBits) {
      return;
    }
    // The outbox keeps the first call, so that the job does not end in a superstep that sent.
    if (delivery.deliverMessages(vertex, bits) && frontierSize > 0) {
      digest = Digests.addToHash(digest, bits + vertex);
    } else {
      sendToNeighbors(vertex, outDegree, value);
    }
  }

  void sendMessage(KeySpace keySpace, long key, long bits) {
    digest = Digests.addToHash(Digests.addToHash(digest, key), bits);
    for (int copy = getCopyCount(bits); copy > 0; copy--) {
      outbox.addMessage(keySpace, key, bits);
    }
  }

  /** On a mode channel, the absent bits start a partial unless they are repeated. */
  private int getCopyCount(long bits) {
    if (channel.spec().isLabel()) {
      throw channel.spec().createException("sends its label property, so use setValue instead");
    }
    return bits == absentBits && channel.spec().isMode() ? 2 : 1;
  }

  /** Completes the outbox and returns its digest. */
  long finishOutbox() {
    if (channel.spec().isLabel()) {
      return outbox.finishLabels();
    }
    MonotoneChannel monotone = channel.monotone();
    boolean mustPush =
        monotone != null
            && (outbox.getSenders().getOtherSenders().getCount() > 0 || monotone.hasEdgeFunction());
    outbox.setFrontierSize(mustPush ? 0 : frontierSize);
    return digest;
  }
}
