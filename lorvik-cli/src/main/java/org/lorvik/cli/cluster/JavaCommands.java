package org.lorvik.cli.cluster;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds the command lines of a cluster's JVMs. For the foreground commands {@code coordinator} and
 * {@code worker}, bin/lorvik sets the corresponding flags.
 */
public final class JavaCommands {
  private static final String MAIN_CLASS = "org.lorvik.cli.Main";
  private static final String WORKER_MAIN_CLASS = "org.lorvik.engine.process.WorkerMain";
  private static final long MIN_WORKER_HEAP_BYTES = 512L << 20;

  /** Below this memory limit, 2 MiB pages would waste a noticeable part of a worker's share. */
  private static final long HUGE_PAGE_MIN_MEMORY_BYTES = 1L << 30;

  private JavaCommands() {}

  /** Returns the command that runs the command line with {@code arguments}. */
  public static List<String> createCliCommand(List<String> arguments) {
    List<String> command = createBaseCommand();
    command.addAll(List.of("-XX:TieredStopAtLevel=1", MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }

  static ProcessBuilder createCoordinatorProcess(List<String> arguments) {
    List<String> command = createBaseCommand();
    command.add("-Xms64m");
    command.addAll(getExtraOptions("LORVIK_COORDINATOR_JAVA_OPTIONS"));
    command.addAll(List.of(MAIN_CLASS, "coordinator"));
    command.addAll(arguments);
    return createDetachedProcess(command);
  }

  static ProcessBuilder createWorkerProcess(Path optionsFile, WorkerResources resources) {
    long memoryBytes = resources.memoryBytes();
    List<String> command = createBaseCommand();
    command.add("-Xms32m");
    // Without relocation, the workers of one machine share the AOT cache's pages.
    command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
    command.add("-Xmx" + (Math.max(MIN_WORKER_HEAP_BYTES, memoryBytes / 4) >> 20) + "m");
    command.add("-XX:MaxDirectMemorySize=" + Math.max(MIN_WORKER_HEAP_BYTES, memoryBytes));
    // Sizes the compiler's and the libraries' thread pools for this worker's share.
    command.add("-XX:ActiveProcessorCount=" + Math.max(2, resources.threadCount()));
    command.addAll(getExtraOptions("LORVIK_WORKER_JAVA_OPTIONS"));
    command.addAll(List.of(WORKER_MAIN_CLASS, optionsFile.toString()));
    ProcessBuilder builder = createDetachedProcess(command);
    if (memoryBytes >= HUGE_PAGE_MIN_MEMORY_BYTES) {
      builder
          .environment()
          .putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1");
    }
    return builder;
  }

  /** Runs {@code command} in its own session, out of reach of the terminal's signals. */
  static ProcessBuilder createDetachedProcess(List<String> command) {
    // A new child leads no process group, so setsid does not fork and the pid stays the same.
    return new ProcessBuilder(Stream.concat(Stream.of("setsid"), command.stream()).toList());
  }

  private static List<String> createBaseCommand() {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                // Off-heap accesses are long in bytecode, and each must be inlined.
                "-XX:-ClipInlining",
                "-XX:+UseSerialGC",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning,aot*=off,cds*=off:stderr",
                "-cp",
                Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                    .map(entry -> Path.of(entry).toAbsolutePath().toString())
                    .collect(Collectors.joining(File.pathSeparator))));
    String aotCache = System.getProperty("lorvik.aot.cache");
    if (aotCache != null) {
      command.addAll(List.of("-XX:AOTCache=" + aotCache, "-Dlorvik.aot.cache=" + aotCache));
    }
    return command;
  }

  private static List<String> getExtraOptions(String variable) {
    return Stream.of(System.getenv().getOrDefault(variable, "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .toList();
  }
}
