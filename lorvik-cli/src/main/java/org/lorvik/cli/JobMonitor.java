package org.lorvik.cli;

import com.google.gson.JsonObject;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.ClusterUnavailableException;
import org.lorvik.client.EventPage;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;

/** Follows a job and shows its progress on stderr: as a bar on a terminal, otherwise as lines. */
final class JobMonitor {
  private static final Duration POLL_WAIT = Duration.ofMillis(250);
  private static final Duration LINE_INTERVAL = Duration.ofSeconds(2);

  /** Set by bin/lorvik, because Java can only tell whether stdin and stdout are terminals. */
  private static final boolean IS_TERMINAL = Boolean.getBoolean("lorvik.stderr.terminal");

  private static final String ERASE_LINE = "\r\033[K";
  private static final String DISABLE_WRAP = "\033[?7l";
  private static final String ENABLE_WRAP = "\033[?7h";

  /** Runs after each poll of a job that has not ended, and may throw to stop following it. */
  interface StateCheck {
    void checkState(JobState state) throws InterruptedException;
  }

  private String printedLine = "";
  private JobState printedState = JobState.QUEUED;
  private long printNanos = System.nanoTime();

  private JobMonitor() {}

  /** Follows the job, and prints its summary or throws its failure. */
  static void awaitCompletion(LorvikClient client, String jobId, Consumer<JobEvent> listener)
      throws InterruptedException {
    reportOutcome(followJob(client, jobId, listener));
  }

  /** Returns the job's final status, without partitions. */
  static JobStatus followJob(LorvikClient client, String jobId, Consumer<JobEvent> listener)
      throws InterruptedException {
    return followJob(client, jobId, listener, state -> {});
  }

  static JobStatus followJob(
      LorvikClient client, String jobId, Consumer<JobEvent> listener, StateCheck check)
      throws InterruptedException {
    JobProgress progress =
        new JobProgress(JobProgress.getIterationCount(client.getJobOverview(jobId).parameters()));
    JobMonitor monitor = new JobMonitor();
    try {
      EventPage page = new EventPage(List.of(), 0, false);
      while (!page.ended()) {
        try {
          page = client.getEventPage(jobId, page.nextIndex(), POLL_WAIT);
        } catch (LorvikException exception) {
          if (exception instanceof ClusterUnavailableException outage && !outage.hasLeader()) {
            throw exception;
          }
          printNotice("Waiting without showing progress: " + exception.getMessage());
          client.waitForJob(jobId);
          break;
        }
        for (JsonObject json : page.events()) {
          JobEvent event = new JobEvent(json);
          progress.applyEvent(event).ifPresent(JobMonitor::printNotice);
          listener.accept(event);
        }
        if (progress.getState() == JobState.LOADING) {
          progress.setStage(findStage(client, jobId));
        }
        if (!page.ended()) {
          monitor.showProgress(progress);
          check.checkState(progress.getState());
        }
      }
    } finally {
      System.err.print(IS_TERMINAL ? ERASE_LINE : "");
    }
    return client.getJobOverview(jobId);
  }

  /** Prints the summary of a completed job, and throws for any other. */
  static void reportOutcome(JobStatus job) {
    if (job.state() != JobState.COMPLETED) {
      throw new LorvikException(
          "job "
              + job.id()
              + (job.state() == JobState.FAILED ? " failed: " + job.reason() : " was cancelled"));
    }
    System.err.println(
        "Job "
            + job.id()
            + " completed"
            + (job.superstep() < 0 ? "" : " at superstep " + job.superstep()));
    System.err.println(StatusText.formatSummary(job));
  }

  static void printNotice(String notice) {
    System.err.println(IS_TERMINAL ? ERASE_LINE + notice : notice);
  }

  /** Returns null in an outage, so that the longer timeout of the next event request applies. */
  private static JobStatus.@Nullable Stage findStage(LorvikClient client, String jobId)
      throws InterruptedException {
    try {
      return client.getJobOverview(jobId).stage();
    } catch (ClusterUnavailableException exception) {
      return null;
    }
  }

  private void showProgress(JobProgress progress) {
    String line = progress.formatLine(IS_TERMINAL);
    if (IS_TERMINAL) {
      System.err.print(ERASE_LINE + DISABLE_WRAP + line + ENABLE_WRAP);
    } else if (progress.getState() != printedState
        || (!line.equals(printedLine)
            && System.nanoTime() - printNanos >= LINE_INTERVAL.toNanos())) {
      System.err.println(line);
      printedLine = line;
      printedState = progress.getState();
      printNanos = System.nanoTime();
    }
  }
}
