package org.lorvik.engine.channel.gather;

import java.util.BitSet;
import java.util.List;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.ChannelSpec;

/** Decodes whole values, differences and residuals into a {@link GhostStage}. */
final class StagedGhostStore implements GhostStore {
  private final ChannelSpec spec;
  private final GhostStage stage;
  private final DifferenceHistory history;
  private boolean recordsDifferences;

  /** Takes ownership of {@code stage}. */
  StagedGhostStore(ChannelSpec spec, GhostStage stage, BufferManager manager) {
    this.spec = spec;
    this.stage = stage;
    this.history = new DifferenceHistory(manager, stage.getRuns().getBlockCount());
  }

  @Override
  public GhostRuns getRuns() {
    return stage.getRuns();
  }

  @Override
  public boolean supportsResiduals() {
    return spec.alwaysDense();
  }

  @Override
  public void startSuperstep(boolean recordsDifferences) {
    this.recordsDifferences = recordsDifferences;
    if (!recordsDifferences) {
      history.clearDifferences();
    }
  }

  @Override
  public void pinBand(int band, boolean hadValues, boolean hasDifferences) {
    stage
        .getValues()
        .getTiles()
        .pinBandForWriting(band, /* keepsContent= */ hasDifferences || recordsDifferences);
  }

  @Override
  public void unpinBand(int band) {
    stage.getValues().getTiles().unpinBand(band);
  }

  @Override
  public void receiveBlock(
      int block, List<Chunk> chunks, boolean hadValues, ScratchBuffer scratch) {
    BitSet isKeyframeValue = new BitSet();
    for (Chunk chunk : chunks) {
      int prefixBytes = getPrefixBytes(chunk);
      DifferenceCodec.checkColumn(
          chunk.data() + prefixBytes, chunk.count(), chunk.dataBytes() - prefixBytes);
      int offset = chunk.offset() % GhostStage.BLOCK_LENGTH;
      isKeyframeValue.set(offset, offset + chunk.count(), !chunk.type().hasDifferences());
    }

    boolean needsDifferences =
        recordsDifferences || chunks.stream().anyMatch(chunk -> chunk.type().hasDifferences());
    boolean isMixed = needsDifferences && !isKeyframeValue.isEmpty();
    long values = scratch.reserveLongs((isMixed ? 2L : 1L) * GhostStage.BLOCK_LENGTH);
    chunks.forEach(chunk -> decodeChunk(chunk, values));
    if (isMixed) {
      long staged = values + (long) GhostStage.BLOCK_LENGTH * Long.BYTES;
      CompilationBarrier.runSeparately(
          () -> stage.subtractStagedValues(block, values, isKeyframeValue, staged));
    }
    if (recordsDifferences) {
      int entryCount = chunks.stream().mapToInt(Chunk::count).sum();
      chunks.forEach(chunk -> recordChunk(chunk, block, entryCount, values));
    }
    CompilationBarrier.runSeparately(
        () -> stage.getValues().expandBlock(block, values, needsDifferences ? -1 : 0));
  }

  @Override
  public void finishSuperstep() {
    stage.finishSuperstep();
    if (recordsDifferences) {
      history.finishSuperstep();
    }
  }

  @Override
  public void discardValues() {
    stage.getValues().getTiles().freeTiles();
    history.clearDifferences();
  }

  @Override
  public Ghosts getGhosts(int partitionIndex) {
    stage.pinGhosts(partitionIndex);
    return target -> stage.copyGhosts(partitionIndex, target);
  }

  @Override
  public void close() {
    stage.close();
    history.close();
  }

  private static int getPrefixBytes(Chunk chunk) {
    return chunk.type() == Chunk.Type.RESIDUALS ? LinearPredictor.ENCODED_BYTES : 0;
  }

  /** Adds the decoded differences of {@code chunk} to the history, after it completes residuals. */
  private void recordChunk(Chunk chunk, int block, int entryCount, long blockValues) {
    int offset = chunk.offset() % GhostStage.BLOCK_LENGTH;
    long column = blockValues + (long) offset * Long.BYTES;
    DifferenceHistory.Window window = history.pinWindow(block, entryCount, offset);
    int shift = spec.roundedBitCount();
    if (chunk.type() == Chunk.Type.RESIDUALS) {
      LinearPredictor predictor = LinearPredictor.decodeFactors(chunk.data());
      CompilationBarrier.runSeparately(
          () -> window.addPredictions(predictor, column, chunk.count(), shift));
    } else {
      CompilationBarrier.runSeparately(
          () -> window.recordDifferences(column, chunk.count(), shift));
    }
  }

  private void decodeChunk(Chunk chunk, long blockValues) {
    if (chunk.type() == Chunk.Type.RESIDUALS && !history.isComplete()) {
      throw new IllegalStateException(
          "channel '%s' received residuals before %d consecutive differences"
              .formatted(spec.name(), LinearPredictor.ORDER));
    }
    long target = blockValues + (long) (chunk.offset() % GhostStage.BLOCK_LENGTH) * Long.BYTES;
    CompilationBarrier.runSeparately(
        () ->
            DifferenceCodec.decodeValues(
                chunk.data() + getPrefixBytes(chunk),
                chunk.count(),
                spec.roundedBitCount(),
                target));
    if (!spec.alwaysDense()) {
      DifferenceCodec.swapWithZero(target, chunk.count(), spec.getAbsentBits());
    }
  }
}
