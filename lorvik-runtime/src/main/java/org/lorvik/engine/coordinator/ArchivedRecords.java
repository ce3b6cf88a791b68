package org.lorvik.engine.coordinator;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.HistorySegment;
import org.lorvik.engine.proto.SuperstepRecord;

/** Reads the archived records that a long redo needs, and caches the last ones that it has read. */
final class ArchivedRecords {
  private final ActiveJob job;
  private final LeaderContext context;
  private final SegmentFiles files;
  private final LinkedHashMap<Integer, SuperstepRecord> recordsBySuperstep = new LinkedHashMap<>();
  private boolean isReading;
  private String readError = "";

  ArchivedRecords(ActiveJob job, LeaderContext context) {
    this.job = job;
    this.context = context;
    this.files = HistoryArchive.getRecordFiles(context, job.getData());
  }

  /** Returns the error of the read that is being retried, or "". */
  String getReadError() {
    return readError;
  }

  /** Returns the record if it is cached. Otherwise reads its segment in the background. */
  @Nullable SuperstepRecord findRecord(int superstep) {
    SuperstepRecord record = recordsBySuperstep.get(superstep);
    if (record == null && !isReading) {
      isReading = true;
      context.runWithRetries(
          () -> files.readSegment(superstep), this::addSegment, this::handleFailure);
    }
    return record;
  }

  private void addSegment(HistorySegment segment) {
    isReading = false;
    readError = "";
    segment
        .getRecordsList()
        .forEach(record -> recordsBySuperstep.putLast(record.getSuperstep(), record));
    while (recordsBySuperstep.size() > 2 * files.segmentLength()) {
      recordsBySuperstep.pollFirstEntry();
    }
  }

  private boolean handleFailure(Failure failure, boolean isRetried) {
    readError = "cannot read the superstep records for the redo: " + failure.getMessage();
    if (!isRetried) {
      job.failJob(readError);
    }
    return !job.isOutcomeProposed();
  }
}
