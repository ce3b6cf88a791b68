package org.lorvik.engine.coordinator.execution;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.history.ArchivedRecords;
import org.lorvik.engine.coordinator.history.HistoryArchive;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.JobHistory;
import org.lorvik.engine.coordinator.rebalance.MoveCosts;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.SuperstepLimit;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TimeCategory;
import org.lorvik.engine.protocol.MessageLimit;

/**
 * A job's superstep records, committed or proposed. The next superstep does not wait for a commit:
 * a record is deterministic, and workers hand the uncommitted ones to a new leader.
 */
final class RecordSequence {
  // A worker sends all uncommitted records to a new leader in one message.
  private static final int MAX_UNCOMMITTED_BYTES = MessageLimit.MAX_BYTES / 8;
  private static final int MAX_UNCOMMITTED_COUNT = 1024;

  private final ActiveJob job;
  private final LeaderContext context;
  private final MoveCosts moveCosts;
  private final JobMaster master;
  private final Consumer<JobError> onError;
  private final JobHistory history;
  private final ArchivedRecords archivedRecords;
  private final NavigableMap<Integer, SuperstepRecord> proposedRecords = new TreeMap<>();
  private long lastRecordNanos;
  // The master's call and result outlast an epoch, so that it runs once per superstep.
  private boolean isMasterCalled;
  // A call may also outlast the adoption of its record, and the master is not thread-safe.
  private boolean isMasterRunning;
  private String masterError = "";
  private int masterFailureCount;
  private @Nullable SuperstepRecord nextRecord;
  // Whether a shard may have computed the superstep that follows the last record.
  private boolean isNextSuperstepStarted;

  RecordSequence(
      ActiveJob job,
      LeaderContext context,
      MoveCosts moveCosts,
      JobMaster master,
      Consumer<JobError> onError) {
    this.job = job;
    this.context = context;
    this.moveCosts = moveCosts;
    this.master = master;
    this.onError = onError;
    this.history = job.getReplicated().getHistory();
    this.archivedRecords = new ArchivedRecords(job, context, onError);
    this.lastRecordNanos = context.getNowNanos();
    // An earlier leader may have started it.
    this.isNextSuperstepStarted = !job.getShards().isEmpty() && !job.getReplicated().isUnloaded();
  }

  /** Returns the last superstep that a shard may have computed, with or without a record. */
  int getLastStartedSuperstep() {
    return getCount() - (isNextSuperstepStarted && !hasHalted() ? 0 : 1);
  }

  void markStarted(int superstep) {
    isNextSuperstepStarted |= superstep == getCount();
  }

  /** Records that every shard waits at the barrier after {@code superstep}. */
  void markHeld(int superstep) {
    isNextSuperstepStarted &= superstep != getCount() - 1;
  }

  int getCount() {
    return proposedRecords.isEmpty() ? history.getRecordCount() : proposedRecords.lastKey() + 1;
  }

  /** Returns null while the record is being read from storage. An outdated digest is cleared. */
  @Nullable SuperstepRecord findRecord(int superstep) {
    SuperstepRecord record =
        superstep < job.getReplicated().getHistory().getArchivedRecordCount()
            ? archivedRecords.findRecord(superstep)
            : getRecentRecord(superstep);
    return record == null || master.canReproduceDigest(record)
        ? record
        : record.toBuilder().clearDigest().build();
  }

  SuperstepRecord getLastRecord() {
    return getRecentRecord(getCount() - 1);
  }

  /** Returns why {@link #findRecord} keeps returning null or no record can be made. */
  Optional<JobError> findPauseError() {
    if (isArchiveAwaited()) {
      return Optional.of(
          new JobError(
              ErrorCode.STORAGE_UNAVAILABLE,
              "waiting for storage to archive the superstep records"));
    }
    return JobError.fromOptionalMessage(ErrorCode.COORDINATOR_UNAVAILABLE, masterError)
        .or(archivedRecords::findReadError);
  }

  boolean hasHalted() {
    return getCount() > 0 && getLastRecord().getHalted();
  }

  /**
   * Keeps the time of a load, and of a suspension before it, out of the next superstep's duration.
   */
  void markLoaded() {
    lastRecordNanos = context.getNowNanos();
  }

  /** Adopts the records that an earlier leader made but did not commit. */
  void adoptRecords(Map<Integer, SuperstepRecord> recordsBySuperstep) {
    while (recordsBySuperstep.containsKey(getCount())) {
      appendRecord(recordsBySuperstep.get(getCount()));
    }
  }

