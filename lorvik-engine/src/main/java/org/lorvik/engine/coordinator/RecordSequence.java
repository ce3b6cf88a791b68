package org.lorvik.engine.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.program.RecordBuilder;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;

/**
 * A job's superstep records, committed or proposed. The next superstep does not wait for a commit:
 * a record is deterministic, and workers hand the uncommitted ones to a new leader.
 */
final class RecordSequence {
  private final ActiveJob job;
  private final ProgramClass.Instance program;
  private final List<SuperstepRecord> records;
  private long lastRecordNanos;

  RecordSequence(ActiveJob job, ProgramClass.Instance program) {
    this.job = job;
    this.program = program;
    this.records = new ArrayList<>(job.data.getRecordsList());
    this.lastRecordNanos = job.context.scheduler.getMonotonicNanos();
  }

  int getCount() {
    return records.size();
  }

  SuperstepRecord getRecord(int superstep) {
    return records.get(superstep);
  }

  boolean hasHalted() {
    return !records.isEmpty() && records.getLast().getHalted();
  }

  /** Keeps the loading time out of superstep 0's duration. */
  void markLoaded() {
    if (records.isEmpty()) {
      lastRecordNanos = job.context.scheduler.getMonotonicNanos();
    }
  }

  /** Adopts the records that an earlier leader made but did not commit. */
  void adoptRecords(Map<Integer, SuperstepRecord> recordsBySuperstep) {
    while (recordsBySuperstep.containsKey(records.size())) {
      appendRecord(recordsBySuperstep.get(records.size()));
    }
  }

  /** Makes the next record from every shard's report, given in partition order. */
  void createRecord(List<ShardReport> reports, long digest) {
    long now = job.context.scheduler.getMonotonicNanos();
    program.schema().resolveVertices(job.data.getGraph().getGraphDescriptor());
    SuperstepRecord.Builder record =
        RecordBuilder.buildRecord(
            program, job.data.getGraph(), records.isEmpty() ? null : records.getLast(), reports);
    record
        .setDigest(digest)
        .getMetricsBuilder()
        .setSuperstep(records.size())
        .setTimeMs(job.context.scheduler.getWallClockMillis())
        .setDurationMs((now - lastRecordNanos) / 1e6)
        .setActiveVertexCount(reports.stream().mapToLong(ShardReport::getComputedVertexCount).sum())
        .setNetworkBytes(reports.stream().mapToLong(ShardReport::getNetworkBytes).sum())
        .setLogBytes(reports.stream().mapToLong(ShardReport::getLogBytes).sum());
    job.moveCosts.addSuperstepTime(record.getMetrics().getDurationMs());
    lastRecordNanos = now;
    appendRecord(record.build());
  }

  /** Fails the job if a redo sent other messages than the first execution. */
  void verifyDigest(int superstep, long digest) {
    if (records.get(superstep).getDigest() != digest) {
      throw new JobFailedException(
          "the program is not deterministic: superstep %d gave other messages or aggregates when it was recomputed"
              .formatted(superstep));
    }
  }

  /** Fails the job if it would need a superstep after its limit. */
  void checkSuperstepLimit() {
    int limit = job.getRun().getSuperstepLimit();
    if (limit > 0 && records.size() > limit && !hasHalted()) {
      throw new JobFailedException(
          "the job had not converged at its limit of " + limit + " iterations");
    }
  }

  private void appendRecord(SuperstepRecord record) {
    records.add(record);
    job.proposeCommand(Command.newBuilder().setAppendRecord(record), () -> {});
  }
}
