package org.lorvik.engine.coordinator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.CoordinatorConfig;
import org.lorvik.engine.coordinator.failover.StepDownHistory;
import org.lorvik.engine.coordinator.history.EventRange;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobEventLogger;
import org.lorvik.engine.coordinator.metadata.MetadataVersion;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.job.NonceGuard;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.proto.WorkerStatus;
import org.lorvik.engine.protocol.CoordinatorEvents;
import org.lorvik.engine.protocol.CoordinatorNetwork;
import org.lorvik.engine.protocol.NotLeaderException;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.GuardedStorage;
import org.lorvik.storage.Storage;

/** One coordinator member: the replicated state and, while it leads, a {@link Leader}. */
public final class Coordinator implements CoordinatorEvents, ClientRequests {
  /** Clients wait until a job has more than {@code eventCount} events. */
  private record EventWait(int eventCount, CompletableFuture<Void> signal) {}

  private final CoordinatorConfig config;
  private final Scheduler scheduler;
  private final CoordinatorNetwork network;
  private final NonceGuard nonceGuard;
  private final Storage storage;
  private final List<CompletableFuture<?>> openRequests = new ArrayList<>();
  private final Map<ReplicatedJob, EventWait> eventWaitsByJob = new LinkedHashMap<>();
  private final StepDownHistory stepDownHistory = new StepDownHistory();
  private ClusterState state = new ClusterState(ClusterSnapshot.getDefaultInstance());
  private @Nullable Leader leader;

  /** Creates a follower with an empty state. */
  public Coordinator(
      CoordinatorConfig config, Scheduler scheduler, CoordinatorNetwork network, Storage storage) {
    this.config = config;
    this.scheduler = scheduler;
    this.network = network;
    this.nonceGuard = new NonceGuard(storage);
    this.storage = new GuardedStorage(storage, nonceGuard);
  }

  /**
   * Returns the storage that is unavailable without the cluster's instance id file. Thread-safe.
   */
  public Storage getStorage() {
    return storage;
  }

  @Override
  public void applyCommand(Command command) {
    ReplicatedJob job =
        command.hasRemoveWorker()
            ? state.getAllocations().findJobOfWorker(command.getRemoveWorker().getIncarnation())
            : state.findJob(command.getJobId());
    int eventCount = job == null ? 0 : job.getHistory().getEventCount();
    state.applyCommand(command);
    if (command.hasInitializeCluster()) {
      updateNonceLocation();
    }
    if (leader != null && job != null) {
      JobEventLogger.logEvents(job, job.getHistory().getRecentEvents(eventCount));
    }
    completeEventWaits();
  }

  /** A command may add events to jobs that it does not name. */
  private void completeEventWaits() {
    for (ReplicatedJob job : List.copyOf(eventWaitsByJob.keySet())) {
      EventWait wait = eventWaitsByJob.get(job);
      if (wait != null && (job.hasEnded() || job.getHistory().getEventCount() > wait.eventCount)) {
        eventWaitsByJob.remove(job);
        completeRequest(wait.signal, null);
      }
    }
  }

  @Override
  public ClusterSnapshot takeSnapshot() {
    return state.takeSnapshot();
  }

  @Override
  public void restoreSnapshot(ClusterSnapshot snapshot) {
    onLeadershipLost();
    state = new ClusterState(snapshot);
    updateNonceLocation();
  }

  private void updateNonceLocation() {
    if (!state.getInstanceId().isEmpty()) {
      nonceGuard.setNonceLocation(
          NonceGuard.getNonceLocation(config.storageLocation() + "/" + state.getInstanceId()));
    }
  }

