package org.lorvik.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lorvik.engine.master.MasterMain;
import org.lorvik.formats.input.compression.SnappyLibrary;

/** Builds the command lines of a local cluster's JVMs, from the same option files as bin/lorvik. */
public final class JavaCommands {
  /** The system property that gives a local cluster's coordinator its default heartbeat timeout. */
  public static final String LOCAL_TIMEOUT_PROPERTY = "lorvik.local.heartbeatTimeoutMillis";

  private static final String MAIN_CLASS = "org.lorvik.cli.Main";
  private static final String WORKER_MAIN_CLASS = "org.lorvik.engine.process.WorkerMain";

  private static final long MIN_DIRECT_MEMORY_BYTES = 512L << 20;

  private static final long MAX_MASTER_HEAP_BYTES = 1L << 30;

  /** Below this memory limit, 2 MiB pages would waste a noticeable part of a worker's share. */
  private static final long HUGE_PAGE_MIN_MEMORY_BYTES = 1L << 30;

  /** As in bin/lorvik: huge pages, which stay for reuse (journal/freed-memory.md). */
  private static final String HUGE_PAGE_TUNABLES =
      ":glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0"
          + ":glibc.malloc.trim_threshold=0x7fffffffffffffff";

  /**
   * From 16 workers per core, the coordinators need priority over the workers. With fewer, the
   * heartbeat timeout is too short for a worker that yields to every other process.
   */
  private static final int MIN_NICE_OVERSUBSCRIPTION = 4;

  /**
   * From 8 workers per core, the workers share one session's CPU time. With fewer, the heartbeat
   * timeout has not grown to allow for that (journal/overloaded-workers.md).
   */
  private static final int MIN_SHARED_SESSION_OVERSUBSCRIPTION = 2;

  /** C2 skips the libraries and the protocol, and C1 does not inline the off-heap accessors. */
  private static final String COMPILER_DIRECTIVES =
      """
      [{match: ["java/*.*", "jdk/*.*", "sun/*.*", "com/sun/*.*", "com/google/*.*", "io/netty/*.*",
                "org/lorvik/engine/proto*.*", "org/lorvik/engine/process/*.*",
                "org/lorvik/engine/transport/*.*", "org/lorvik/engine/worker/*.*"],
        c1: {inline: "-org/lorvik/engine/memory/NativeMemory.*"}, c2: {Exclude: true}},
       {match: "*.*", c1: {inline: "-org/lorvik/engine/memory/NativeMemory.*"}}]
      """;

  private JavaCommands() {}