  /**
   * Appends the next record if the master has made it. Otherwise starts the master, if necessary,
   * and returns false.
   *
   * @param reports every shard's report, in partition order
   */
  boolean tryAppendRecord(List<ShardReport> reports, TimeCategory delayCause) {
    if (isArchiveAwaited()) {
      return false;
    }
    if (nextRecord == null) {
      if (!isMasterCalled && !isMasterRunning && !isCommitAwaited()) {
        callMaster(reports);
      }
      return false;
    }
    long now = context.getNowNanos();
    SuperstepRecord.Builder record = nextRecord.toBuilder();
    record
        .getMetricsBuilder()
        .setSuperstep(getCount())
        .setTimeMs(context.getWallClockMillis())
        .setDelayCause(delayCause)
        .setDurationMs((now - lastRecordNanos) / 1e6)
        .setActiveVertexCount(reports.stream().mapToLong(ShardReport::getComputedVertexCount).sum())
        .setNetworkBytes(reports.stream().mapToLong(ShardReport::getNetworkBytes).sum())
        .setSpilledBytes(reports.stream().mapToLong(ShardReport::getSpilledBytes).sum())
        .setSpillWaitMs(reports.stream().mapToDouble(ShardReport::getSpillWaitMs).max().orElse(0))
        .setLogBytes(reports.stream().mapToLong(ShardReport::getLogBytes).sum());
    moveCosts.addSuperstepTime(record.getMetrics().getDurationMs());
    lastRecordNanos = now;
    appendRecord(record.build());
    return true;
  }

  /** Fails the job if a redo sent other messages than the first execution. */
  static void verifyDigest(SuperstepRecord record, long digest) {
    if (record.getDigest() != 0 && record.getDigest() != digest) {
      throw new JobFailedException(
          "the program is not deterministic: superstep %d gave other messages or aggregates when it was recomputed"
              .formatted(record.getSuperstep()));
    }
  }

  /** Fails the job if it would need a superstep after its limit. */
  void checkSuperstepLimit() {
    int limit = getCount() == 0 ? 0 : SuperstepLimit.getLimit(job.getRun(), getLastRecord());
    if (limit > 0 && getCount() > limit && !hasHalted()) {
      throw new JobFailedException(
          "the job had not converged at its limit of " + limit + " iterations");
    }
  }

  private boolean isArchiveAwaited() {
    return history.getRecordBytes() >= HistoryArchive.MAX_RECORD_BYTES;
  }

  private SuperstepRecord getRecentRecord(int superstep) {
    SuperstepRecord proposed = proposedRecords.get(superstep);
    return proposed != null ? proposed : history.getRecord(superstep);
  }

  private boolean isCommitAwaited() {
    return proposedRecords.size() >= MAX_UNCOMMITTED_COUNT
        || proposedRecords.values().stream().mapToLong(SuperstepRecord::getSerializedSize).sum()
            >= MAX_UNCOMMITTED_BYTES;
  }

  private void callMaster(List<ShardReport> reports) {
    isMasterCalled = true;
    isMasterRunning = true;
    int superstep = getCount();
    PreparedGraph graph = job.getGraph();
    SuperstepRecord previous = getCount() == 0 ? null : getLastRecord();
    long digest = reports.stream().mapToLong(ShardReport::getDigest).sum();
    context.submitComputeWork(
        () -> master.buildRecord(graph, previous, reports),
        record -> {
          isMasterRunning = false;
          // An earlier leader's record may have been adopted meanwhile.
          if (record.getSuperstep() == getCount()) {
            nextRecord = record.toBuilder().setDigest(digest).build();
          }
        },
        throwable -> handleMasterFailure(superstep, Failures.classifyFailure(throwable)));
  }

  private void handleMasterFailure(int superstep, Failure failure) {
    isMasterRunning = false;
    if (!LeaderContext.shouldRetry(failure, ++masterFailureCount)) {
      onError.accept(JobError.fromFailure(failure));
    } else if (superstep == getCount()) {
      masterError = failure.getMessage();
      context.scheduleCallback(
          Timeouts.MASTER_RETRY_DELAY_MILLIS, () -> isMasterCalled &= superstep != getCount());
    }
  }

  private void appendRecord(SuperstepRecord record) {
    isMasterCalled = false;
    masterError = "";
    masterFailureCount = 0;
    nextRecord = null;
    isNextSuperstepStarted = false;
    proposedRecords.put(record.getSuperstep(), record);
    job.proposeCommand(
        Command.newBuilder().setAppendRecord(record),
        () -> proposedRecords.remove(record.getSuperstep()));
  }
}
