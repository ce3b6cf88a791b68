package org.lorvik.cli;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.Json;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "job",
    description = "Lists, inspects, follows, suspends and cancels a cluster's jobs.",
    synopsisSubcommandLabel = "COMMAND")
final class JobCommands {
  private static final String JSON_HELP = "Print JSON.";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The arguments of the commands that address one job. */
  static final class JobArguments {
    @Parameters(paramLabel = "JOB", description = "The job id.")
    String id = "";

    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = JSON_HELP)
    boolean isJson;
  }

  @Command(name = "list", description = "Lists the jobs in submission order.")
  void listJobs(
      @Mixin ClusterOption cluster,
      @Option(names = "--json", description = JSON_HELP) boolean isJson)
      throws InterruptedException {
    List<JobStatus> jobs = cluster.createClient().listJobs();
    System.out.println(isJson ? Json.GSON.toJson(jobs) : StatusText.formatJobs(jobs));
  }

  @Command(name = "status", description = "Shows a job's state, progress and summary.")
  void showStatus(
      @Mixin JobArguments job,
      @Option(
              names = "--follow",
              description = "Show progress until the job ends, then its status.")
          boolean isFollowing)
      throws InterruptedException {
    LorvikClient client = job.cluster.createClient();
    if (isFollowing) {
      JobMonitor.followJob(client, job.id, event -> {});
    }
    JobStatus status = client.getJobStatus(job.id);
    System.out.println(job.isJson ? Json.GSON.toJson(status) : StatusText.formatJob(status));
  }

  @Command(name = "events", description = "Prints a job's events from its start, one per line.")
  void printEvents(
      @Mixin JobArguments job,
      @Option(names = "--follow", description = "Continue until the job ends.") boolean isFollowing)
      throws InterruptedException {
    Consumer<JobEvent> printer =
        event -> {
          System.out.println(job.isJson ? event.json().toString() : StatusText.formatEvent(event));
          if (System.out.checkError()) {
            throw new LorvikException("standard output is closed");
          }
        };
    LorvikClient client = job.cluster.createClient();
    if (isFollowing) {
      client.followEvents(job.id, printer);
    } else {
      client.getEvents(job.id).forEach(printer);
    }
  }

  @Command(
      name = "wait",
      description = "Shows progress until a job ends. Exits with 0 only if it completed.")
  void waitForJob(
      @Mixin JobArguments job,
      @Option(names = "--follow", description = "Has no effect, as wait always follows the job.")
          boolean unusedIsFollowing)
      throws InterruptedException {
    LorvikClient client = job.cluster.createClient();
    JobStatus status = JobMonitor.followJob(client, job.id, event -> {});
    if (job.isJson) {
      System.out.println(Json.GSON.toJson(client.getJobStatus(job.id)));
    }
    JobMonitor.reportOutcome(status);
  }

  @Command(
      name = "suspend",
      description =
          "Makes a job take a checkpoint and release its workers, and waits for that. Exits with 1"
              + " if the job ends first.")
  void suspendJob(@Mixin JobArguments job) throws InterruptedException {
    LorvikClient client = job.cluster.createClient();
    JobStatus status = client.suspendJob(job.id);
    String printedReason = null;
    while (status.isSuspended() && !"SUSPENDED".equals(status.errorCode())) {
      if (status.reason() != null && !status.reason().equals(printedReason)) {
        printedReason = status.reason();
        System.err.println("Job " + job.id + " is " + status.state() + ": " + printedReason);
      }
      Thread.sleep(POLL_INTERVAL);
      status = client.getJobOverview(job.id);
    }
    printJson(job, status);
    if (!status.isSuspended()) {
      throw new LorvikException(
          "job " + job.id + " is " + status.state() + " and cannot be suspended");
    }
    System.err.println("Job " + job.id + " is " + status.reason());
  }

  @Command(
      name = "resume",
      description =
          "Returns a suspended job to the queue. Exits with 1 if it has failed or is cancelled.")
  void resumeJob(@Mixin JobArguments job) throws InterruptedException {
    JobStatus status = job.cluster.createClient().resumeJob(job.id);
    printJson(job, status);
    if (status.state() == JobState.FAILED || status.state() == JobState.CANCELLED) {
      throw new LorvikException(
          "job " + job.id + " is " + status.state() + " and cannot be resumed");
    }
    System.err.println(
        "Job "
            + job.id
            + (status.state() == JobState.COMPLETED ? " has completed" : " is resumed"));
  }

  @Command(
      name = "cancel",
      description = "Cancels a job. Exits with 1 if it has already completed or failed.")
  void cancelJob(@Mixin JobArguments job) throws InterruptedException {
    LorvikClient client = job.cluster.createClient();
    client.cancelJob(job.id);
    JobStatus status = client.waitForJob(job.id);
    printJson(job, status);
    if (status.state() != JobState.CANCELLED) {
      throw new LorvikException(
          "job " + job.id + " is " + status.state() + " and cannot be cancelled");
    }
    System.err.println("Cancelled job " + job.id);
  }

  private static void printJson(JobArguments job, JobStatus status) {
    if (job.isJson) {
      System.out.println(Json.GSON.toJson(status));
    }
  }
}