  /** Returns the command that runs the command line with {@code arguments}. */
  public static List<String> createCliCommand(List<String> arguments) {
    List<String> command = createBaseCommand();
    command.addAll(List.of("-XX:TieredStopAtLevel=1", MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }

  /** Returns the command, without a main class, of the JVM that runs a jar's master computation. */
  public static List<String> createMasterCommand(Path dataDirectory) {
    List<String> command = createBaseCommand();
    // A jar's own snappy-java needs the native library of its version.
    command.removeIf(option -> option.startsWith("-D" + SnappyLibrary.PATH_PROPERTY));
    command.add("-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"));
    command.add("-D" + MasterMain.JAR_DIRECTORY_PROPERTY + "=" + dataDirectory);
    command.add(
        "-Xmx" + (Math.min(MAX_MASTER_HEAP_BYTES, Runtime.getRuntime().maxMemory()) >> 20) + "m");
    // The process reports an OutOfMemoryError as the job's failure.
    command.add("-XX:-ExitOnOutOfMemoryError");
    // A collection must leave no garbage, which would count towards the program's size.
    command.add("-XX:MarkSweepDeadRatio=0");
    command.addAll(getExtraOptions("LORVIK_MASTER_JAVA_OPTIONS"));
    return command;
  }

  static ProcessBuilder createCoordinatorProcess(
      Path clusterDirectory, List<String> arguments, ClusterSettings settings) {
    List<String> command = createMemberCommand(clusterDirectory);
    command.add("-Xms64m");
    // ClusterDirectory finds coordinators by this option, and the JDK truncates command lines.
    command.add(
        1, "-D" + LOCAL_TIMEOUT_PROPERTY + "=" + settings.getDefaultHeartbeatTimeoutMillis());
    command.addAll(getExtraOptions("LORVIK_COORDINATOR_JAVA_OPTIONS"));
    command.addAll(List.of(MAIN_CLASS, "coordinator"));
    command.addAll(arguments);
    if (settings.heartbeatTimeoutMillis() > 0) {
      command.add("--heartbeat-timeout-ms=" + settings.heartbeatTimeoutMillis());
    }
    return createDetachedProcess(command);
  }

  static ProcessBuilder createWorkerProcess(
      Path clusterDirectory, Path optionsFile, ClusterSettings settings) throws IOException {
    WorkerResources resources = settings.resources();
    long memoryBytes = resources.memoryBytes();
    List<String> command = createMemberCommand(clusterDirectory);
    // Without relocation, the workers of one machine share the AOT cache's pages.
    command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
    long heapBytes = MemoryBudget.measureMachine(settings.workerCount()).getHeapBytes(memoryBytes);
    command.add("-Xmx" + (heapBytes >> 20) + "m");
    command.add("-XX:MaxDirectMemorySize=" + Math.max(MIN_DIRECT_MEMORY_BYTES, memoryBytes));
    // Sizes the compiler's and the libraries' thread pools for this worker's share.
    command.add("-XX:ActiveProcessorCount=" + Math.max(2, resources.threadCount()));
    command.addAll(readOptions("/worker-jvm.options"));
    if (settings.getOversubscription() > 0) {
      addOversubscriptionOptions(command, Path.of(optionsFile + ".directives"));
    }
    if (settings.getOversubscription() >= MIN_NICE_OVERSUBSCRIPTION) {
      command.addFirst("nice");
    }
    command.addAll(getExtraOptions("LORVIK_WORKER_JAVA_OPTIONS"));
    command.addAll(List.of(WORKER_MAIN_CLASS, optionsFile.toString()));
    // Linux shares the CPU among sessions first, so a session per worker would starve the
    // coordinators whatever the workers' nice value.
    ProcessBuilder builder =
        settings.getOversubscription() >= MIN_SHARED_SESSION_OVERSUBSCRIPTION
            ? new ProcessBuilder(command)
            : createDetachedProcess(command);
    // malloc_trim shrinks only the main arena.
    builder
        .environment()
        .putIfAbsent(
            "GLIBC_TUNABLES",
            "glibc.malloc.arena_max=1"
                + (memoryBytes >= HUGE_PAGE_MIN_MEMORY_BYTES ? HUGE_PAGE_TUNABLES : ""));
    return builder;
  }

  /** Runs {@code command} in its own session, out of reach of the terminal's signals. */
  static ProcessBuilder createDetachedProcess(List<String> command) {
    // A new child leads no process group, so setsid does not fork and the pid stays the same.
    return new ProcessBuilder(Stream.concat(Stream.of("setsid"), command.stream()).toList());
  }

  /** Saves CPU time and memory where many workers share a core (journal/many-local-workers.md). */
  private static void addOversubscriptionOptions(List<String> command, Path directivesFile)
      throws IOException {
    Files.writeString(directivesFile, COMPILER_DIRECTIVES);
    command.addAll(
        List.of(
            "-XX:CompilerDirectivesFile=" + directivesFile,
            "-XX:-AOTReplayTraining",
            // The initial old generation must hold the AOT cache's objects, which take 4.5 MB.
            "-Xms12m",
            "-Xmn4m",
            "-XX:-ShrinkHeapInSteps",
            "-XX:MaxHeapFreeRatio=40",
            "-XX:TrimNativeHeapInterval=10000"));
    // Profiling code is several times slower, and code that runs once per superstep stays in it, or
    // in the interpreter, for hundreds of supersteps at the default thresholds.
    command.addAll(
        List.of(
            "-XX:Tier3MinInvocationThreshold=4",
            "-XX:Tier4MinInvocationThreshold=20",
            "-XX:Tier4InvocationThreshold=500",
            "-XX:Tier3InvokeNotifyFreqLog=9"));
    // A batch thread does not preempt on wake-up, so it finds several frames when its turn comes.
    command.addAll(0, List.of("chrt", "--batch", "0"));
  }

  private static List<String> createMemberCommand(Path clusterDirectory) {
    List<String> command = createBaseCommand();
    if (TemporaryCluster.isTemporaryDirectory(clusterDirectory)
        && permitsExecution(clusterDirectory)) {
      // These processes end with SIGKILL, so they never delete the libraries that they unpack.
      command.add("-Djava.io.tmpdir=" + clusterDirectory.toAbsolutePath());
    }
    return command;
  }

  /** Returns false on a noexec mount, from which no native library can be loaded. */
  private static boolean permitsExecution(Path directory) {
    try {
      Path probeFile = Files.createTempFile(directory, "probe", null);
      boolean isExecutable =
          probeFile.toFile().setExecutable(true) && Files.isExecutable(probeFile);
      Files.delete(probeFile);
      return isExecutable;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<String> createBaseCommand() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("/jvm.options"));
    command.add("-cp");
    command.add(
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator)));
    String snappyPath = System.getProperty(SnappyLibrary.PATH_PROPERTY);
    if (snappyPath != null) {
      command.add("-D" + SnappyLibrary.PATH_PROPERTY + "=" + snappyPath);
    }
    String aotCache = System.getProperty("lorvik.aot.cache");
    if (aotCache != null) {
      command.addAll(List.of("-XX:AOTCache=" + aotCache, "-Dlorvik.aot.cache=" + aotCache));
    }
    return command;
  }

  private static List<String> readOptions(String resourceName) {
    try (InputStream input =
        Objects.requireNonNull(JavaCommands.class.getResourceAsStream(resourceName))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<String> getExtraOptions(String variable) {
    return Stream.of(System.getenv().getOrDefault(variable, "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .toList();
  }
}
