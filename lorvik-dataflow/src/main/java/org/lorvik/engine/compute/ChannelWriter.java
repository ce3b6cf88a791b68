package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.proto.EdgeDirection;

/** Fills one partition's outbox on one channel in one superstep, and hashes what is sent. */
final class ChannelWriter {
  final @Nullable EagerQueue eagerQueue;
  private final int threadIndex;
  private final BoundChannel channel;
  private final Outbox outbox;
  // The JIT compiler does not inline the accessor while its return type is unloaded.
  private final @Nullable DoubleBinaryOperator sourceFunction;
  private final @Nullable SenderSink senders;
  private final @Nullable LongToIntFunction copyCounter;
  private final long values;
  private final long absentBits;
  private final boolean usesOnlyOutEdges;
  private final boolean usesOutEdges;
  private final boolean checksInEdges;
  private final boolean needsPositiveValues;
  private final boolean omitsEdgeLists;
  private long frontierSize;
  private long digest;

  // What trySendColumn has added to the frontier size, and the vertex after its last batch.
  private long batchFrontierSize;
  private int batchEnd;

  ChannelWriter(
      int threadIndex,
      BoundChannel channel,
      Outbox outbox,
      @Nullable EagerQueue eagerQueue,
      boolean omitsEdgeLists) {
    this.omitsEdgeLists = omitsEdgeLists;
    this.eagerQueue = eagerQueue;
    this.threadIndex = threadIndex;
    this.channel = channel;
    this.outbox = outbox;
    this.sourceFunction = channel.getSourceFunction(threadIndex);
    this.senders = outbox.getSenderSink();
    this.copyCounter = outbox.getCopyCounter();
    this.values = outbox.getWritableColumn();
    this.absentBits = channel.getSpec().getAbsentBits();
    this.usesOnlyOutEdges = channel.getEdgeDirections().equals(List.of(EdgeDirection.OUT));
    this.usesOutEdges = channel.getEdgeDirections().contains(EdgeDirection.OUT);
    // A channel that sends a property may have no stored in-edges.
    this.checksInEdges =
        channel.getEdgeDirections().contains(EdgeDirection.IN)
            && (eagerQueue != null || !channel.getSpec().hasProperty());
    this.needsPositiveValues = channel.getSpec().reducer() == Reducer.LONG_SUM;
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

    if (isFirstSenderWithoutEdges(vertex, outDegree)) {
      return;
    }
    if (senders != null) {
      senders.addSender(vertex, bits);
      frontierSize += outDegree + 1L;
    } else if (values == 0 || isUnstorable(bits) || getLong(values, vertex) != absentBits) {
      sendUnstorableValue(vertex, outDegree, bits);
    } else {
      setLong(values, vertex, bits);
      frontierSize += outDegree + 1L;
    }
  }

  /** The column holds one value per vertex, and none that could reduce to "no message". */
  private void sendUnstorableValue(int vertex, int outDegree, long bits) {
    if (omitsEdgeLists && values != 0) {
      // The channel is a sum of doubles, in which 0.0 replaces -0.0.
      long previous = getLong(values, vertex);
      double sum = Double.longBitsToDouble(previous) + Double.longBitsToDouble(bits) + 0.0;
      setLong(values, vertex, Double.doubleToLongBits(sum));
      frontierSize += previous == absentBits ? outDegree + 1L : 0;
      return;
    }
    for (int copy = getCopyCount(bits); copy > 0; copy--) {
      outbox.sendAlongEdges(threadIndex, vertex, bits);
    }
  }

  /**
   * Does what {@link #sendToNeighbors} does for each vertex of a batch, if the column can take all
   * their values. Otherwise it changes only {@code batch}, and returns false. The digest differs
   * from that of those calls.
   */
  boolean trySendColumn(int firstVertex, int count, BatchCursor.Scratch batch) {
    boolean isColumnEmpty = frontierSize == batchFrontierSize && firstVertex >= batchEnd;
    if (values == 0
        || senders != null
        || sourceFunction != null
        || !usesOnlyOutEdges
        || !isColumnEmpty
        || (needsPositiveValues && hasUnstorableValue(batch.bits(), count))
        || !trySelectSenders(batch.outDegrees(), batch.bits(), count, absentBits)) {
      return false;
    }
    digest = Digests.addToHash(digest, Digests.hashBatch(batch.bits(), count) + firstVertex);
    frontierSize += computeFrontierSize(batch.outDegrees(), count);
    batchFrontierSize = frontierSize;
    batchEnd = firstVertex + count;
    MemorySegment target =
        NativeMemory.getSegment(
            values + (long) firstVertex * Long.BYTES, (long) count * Long.BYTES);
    MemorySegment.copy(batch.bits(), 0, target, ValueLayout.JAVA_LONG_UNALIGNED, 0, count);
    return true;
  }

