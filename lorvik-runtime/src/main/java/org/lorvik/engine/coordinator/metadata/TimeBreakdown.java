package org.lorvik.engine.coordinator.metadata;

import java.util.List;
import java.util.Map;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.TimeAccount;
import org.lorvik.engine.proto.TimeCategory;

/**
 * Divides a job's time into categories. A superstep that a recovery, move or checkpoint delayed
 * counts as a normal one, and its excess counts for that cause. What a leader change costs beyond
 * the time without a leader is a recovery.
 */
final class TimeBreakdown {
  // A normal superstep is the median of this many recent ones without a delay.
  private static final int SAMPLE_COUNT = 5;

  private final JobData.Builder job;
  private final TimeAccount.Builder account;

  TimeBreakdown(JobData.Builder job) {
    this.job = job;
    boolean isNew = !job.hasTimeAccount();
    this.account = job.getTimeAccountBuilder();
    if (isNew) {
      account.setEndMs(job.getSubmitTimeMs());
      job.getEventsList().forEach(this::addEvent);
    }
  }

  void addEvent(JobEvent event) {
    switch (event.getTypeCase()) {
      case STATE_CHANGED -> enterState(event.getStateChanged().getState(), event.getTimeMs());
      case LEADER_CHANGED ->
          changeLeader(event.getTimeMs(), event.getLeaderChanged().getNoLeaderMs());
      case PARTITIONS_MOVED -> addDelayCause(account, TimeCategory.TIME_MOVES);
      case SUPERSTEP_COMPLETED -> {
        advanceTime(account, event.getTimeMs());
        addDelayCause(account, event.getSuperstepCompleted().getDelayCause());
        completeSuperstep();
      }
      default -> {}
    }
  }

  /** Also called when the graph or the outcome is set, which starts a category within a state. */
  void enterState(JobState state, long timeMs) {
    advanceTime(account, timeMs);
    boolean isPublishing = job.getOutcome().getFinalState().getState() == JobState.COMPLETED;
    account.setCategory(
        switch (state) {
          case QUEUED -> TimeCategory.TIME_QUEUED;
          case LOADING ->
              isPublishing
                  ? TimeCategory.TIME_OUTPUT
                  : job.hasGraph() ? TimeCategory.TIME_LOAD : TimeCategory.TIME_IMPORT;
          case RUNNING -> TimeCategory.TIME_SUPERSTEPS;
          case RECOVERING -> TimeCategory.TIME_RECOVERY;
          case PAUSED ->
              job.getIsSuspendedInQueue() ? TimeCategory.TIME_QUEUED : TimeCategory.TIME_PAUSED;
          case WRITING_OUTPUT -> TimeCategory.TIME_OUTPUT;
          case COMPLETED, FAILED, CANCELLED, UNRECOGNIZED -> TimeCategory.TIME_NONE;
        });
  }

  /** Returns the milliseconds by category number, until {@code nowMs} or the job's end. */
  Map<Integer, Long> computeTotals(long nowMs) {
    TimeAccount.Builder copy = account.clone();
    advanceTime(copy, nowMs);
    settleSuperstep(copy);
    return copy.getTotalMsMap();
  }

  private void changeLeader(long timeMs, long noLeaderMs) {
    advanceTime(account, timeMs - noLeaderMs);
    TimeCategory category = account.getCategory();
    if (category != TimeCategory.TIME_QUEUED && category != TimeCategory.TIME_PAUSED) {
      advanceTime(account.setCategory(TimeCategory.TIME_NO_LEADER), timeMs);
    }
    account.setCategory(category).setLeaderStartMs(timeMs);
  }

  private void completeSuperstep() {
    if (account.getDelayCause() == TimeCategory.TIME_NONE) {
      List<Long> samples =
          List.copyOf(account.addNormalMs(account.getSuperstepMs()).getNormalMsList());
      account
          .clearNormalMs()
          .addAllNormalMs(
              samples.subList(Math.max(0, samples.size() - SAMPLE_COUNT), samples.size()));
    }
    settleSuperstep(account);
  }

  private static void advanceTime(TimeAccount.Builder account, long timeMs) {
    // A new leader's clock can be behind the previous leader's.
    long millis = Math.max(0, timeMs - account.getEndMs());
    boolean spansLeaderChange =
        account.getEndMs() <= account.getLeaderStartMs() && account.getLeaderStartMs() < timeMs;
    account.setEndMs(account.getEndMs() + millis);
    switch (account.getCategory()) {
      case TIME_NONE -> {}
      case TIME_SUPERSTEPS -> {
        account.setSuperstepMs(account.getSuperstepMs() + millis);
        if (spansLeaderChange) {
          addDelayCause(account, TimeCategory.TIME_RECOVERY);
        }
      }
      case TIME_RECOVERY ->
          account
              .setSuperstepMs(account.getSuperstepMs() + millis)
              .setRecoveringMs(account.getRecoveringMs() + millis)
              .setDelayCause(TimeCategory.TIME_RECOVERY);
      default -> addMillis(account, account.getCategory(), millis);
    }
  }

  private static void settleSuperstep(TimeAccount.Builder account) {
    long millis = account.getSuperstepMs();
    long excessMillis = 0;
    if (account.getDelayCause() != TimeCategory.TIME_NONE) {
      long normalMillis =
          account.getNormalMsList().stream()
              .sorted()
              .skip(account.getNormalMsCount() / 2)
              .findFirst()
              .orElse(account.getDelayCause() == TimeCategory.TIME_RECOVERY ? 0 : millis);
      // While supersteps get shorter, even a delayed one can be below the median.
      excessMillis = Math.max(account.getRecoveringMs(), millis - normalMillis);
      addMillis(account, account.getDelayCause(), excessMillis);
    }
    addMillis(account, TimeCategory.TIME_SUPERSTEPS, millis - excessMillis);
    account.clearSuperstepMs().clearRecoveringMs().clearDelayCause();
  }

  private static void addDelayCause(TimeAccount.Builder account, TimeCategory cause) {
    account.setDelayCauseValue(Math.max(account.getDelayCauseValue(), cause.getNumber()));
  }

  private static void addMillis(TimeAccount.Builder account, TimeCategory category, long millis) {
    account.putTotalMs(
        category.getNumber(), account.getTotalMsOrDefault(category.getNumber(), 0) + millis);
  }
}
