package org.lorvik.testing.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Runs a range of seeds: {@code FIRST_SEED SEED_COUNT [PROCESS_COUNT]}, or {@code SEED} with a
 * trace.
 */
public final class Simulator {
  private static final String COUNT_PREFIX = "count\t";
  // With fewer seeds, the optimizing compiler uses more time than it saves.
  private static final int MIN_OPTIMIZED_SEED_COUNT = 5000;

  /** The number of each fault and outcome over all seeds, and one line per failed seed. */
  record Report(Map<String, Integer> eventCounts, List<String> failures) {}

  private Simulator() {}

  /** Exits with status 1 if a seed fails. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length < 1
        || arguments.length > 3
        || !Stream.of(arguments).allMatch(text -> text.matches("\\d{1,9}"))) {
      System.err.println("usage: scripts/simulate SEED | FIRST_SEED SEED_COUNT [PROCESS_COUNT]");
      System.exit(2);
    }
    int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    if (numbers.length == 1) {
      Simulation.runSeed(numbers[0], true);
      return;
    }
    System.setProperty("org.slf4j.simpleLogger.log.org.lorvik", "off");
    Report report =
        numbers.length == 2
            ? runSeeds(numbers[0], numbers[1])
            : runProcesses(numbers[0], numbers[1], Math.max(1, numbers[2]));
    report
        .eventCounts()
        .forEach((name, count) -> System.out.println(COUNT_PREFIX + name + "\t" + count));
    report.failures().forEach(System.out::println);
    System.exit(report.failures().isEmpty() ? 0 : 1);
  }

  /** Splits the seeds between JVMs, because the leak check reads a JVM-wide counter. */
  static Report runProcesses(int firstSeed, int seedCount, int processCount)
      throws IOException, InterruptedException {
    List<Process> processes = new ArrayList<>();
    Report report = new Report(new TreeMap<>(), new ArrayList<>());
    try {
      for (long index = 0; index < processCount; index++) {
        long start = seedCount * index / processCount;
        processes.add(
            startProcess(firstSeed + start, seedCount * (index + 1) / processCount - start));
      }
      for (Process process : processes) {
        for (String line : process.inputReader().lines().toList()) {
          if (line.startsWith(COUNT_PREFIX)) {
            String[] fields = line.split("\t");
            report.eventCounts().merge(fields[1], Integer.parseInt(fields[2]), Integer::sum);
          } else {
            report.failures().add(line);
          }
        }
        if (process.waitFor() != 0 && report.failures().isEmpty()) {
          report.failures().add("a simulator process exited with status " + process.exitValue());
        }
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
    return report;
  }

  private static Process startProcess(long firstSeed, long seedCount) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=" + (seedCount < MIN_OPTIMIZED_SEED_COUNT ? 1 : 4),
            "-XX:ActiveProcessorCount=2",
            "-Xmx512m",
            "-Xmn128m",
            "-Dlorvik.checksBounds=true",
            "-cp",
            System.getProperty("java.class.path"),
            Simulator.class.getName(),
            Long.toString(firstSeed),
            Long.toString(seedCount))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static Report runSeeds(long firstSeed, int seedCount) {
    Report report = new Report(new TreeMap<>(), new ArrayList<>());
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        Simulation.runSeed(seed, false)
            .eventCounts
            .forEach((name, count) -> report.eventCounts().merge(name, count, Integer::sum));
        report.eventCounts().merge("passed seed", 1, Integer::sum);
      } catch (RuntimeException exception) {
        String cause =
            exception instanceof Violation
                ? exception.getMessage()
                : exception + " at " + Stream.of(exception.getStackTrace()).limit(3).toList();
        report
            .failures()
            .add("seed " + seed + " " + String.valueOf(cause).lines().findFirst().orElse(""));
      }
    }
    return report;
  }
}