  /** Like {@link #sendToNeighbors}, on a vector channel. It may overwrite {@code words}. */
  void sendVector(int vertex, int outDegree, long[] words) {
    if (outDegree == 0 && usesOnlyOutEdges) {
      return;
    }
    DoubleBinaryOperator function = sourceFunction;
    for (int index = 0; function != null && index < words.length; index++) {
      words[index] = channel.applyFunction(function, words[index], 1);
    }
    digest = Digests.addToHash(digest, Digests.foldWords(words) + vertex);
    if (!isFirstSenderWithoutEdges(vertex, outDegree)
        && !(omitsEdgeLists && outbox.tryCombineVector(vertex, words))
        && outbox.addVector(threadIndex, vertex, words)) {
      frontierSize += outDegree + 1L;
    }
  }

  /** Like {@link #trySendColumn}, for vectors with one array per element. */
  boolean trySendVectors(int firstVertex, int count, int[] outDegrees, double[][] elements) {
    if (sourceFunction != null
        || !usesOnlyOutEdges
        || !outbox.tryAddVectors(firstVertex, count, outDegrees, elements)) {
      return false;
    }
    for (double[] values : elements) {
      long sum = firstVertex;
      for (int index = 0; index < count; index++) {
        sum += Double.doubleToLongBits(values[index]) * (2 * index + 1);
      }
      digest = Digests.addToHash(digest, sum);
    }
    for (int index = 0; index < count; index++) {
      frontierSize += outDegrees[index] + Math.min(outDegrees[index], 1);
    }
    return true;
  }

  void sendEagerly(int vertex, int outDegree, long value, EagerQueue queue) {
    DoubleBinaryOperator function = sourceFunction;
    long bits = function == null ? value : channel.applyFunction(function, value, 1);
    if (function != null && bits == absentBits) {
      return;
    }
    // The outbox keeps the first call, so that the job does not end in a superstep that sent.
    if (queue.deliverMessages(vertex, bits) && frontierSize > 0) {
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

  /** Completes the outbox and returns its digest. */
  long finishOutbox() {
    outbox.checkCounts();
    return outbox.finishSuperstep(frontierSize, digest);
  }

  /** Only a sender with an edge may be the first, since a non-empty outbox continues the job. */
  private boolean isFirstSenderWithoutEdges(int vertex, int outDegree) {
    return checksInEdges
        && frontierSize == 0
        && (outDegree == 0 || !usesOutEdges)
        && !outbox.topology.hasInEdges(vertex);
  }

  private boolean isUnstorable(long bits) {
    return bits == absentBits || (needsPositiveValues && (bits <= 0 || bits > Integer.MAX_VALUE));
  }

  private boolean hasUnstorableValue(long[] bits, int count) {
    for (int index = 0; index < count; index++) {
      if (isUnstorable(bits[index])) {
        return true;
      }
    }
    return false;
  }

  /**
   * Makes the values of vertices without edges absent. Returns false if a value already was. The
   * JIT compiler vectorizes this loop, which has no branch.
   */
  private static boolean trySelectSenders(int[] outDegrees, long[] bits, int count, long absent) {
    long signBits = -1;
    for (int index = 0; index < count; index++) {
      long difference = bits[index] ^ absent;
      signBits &= difference | -difference;
      bits[index] = absent ^ (difference & (-outDegrees[index] >> 31));
    }
    return signBits < 0;
  }

  /** Counts the senders and their edges. A partition has fewer than 2^31 out-edges. */
  private static long computeFrontierSize(int[] outDegrees, int count) {
    int size = 0;
    for (int index = 0; index < count; index++) {
      size += outDegrees[index] + Math.min(outDegrees[index], 1);
    }
    return Integer.toUnsignedLong(size);
  }

  private int getCopyCount(long bits) {
    return copyCounter == null ? 1 : copyCounter.applyAsInt(bits);
  }
}
