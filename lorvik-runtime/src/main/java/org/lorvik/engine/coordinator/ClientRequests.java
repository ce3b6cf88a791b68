package org.lorvik.engine.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lorvik.engine.coordinator.history.EventRange;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.WorkerStatus;
import org.lorvik.engine.protocol.NotLeaderException;

/**
 * What clients can ask of the leader, called on its event thread. A future fails with {@link
 * NotLeaderException} if the leadership ends first, and the client then retries.
 */
public interface ClientRequests {
  /** Returns the term of this leadership. */
  long getTerm();

  /** Returns the job id once the job is replicated. */
  CompletableFuture<String> submitJob(JobSpec spec);

  /** Cancels the job, unless it has ended or its output is being published. */
  CompletableFuture<Void> cancelJob(String jobId);

  /** Commits that the job is suspended, or is not. A job with an outcome ignores that. */
  default CompletableFuture<Void> setSuspended(String jobId, boolean isSuspended) {
    return setSuspended(jobId, isSuspended, /* requestKey= */ "");
  }

  /** Has no effect if a recent request for the job had the same non-empty {@code requestKey}. */
  CompletableFuture<Void> setSuspended(String jobId, boolean isSuspended, String requestKey);

  /** Moves the worker's partitions to other workers, and assigns it no more work. */
  CompletableFuture<Void> drainWorker(String workerId);

  /**
   * Makes each job take a storage checkpoint at its next barrier and wait there, until a few
   * seconds after the last call. Returns whether further calls would save no more work.
   */
  boolean holdJobs();

  /** Returns the jobs in submission order, without their partitions. */
  List<JobStatus> listJobs();

  Optional<JobStatus> getJobStatus(String jobId);

  /** Returns the job without its partitions. */
  Optional<JobStatus> findJobOverview(String jobId);

  /** Returns the job that has {@code submissionKey}, without its partitions. */
  Optional<JobStatus> findSubmission(String submissionKey);

  /** Returns the job's events from {@code firstIndex}. An event's index is the same everywhere. */
  EventRange getJobEvents(String jobId, int firstIndex);

  /** Returns a shared future that completes when the job next gets an event, or ends. */
  CompletableFuture<Void> awaitNextEvent(String jobId);

  /** Returns the live workers and the last incarnation of each lost one. */
  List<WorkerStatus> listWorkers();
}
