package org.lorvik.benchmarks;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.Json;
import picocli.CommandLine.Option;

/** Prints a line per job, crash and move as it ends, and then the summaries and the plot. */
final class Report {
  @Option(names = "--json", description = "Print one JSON object with the summaries and every job.")
  private boolean printsJson;

  @Option(names = "--plot", description = "Write an SVG timeline of each series' median crash.")
  private @Nullable Path plotFile;

  /** The metrics that belong to no algorithm. */
  final Metrics common = new Metrics();

  private final PrintWriter output;
  private final Map<String, Object> jobs = new LinkedHashMap<>();
  private final Map<String, Map<String, Object>> summaries = new LinkedHashMap<>();
  private final List<CrashSeries> allSeries = new ArrayList<>();

  Report(PrintWriter output) {
    this.output = output;
  }

  void addJob(String name, Metrics metrics) {
    jobs.put(name, metrics.values);
    if (!printsJson) {
      output.println(name + ": " + metrics.values);
    }
  }

  void addSummary(String name, Metrics metrics) {
    summaries.put(name, metrics.values);
  }

  void addSeries(CrashSeries series, Metrics extraMetrics) {
    allSeries.add(series);
    addSummary(series.name, series.computeSummary().putAll(extraMetrics));
  }

  void printSummary() throws IOException {
    if (printsJson) {
      Map<String, Object> document = new LinkedHashMap<>(common.values);
      document.put("jobs", jobs);
      document.put("summaries", summaries);
      output.println(Json.GSON.toJson(document));
    } else {
      output.println("# Summary");
      common.values.forEach((name, value) -> output.println(name + " " + value));
      summaries.forEach(
          (prefix, values) ->
              values.forEach((name, value) -> output.println(prefix + "." + name + " " + value)));
    }
    if (plotFile != null) {
      TimelinePlot.writePlot(allSeries, plotFile);
    }
  }
}
