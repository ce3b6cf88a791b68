package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.lorvik.engine.protocol.Frame;

/**
 * The one fencing check of frames. It passes those of the current epoch, holds those of later
 * epochs, and drops the rest. Epochs increase across jobs.
 */
final class EpochFence {
  private List<Frame> earlyFrames = new ArrayList<>();
  private LongPredicate hasJobEnded = _ -> false;
  private long epoch;
  private Predicate<Frame> isFromOwner = _ -> false;
  private Consumer<Frame> receiver = _ -> {};
  // The rounds that prepare moves count down from the lowest round of an epoch.
  private int advanceRound = Frame.OUTPUT_ROUND;
  private long advanceEpoch;
  private Predicate<Frame> isFromFutureOwner = _ -> false;
  private Consumer<Frame> advanceReceiver = _ -> {};
  private long rejectedFrameCount;

  void acceptFrame(Frame frame) {
    boolean isAdvance = frame.round() < Frame.OUTPUT_ROUND;
    boolean isCurrent = frame.epoch() == epoch;
    if ((frame.epoch() > epoch || (isCurrent && frame.round() < advanceRound))
        && !hasJobEnded.test(frame.jobNumber())) {
      earlyFrames.add(frame);
    } else if (isCurrent && !isAdvance && isFromOwner.test(frame)) {
      receiver.accept(frame);
    } else if (isCurrent
        && isAdvance
        && frame.round() == advanceRound
        && isFromFutureOwner.test(frame)) {
      advanceReceiver.accept(frame);
    } else {
      rejectedFrameCount++;
      frame.payload().close();
    }
  }

  /** Passes the frames of {@code newEpoch} whose sender owns their source shard. */
  void openEpoch(long newEpoch, Predicate<Frame> newIsFromOwner, Consumer<Frame> newReceiver) {
    epoch = newEpoch;
    advanceRound = Frame.OUTPUT_ROUND;
    isFromOwner = newIsFromOwner;
    receiver = newReceiver;
    checkEarlyFrames();
  }

  /** Passes the frames of a coming move's {@code round}, also on a worker without shards. */
  void openAdvanceRound(
      long roundEpoch, int round, Predicate<Frame> isFromSender, Consumer<Frame> roundReceiver) {
    if (roundEpoch > epoch) {
      openEpoch(roundEpoch, _ -> false, _ -> {});
    }
    advanceEpoch = roundEpoch;
    advanceRound = round;
    isFromFutureOwner = isFromSender;
    advanceReceiver = roundReceiver;
    checkEarlyFrames();
  }

  /**
   * Releases the round's receiver, which retains its job's program instances. Does nothing if
   * another job has opened a round since.
   */
  void closeAdvanceRound(long roundEpoch) {
    if (roundEpoch == advanceEpoch) {
      isFromFutureOwner = _ -> false;
      advanceReceiver = _ -> {};
    }
  }

  /** Does nothing if another job has opened an epoch since. */
  void closeEpoch(long closedEpoch) {
    if (closedEpoch == epoch) {
      isFromOwner = _ -> false;
      receiver = _ -> {};
    }
  }

  /** Drops the frames of the jobs that have ended. */
  void rejectJobs(LongPredicate newHasJobEnded) {
    hasJobEnded = newHasJobEnded;
    if (earlyFrames.stream().anyMatch(frame -> hasJobEnded.test(frame.jobNumber()))) {
      checkEarlyFrames();
    }
  }

  /** Accepts job numbers and epochs from their start again. */
  void resetCounters() {
    hasJobEnded = _ -> false;
    epoch = 0;
  }

  long getRejectedFrameCount() {
    return rejectedFrameCount;
  }

  private void checkEarlyFrames() {
    List<Frame> frames = earlyFrames;
    earlyFrames = new ArrayList<>();
    frames.forEach(this::acceptFrame);
  }
}
