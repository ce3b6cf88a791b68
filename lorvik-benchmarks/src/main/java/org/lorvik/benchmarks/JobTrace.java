package org.lorvik.benchmarks;

import static org.lorvik.benchmarks.Metrics.computeMean;
import static org.lorvik.benchmarks.Metrics.computeQuantile;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.lorvik.client.JobEvent;
import org.lorvik.client.Json;
import org.lorvik.client.LorvikException;

/** A completed job's events, and the timings that follow from them. */
final class JobTrace {
  static final String SUPERSTEP_COMPLETED = "superstep_completed";

  final List<JobEvent> events;

  /** Indexed by superstep. */
  private final List<JobEvent> supersteps;

  JobTrace(List<JobEvent> events) {
    this.events = events;
    this.supersteps = listEvents(SUPERSTEP_COMPLETED);
  }

  /** Reads the output of {@code lorvik job events --json}. */
  static JobTrace readFile(Path file) throws IOException {
    List<JobEvent> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      try {
        JsonObject json = Json.GSON.fromJson(line, JsonObject.class);
        if (json == null || !json.has("type") || !json.has("time_ms")) {
          throw new JsonParseException("expected the fields type and time_ms");
        }
        events.add(new JobEvent(json));
      } catch (JsonParseException exception) {
        throw new LorvikException(
            "%s:%d is not a job event: %s"
                .formatted(file, events.size() + 1, exception.getMessage()));
      }
    }
    JobTrace trace = new JobTrace(events);
    if (trace.getLastSuperstep() < 1
        || trace.supersteps.getLast().getLong("superstep") != trace.getLastSuperstep()) {
      throw new LorvikException(file + " must have every superstep from 0, and at least two");
    }
    return trace;
  }

  List<JobEvent> listEvents(String type) {
    return events.stream().filter(event -> event.getType().equals(type)).toList();
  }

  int getLastSuperstep() {
    return supersteps.size() - 1;
  }

  long getCompletionMillis(int superstep) {
    return supersteps.get(superstep).getLong("time_ms");
  }

  /** Returns the last superstep that completed no later than {@code event}, or 0. */
  int findSuperstepBefore(JobEvent event) {
    return IntStream.rangeClosed(0, getLastSuperstep())
        .filter(superstep -> getCompletionMillis(superstep) <= event.getLong("time_ms"))
        .max()
        .orElse(0);
  }

  double getJobSeconds() {
    return (events.getLast().getLong("time_ms") - events.getFirst().getLong("time_ms")) / 1e3;
  }

  /** Returns the time from superstep 0 to the last superstep, with all stalls. */
  double getSuperstepSeconds() {
    return (getCompletionMillis(getLastSuperstep()) - getCompletionMillis(0)) / 1e3;
  }

  /** Returns the durations in an inclusive range, without superstep 0, which only initialises. */
  double[] getDurations(int firstSuperstep, int lastSuperstep) {
    return IntStream.rangeClosed(
            Math.max(1, firstSuperstep), Math.min(getLastSuperstep(), lastSuperstep))
        .mapToDouble(superstep -> supersteps.get(superstep).getDouble("duration_ms"))
        .toArray();
  }

  Metrics computeMetrics() {
    int last = getLastSuperstep();
    double[] durations = getDurations(1, last);
    return new Metrics()
        .putNumber("job_s", getJobSeconds())
        .putNumber(
            "first_superstep_s",
            (getCompletionMillis(0) - events.getFirst().getLong("time_ms")) / 1e3)
        .putNumber("supersteps_s", getSuperstepSeconds())
        .putNumber(
            "output_s", (events.getLast().getLong("time_ms") - getCompletionMillis(last)) / 1e3)
        .putValue("last_superstep", last)
        .putNumber("mean_ms", computeMean(durations))
        .putNumber("mean_1_to_40_ms", computeMean(getDurations(1, 40)))
        .putNumber("first_tenth_ms", computeMean(getDurations(1, last / 10)))
        .putNumber("last_tenth_ms", computeMean(getDurations(last - last / 10 + 1, last)))
        .putNumber("median_ms", computeQuantile(durations, 0.5))
        .putNumber("p99_ms", computeQuantile(durations, 0.99))
        .putNumber("worst_ms", computeQuantile(durations, 1))
        .putValue("lost_workers", listEvents("worker_lost").size())
        .putValue("moves", listEvents("partitions_moved").size())
        .putValue("logged_bytes", sumField(SUPERSTEP_COMPLETED, "log_bytes"))
        .putValue("sent_bytes", sumField(SUPERSTEP_COMPLETED, "network_bytes"))
        .putValue("checkpointed_bytes", sumField("checkpoint_committed", "bytes"));
  }

  private long sumField(String type, String name) {
    return listEvents(type).stream().mapToLong(event -> event.getLong(name)).sum();
  }
}
