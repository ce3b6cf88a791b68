package org.lorvik.benchmarks;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lorvik.client.Json;

/** Prints a line per job as it ends, and a summary of at most 1,500 characters. */
final class Report {
  /** The summary's metrics if there are several algorithms. */
  private static final Set<String> MAIN_METRICS =
      Set.of(
          "jit",
          "job_s",
          "supersteps_s",
          "mean_ms",
          "median_stall_ms",
          "worst_stall_ms",
          "mistimed_crashes",
          "check");

  /** The metrics that belong to no algorithm. */
  final Metrics common = new Metrics();

  private final PrintWriter output;
  private final boolean printsJson;
  private final Map<String, Object> jobs = new LinkedHashMap<>();
  private final Map<String, Map<String, Object>> algorithms = new LinkedHashMap<>();

  Report(PrintWriter output, boolean printsJson) {
    this.output = output;
    this.printsJson = printsJson;
  }

  void addJob(String name, Metrics metrics) {
    jobs.put(name, metrics.values);
    if (!printsJson) {
      output.println(name + ": " + metrics.values);
    }
  }

  void addAlgorithm(String algorithm, Metrics metrics) {
    // Its length grows with the worker count, and the job's line has it.
    metrics.values.remove("worker_peak_memory_mib");
    algorithms.put(algorithm, metrics.values);
  }

  void printSummary() {
    if (printsJson) {
      Map<String, Object> document = new LinkedHashMap<>(common.values);
      document.put("jobs", jobs);
      document.put("algorithms", algorithms);
      output.println(Json.GSON.toJson(document));
      return;
    }
    List<String> summary = new ArrayList<>();
    common.values.forEach((name, value) -> summary.add(name + " " + value));
    algorithms.forEach(
        (algorithm, values) ->
            values.forEach(
                (name, value) -> {
                  String line = algorithm + "." + name + " " + value;
                  if (algorithms.size() == 1 || MAIN_METRICS.contains(name)) {
                    summary.add(line);
                  } else {
                    output.println(line);
                  }
                }));
    output.println("# Summary");
    summary.forEach(output::println);
  }
}