  @Override
  public void onLeadershipAcquired(long term) {
    onLeadershipLost();
    leader = new Leader(config, state, scheduler, network, storage, stepDownHistory, term);
    leader.advanceJobs();
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null) {
      leader.endLeadership();
      leader = null;
    }
    eventWaitsByJob.clear();
    List<CompletableFuture<?>> requests = List.copyOf(openRequests);
    openRequests.clear();
    requests.forEach(request -> request.completeExceptionally(new NotLeaderException()));
  }

  @Override
  public void onWorkerMessage(long connectionId, WorkerMessage message) {
    if (leader != null) {
      leader.handleMessage(connectionId, message);
    } else {
      network.closeConnection(connectionId);
    }
  }

  @Override
  public void onConnectionClosed(long connectionId, boolean isReset) {
    if (leader != null) {
      leader.handleClosedConnection(connectionId, isReset);
    }
  }

  @Override
  public CompletableFuture<String> submitJob(JobSpec spec) {
    String key =
        spec.getSubmissionKey().isEmpty()
            ? Long.toHexString(scheduler.nextRandomLong())
            : spec.getSubmissionKey();
    JobSpec submitted = spec.toBuilder().setSubmissionKey(key).build();
    Leader current = getLeader();
    CompletableFuture<String> request = openRequest();
    current.submitJob(submitted, () -> respondToSubmission(submitted, request));
    return request;
  }

  /** Runs after the command is applied, so the log's order decides between concurrent requests. */
  private void respondToSubmission(JobSpec submitted, CompletableFuture<String> request) {
    var job = Objects.requireNonNull(state.findSubmission(submitted.getSubmissionKey()));
    if (isRepeatedSubmission(job, submitted)) {
      completeRequest(request, job.getId());
    } else {
      request.completeExceptionally(
          new SubmissionConflictException(job.getId(), job.getSpec(), submitted));
      openRequests.removeIf(CompletableFuture::isDone);
    }
  }

  private static boolean isRepeatedSubmission(ReplicatedJob job, JobSpec submitted) {
    JobSpec.Builder oldSpec = submitted.toBuilder();
    // Release 0.1.0 stored its own default intervals.
    if (job.getMetadataVersion() == MetadataVersion.INITIAL
        && submitted.getRun().getPeerCheckpointInterval() == CheckpointIntervals.AUTOMATIC) {
      oldSpec.getRunBuilder().setCheckpointInterval(10).clearPeerCheckpointInterval();
    }
    return job.getSpec().equals(submitted) || job.getSpec().equals(oldSpec.build());
  }

  @Override
  public CompletableFuture<Void> cancelJob(String jobId) {
    Leader current = getLeader();
    ReplicatedJob job = state.findJob(jobId);
    CompletableFuture<Void> request = openRequest();
    if (job == null) {
      completeRequest(request, null);
      return request;
    }
    current.cancelJob(job, () -> completeRequest(request, null));
    return request;
  }

  @Override
  public CompletableFuture<Void> setSuspended(
      String jobId, boolean isSuspended, String requestKey) {
    Leader current = getLeader();
    CompletableFuture<Void> request = openRequest();
    current.setSuspended(jobId, isSuspended, requestKey, () -> completeRequest(request, null));
    return request;
  }

  @Override
  public CompletableFuture<Void> drainWorker(String workerId) {
    Leader current = getLeader();
    for (WorkerInfo worker : current.getLiveWorkers()) {
      if (worker.getId().equals(workerId)) {
        CompletableFuture<Void> request = openRequest();
        current.drainWorker(worker.getIncarnation(), () -> completeRequest(request, null));
        return request;
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean holdJobs() {
    return getLeader().holdJobs();
  }

  @Override
  public List<JobStatus> listJobs() {
    return state.getJobs().stream().map(this::describeJob).toList();
  }

  @Override
  public Optional<JobStatus> findJobOverview(String jobId) {
    return Optional.ofNullable(state.findJob(jobId)).map(this::describeJob);
  }

  @Override
  public Optional<JobStatus> findSubmission(String submissionKey) {
    return Optional.ofNullable(state.findSubmission(submissionKey)).map(this::describeJob);
  }

  private JobStatus describeJob(ReplicatedJob job) {
    return getLeader().getReports().describeJob(job).build();
  }

  @Override
  public Optional<JobStatus> getJobStatus(String jobId) {
    return Optional.ofNullable(state.findJob(jobId))
        .map(
            job ->
                getLeader()
                    .getReports()
                    .describeJob(job)
                    .addAllPartitions(getLeader().getReports().describePartitions(job))
                    .build());
  }

  @Override
  public EventRange getJobEvents(String jobId, int firstIndex) {
    ReplicatedJob job = state.findJob(jobId);
    return job == null ? _ -> List.of() : getLeader().getEvents(job, firstIndex);
  }

  @Override
  public CompletableFuture<Void> awaitNextEvent(String jobId) {
    ReplicatedJob job = state.findJob(jobId);
    if (job == null || job.hasEnded()) {
      return CompletableFuture.completedFuture(null);
    }
    return eventWaitsByJob.computeIfAbsent(
            job, _ -> new EventWait(job.getHistory().getEventCount(), openRequest()))
        .signal;
  }

  @Override
  public long getTerm() {
    return getLeader().getTerm();
  }

  @Override
  public List<WorkerStatus> listWorkers() {
    return getLeader().getReports().describeWorkers();
  }

  private Leader getLeader() {
    if (leader == null) {
      throw new NotLeaderException();
    }
    return leader;
  }

  private <T> CompletableFuture<T> openRequest() {
    CompletableFuture<T> request = new CompletableFuture<>();
    openRequests.add(request);
    return request;
  }

  private <T> void completeRequest(CompletableFuture<T> request, @Nullable T result) {
    request.complete(result);
    openRequests.removeIf(CompletableFuture::isDone);
  }
}
