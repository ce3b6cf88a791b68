package org.lorvik.testing.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "monitor",
    description = "Samples a coordinator or worker on this machine, and looks for leaks.")
final class MonitorCommand implements Callable<Integer> {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(20);

  @Option(names = "--pid", required = true, description = "A process that no fault kills.")
  private long pid;

  @Option(names = "--data-directory", required = true, description = "That process's directory.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--stop-file",
      required = true,
      description = "Sampling ends once this file exists.")
  private Path stopFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    ResourceUsage usage = new ResourceUsage();
    ResourceSampler sampler = new ResourceSampler(usage);
    while (!Files.exists(stopFile)) {
      sampler.sampleProcess("process", pid);
      sampler.sampleDirectory("process", dataDirectory);
      Thread.sleep(SAMPLE_INTERVAL);
    }
    Report report = new Report();
    report.checkUsage(usage);
    return report.printTotals();
  }
}
