package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkUsage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lorvik.cli.cluster.LocalCluster;
import org.lorvik.cli.cluster.TemporaryCluster;
import org.lorvik.cli.cluster.WorkerResources;
import org.lorvik.client.ClusterUnavailableException;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose a cluster for a job, and the submission to it. */
final class JobSubmitter {
  @Option(
      names = "--cluster",
      paramLabel = "C",
      description =
          "A cluster's directory or its cluster file. Default: a temporary local cluster.")
  private @Nullable Path clusterPath;

  @Option(
      names = "--workers",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "The temporary cluster's worker count. Default: a few that use all cores.")
  private int workerCount;

  @Mixin private ResourceOptions resources = new ResourceOptions();

  @Option(names = "--detach", description = "Print the job id and return. Requires --cluster.")
  private boolean isDetached;

  @Option(names = "--name", paramLabel = "TEXT", description = "A label for the job's status.")
  private @Nullable String name;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "A job preempts those with a lower priority. Default: 0.")
  private int priority;

  @Option(
      names = "--max-workers",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Use at most N workers, and leave the others to the next job. Default: all.")
  private int maxWorkerCount;

  @Option(
      names = "--submission-key",
      paramLabel = "KEY",
      description =
          "A repeated command with this key attaches to the same job, and a signal does not cancel"
              + " it. Requires --cluster.")
  private @Nullable String submissionKey;

  /** Runs the job, with the program in {@code jar} if there is one. Throws unless it completes. */
  void submitJob(JobRequest request, @Nullable Path jar, int minWorkerCount)
      throws IOException, InterruptedException {
    if (name != null) {
      request.setName(name);
    }
    if (priority != 0) {
      request.setPriority(priority);
    }
    if (maxWorkerCount > 0) {
      checkUsage(
          maxWorkerCount >= minWorkerCount,
          "--min-workers " + minWorkerCount + " exceeds --max-workers " + maxWorkerCount);
      request.setMaxWorkers(maxWorkerCount);
    }
    if (submissionKey != null) {
      checkUsage(!submissionKey.isBlank(), "--submission-key is empty");
      checkUsage(
          clusterPath != null,
          "--submission-key requires --cluster, because a temporary cluster ends with the command");
      request.setSubmissionKey(submissionKey);
    }
    if (clusterPath != null) {
      checkUsage(
          workerCount == 0 && resources.getResources().equals(WorkerResources.DEFAULTS),
          "--workers, --threads, --worker-memory, --log-budget and --spill-budget do not apply with"
              + " --cluster");
      submitToCluster(LorvikClient.forCluster(clusterPath), request, jar, jobId -> state -> {});
      return;
    }
    checkUsage(
        !isDetached,
        "--detach requires --cluster, because a temporary cluster ends with the command");
    int count =
        workerCount > 0
            ? workerCount
            : Math.max(minWorkerCount, LocalCluster.getDefaultWorkerCount());
    checkUsage(
        count >= minWorkerCount, "--min-workers " + minWorkerCount + " exceeds --workers " + count);
    try (TemporaryCluster cluster =
        TemporaryCluster.startCluster(count, resources.getResources())) {
      System.err.println(
          "Started a temporary cluster in " + cluster.getDirectory() + " (workers: " + count + ")");
      LorvikClient client = cluster.createClient();
      submitToCluster(
          client,
          request,
          jar,
          jobId -> state -> cluster.checkJob(client, jobId, state, minWorkerCount));
    }
  }

  private void submitToCluster(
      LorvikClient client,
      JobRequest request,
      @Nullable Path jar,
      Function<String, JobMonitor.StateCheck> checkFactory)
      throws IOException, InterruptedException {
    if (jar != null) {
      request.setJarLocation(client.uploadJar(jar));
    }
    if (isDetached) {
      System.out.println(sendSubmission(client, request));
      return;
    }
    if (submissionKey != null) {
      followKeyedJob(client, request);
      return;
    }
    String jobId = submitForegroundJob(client, request);
    System.err.println("Submitted job " + jobId);
    try {
      JobMonitor.reportOutcome(
          JobMonitor.followJob(client, jobId, event -> {}, checkFactory.apply(jobId)));
    } catch (InterruptedException exception) {
      cancelJob(client, jobId);
      throw exception;
    }
  }

  /** An interrupt leaves the job running, for a repeated command or one that is attached too. */
  private void followKeyedJob(LorvikClient client, JobRequest request) throws InterruptedException {
    boolean isRepeated = client.findSubmission(request).isPresent();
    String jobId = sendSubmission(client, request);
    System.err.println((isRepeated ? "Attached to job " : "Submitted job ") + jobId);
    JobStatus status = JobMonitor.followJob(client, jobId, event -> {});
    if (status.state() != JobState.COMPLETED) {
      System.err.println("To run it again, use another --submission-key than " + submissionKey);
    }
    JobMonitor.reportOutcome(status);
  }

  /** Cancels the job after an interrupt, because the leader completes an abandoned request. */
  static String submitForegroundJob(LorvikClient client, JobRequest request)
      throws InterruptedException {
    // An interrupt while no leader answers leaves no job to cancel.
    client.getClusterStatus();
    try {
      return sendSubmission(client, request);
    } catch (InterruptedException exception) {
      System.err.println("Waiting for the submission, to cancel its job");
      cancelJob(client, awaitJobId(client, request));
      throw exception;
    }
  }

  /** Names a job that is queued although its submission fails, as in a storage outage. */
  private static String sendSubmission(LorvikClient client, JobRequest request)
      throws InterruptedException {
    try {
      return client.submitJob(request);
    } catch (ClusterUnavailableException exception) {
      String jobId = findUnconfirmedJob(client, request, exception);
      throw new LorvikException(
          "job %s is queued, but not confirmed; use 'job wait' or 'job cancel'. The cause: %s"
              .formatted(jobId, exception.getMessage()),
          exception);
    }
  }

  private static String awaitJobId(LorvikClient client, JobRequest request)
      throws InterruptedException {
    Optional<String> jobId = client.findSubmission(request);
    try {
      return jobId.isPresent() ? jobId.get() : client.submitJob(request);
    } catch (ClusterUnavailableException exception) {
      return findUnconfirmedJob(client, request, exception);
    }
  }

  /** Throws {@code failure} unless the leader has the job. */
  private static String findUnconfirmedJob(
      LorvikClient client, JobRequest request, ClusterUnavailableException failure)
      throws InterruptedException {
    if (!failure.hasLeader()) {
      throw failure;
    }
    return client.findSubmission(request).orElseThrow(() -> failure);
  }

  private static void cancelJob(LorvikClient client, String jobId) throws InterruptedException {
    System.err.println("Cancelling job " + jobId);
    client.cancelJob(jobId);
  }
}
