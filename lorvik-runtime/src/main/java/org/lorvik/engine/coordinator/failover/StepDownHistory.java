package org.lorvik.engine.coordinator.failover;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;

/**
 * What a coordinator process remembers of its step-downs for stalled calls. Storage may hang for
 * every coordinator, so a step-down that has not helped is repeated only after a backoff.
 */
public final class StepDownHistory {
  private record JobProgress(boolean hasClaim, String stageName, int committedSuperstep) {
    JobProgress(ReplicatedJob job) {
      this(job.hasClaim(), job.getStage().getName(), job.getCommittedSuperstep());
    }
  }

  // The unfinished jobs at the last step-down.
  private Map<Long, JobProgress> progressByJobNumber = Map.of();
  private long stepDownMillis;
  private int retryCount;

  /** Records a step-down for {@code stalledJob} and returns true, unless that must wait. */
  boolean tryRecordStepDown(
      ReplicatedJob stalledJob, List<ReplicatedJob> unfinishedJobs, long nowMillis) {
    boolean isRetry =
        new JobProgress(stalledJob).equals(progressByJobNumber.get(stalledJob.getNumber()));
    if (isRetry && nowMillis - stepDownMillis < Timeouts.STEP_DOWN_BACKOFF.getDelay(retryCount)) {
      return false;
    }
    retryCount = isRetry ? retryCount + 1 : 0;
    stepDownMillis = nowMillis;
    progressByJobNumber =
        unfinishedJobs.stream()
            .collect(Collectors.toMap(ReplicatedJob::getNumber, JobProgress::new));
    return true;
  }
}
