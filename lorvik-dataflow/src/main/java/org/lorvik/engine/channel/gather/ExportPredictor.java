package org.lorvik.engine.channel.gather;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Turns one shard's differences into residuals, for the subscribers that keep a {@link
 * DifferenceHistory}. Each export fits the predictor of the next. The log, and so a replay, holds
 * plain differences. See journal/predicted-differences.md.
 */
final class ExportPredictor implements AutoCloseable {
  private static final int MAX_SAMPLE_COUNT = 256;

  private final BufferManager manager;
  private final int[] partitionOffsets;
  private final int sampleStride;
  private final DifferenceHistory history;
  // By shard id, the first superstep whose outboxes this shard exported to a current subscriber.
  private Map<Integer, Integer> firstSupersteps = Map.of();
  private @Nullable LinearPredictor predictor;

  /** {@code partitionOffsets} has each partition's first slot, and then the slot count. */
  ExportPredictor(BufferManager manager, int[] partitionOffsets) {
    this.manager = manager;
    this.partitionOffsets = partitionOffsets;
    this.sampleStride = Math.max(1, Math.ceilDiv(getSlotCount(), MAX_SAMPLE_COUNT));
    this.history = new DifferenceHistory(manager, partitionOffsets.length - 1);
  }

  /**
   * Prepares an export with the differences between {@code superstep} and the last export. Returns
   * null if they are not worth recording.
   */
  @Nullable Pass startPass(int superstep, List<Subscriber> subscribers) {
    List<Subscriber> accepting = subscribers.stream().filter(Subscriber::acceptsResiduals).toList();
    return accepting.isEmpty() || !manager.hasSpareMemory() ? null : new Pass(superstep, accepting);
  }

  /** Called after the export of a superstep without a {@link Pass}. */
  void clearHistory() {
    history.clearDifferences();
    firstSupersteps = Map.of();
    predictor = null;
  }

  @Override
  public void close() {
    history.close();
  }

  private int getSlotCount() {
    return partitionOffsets[partitionOffsets.length - 1];
  }

  /** One export. It has no effect until its first partition. */
  final class Pass {
    private final int superstep;
    private final Map<Integer, Integer> nextFirstSupersteps = new HashMap<>();
    private final double[][] samples;

    private Pass(int superstep, List<Subscriber> subscribers) {
      this.superstep = superstep;
      for (Subscriber subscriber : subscribers) {
        int id = subscriber.shard().getId();
        nextFirstSupersteps.put(id, firstSupersteps.getOrDefault(id, superstep));
      }
      samples = new double[history.isComplete() ? Math.ceilDiv(getSlotCount(), sampleStride) : 0][];
    }

    /**
     * Returns whether {@code subscriber} gets residuals. A shard skips no superstep, and a restored
     * one has a new id, so it has received every value since it first was a target.
     */
    boolean sendsResiduals(Subscriber subscriber) {
      int firstSuperstep = nextFirstSupersteps.getOrDefault(subscriber.shard().getId(), superstep);
      return predictor != null && superstep - firstSuperstep > LinearPredictor.ORDER;
    }

    /** Returns an encoder of residuals, which wraps the encoder of {@code differences}. */
    PayloadEncoder createEncoder(PayloadEncoder differences) {
      return new ResidualEncoder(Objects.requireNonNull(predictor), differences);
    }

    /**
     * Records a partition's differences, and replaces them by their residuals if there is a
     * predictor. Called once per partition with slots, in a working set of any thread.
     */
    void convertColumn(int partitionIndex, long column) {
      int start = partitionOffsets[partitionIndex];
      int count = partitionOffsets[partitionIndex + 1] - start;
      DifferenceHistory.Window window = history.pinWindow(partitionIndex, count, /* offset= */ 0);
      int endSample = Math.min(samples.length, Math.ceilDiv(start + count, sampleStride));
      for (int sample = Math.ceilDiv(start, sampleStride); sample < endSample; sample++) {
        int index = sample * sampleStride - start;
        samples[sample] = window.createSample(index, NativeMemory.getLong(column, index));
      }
      LinearPredictor current = predictor;
      CompilationBarrier.runSeparately(
          current == null
              ? () -> window.recordDifferences(column, count, /* shift= */ 0)
              : () -> window.subtractPredictions(current, column, count));
    }

    /** Called after the last partition. */
    void finishPass() {
      history.finishSuperstep();
      firstSupersteps = nextFirstSupersteps;
      predictor = samples.length == 0 ? null : LinearPredictor.fitSamples(samples);
    }
  }

  /** Writes the predictor's factors before the column of a payload. */
  private record ResidualEncoder(LinearPredictor predictor, PayloadEncoder residuals)
      implements PayloadEncoder {
    @Override
    public long getMaxEncodedSize(int count) {
      return LinearPredictor.ENCODED_BYTES + residuals.getMaxEncodedSize(count);
    }

    @Override
    public void startPayload(long target, int count) {
      predictor.encodeFactors(target);
      residuals.startPayload(target + LinearPredictor.ENCODED_BYTES, count);
    }

    @Override
    public void appendSelection(
        long column, int slotCount, long positions, int firstPosition, int start, int end) {
      residuals.appendSelection(column, slotCount, positions, firstPosition, start, end);
    }

    @Override
    public long finishPayload() {
      return LinearPredictor.ENCODED_BYTES + residuals.finishPayload();
    }
  }
}
