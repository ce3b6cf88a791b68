package org.lorvik.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.process.ProcessIdentity;
import org.lorvik.storage.RoutingStorage;

/** The files of a local cluster. Records of processes lie outside their data directories. */
public record ClusterDirectory(Path root) {
  private static final String RECORD_SUFFIX = ".process.json";
  private static final int LOG_TAIL_BYTES = 2000;

  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  /** Returns the directory of the cluster that {@code path} or its cluster file names. */
  public static ClusterDirectory findExisting(Path path) {
    var directory =
        new ClusterDirectory(path.endsWith(ClusterFile.FILE_NAME) ? path.resolve("..") : path);
    if (!Files.exists(directory.getSettingsFile())) {
      throw new LorvikException(
          path + " is not the directory of a cluster that 'cluster start' created");
    }
    return directory;
  }

  Path getClusterFile() {
    return root.resolve(ClusterFile.FILE_NAME);
  }

  Path getSettingsFile() {
    return getRunDirectory().resolve("settings.json");
  }

  Path getAddedWorkersFile() {
    return getRunDirectory().resolve("added-workers.json");
  }

  Path getRunDirectory() {
    return root.resolve("run");
  }

  public Path getLogFile(String id) {
    return root.resolve("logs").resolve(id + ".log");
  }

  public Path getDataDirectory(String id) {
    return root.resolve(isWorker(id) ? "workers" : "coordinators").resolve(id);
  }

  static boolean isWorker(String id) {
    return id.startsWith("w");
  }

  /** Excludes other commands that start or stop processes here, until the result is closed. */
  FileChannel acquireLock() throws IOException {
    Files.createDirectories(getRunDirectory());
    Files.createDirectories(root.resolve("logs"));
    FileChannel channel =
        FileChannel.open(
            getRunDirectory().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      channel.lock();
      return channel;
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  private record ProcessRecord(String directory, ProcessIdentity process) {}

  void recordProcess(String id, ProcessIdentity process) throws IOException {
    ClusterFiles.replaceFile(
        getRunDirectory().resolve(id + RECORD_SUFFIX),
        new ProcessRecord(root.toRealPath().toString(), process));
  }

  /** Returns false if the directory was copied or renamed since coordinator c0 last started. */
  boolean wasLastStartedHere() throws IOException {
    Path file = getRunDirectory().resolve("c0" + RECORD_SUFFIX);
    return Files.exists(file)
        && Files.size(file) > 0
        && root.toRealPath()
            .toString()
            .equals(ClusterFiles.readDocument(file, ProcessRecord.class).directory());
  }

  /** Returns the ids of all processes that were ever started here, coordinators first. */
  List<String> listProcessIds() throws IOException {
    try (Stream<Path> files = Files.list(getRunDirectory())) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.endsWith(RECORD_SUFFIX))
          .map(name -> name.substring(0, name.length() - RECORD_SUFFIX.length()))
          .sorted()
          .toList();
    }
  }

  /** Returns the live processes by id, coordinators first. */
  public Map<String, ProcessIdentity> findLiveProcesses() throws IOException {
    Map<String, ProcessIdentity> processes = new TreeMap<>();
    for (String id : listProcessIds()) {
      Path file = getRunDirectory().resolve(id + RECORD_SUFFIX);
      // Records are not synced, so a power loss, which ends the process, may leave one empty.
      if (Files.size(file) > 0) {
        ProcessRecord record = ClusterFiles.readDocument(file, ProcessRecord.class);
        if (record.process().isAlive() && ownsProcess(record.process().pid())) {
          processes.put(id, record.process());
        }
      }
    }
    return processes;
  }

  /** A process's working directory follows a rename, and stays with the original of a copy. */
  private boolean ownsProcess(long pid) throws IOException {
    Path realRoot = root.toRealPath();
    return findWorkingDirectory(pid).orElse(realRoot).equals(realRoot);
  }

  /**
   * Returns another directory from which a coordinator with the secret and storage of {@code
   * cluster} runs.
   */
  Optional<Path> findRunningCopy(ClusterFile cluster) throws IOException {
    Path realRoot = root.toRealPath();
    // Other programs' working directories may be on a hung mount.
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                process
                    .info()
                    .commandLine()
                    .orElse("")
                    .contains(JavaCommands.LOCAL_TIMEOUT_PROPERTY))
        .flatMap(process -> findWorkingDirectory(process.pid()).stream())
        .distinct()
        .filter(
            path -> !path.equals(realRoot) && new ClusterDirectory(path).runsCoordinator(cluster))
        .findFirst();
  }

  private boolean runsCoordinator(ClusterFile cluster) {
    try {
      return Files.exists(getSettingsFile())
          && sharesFiles(ClusterFile.readFile(root), cluster)
          && !findLiveProcesses().keySet().stream().allMatch(ClusterDirectory::isWorker);
    } catch (IOException | LorvikException _) {
      // The directory is another user's, or is being created or deleted.
      return false;
    }
  }

  static boolean sharesFiles(ClusterFile first, ClusterFile second) {
    if (!first.secret().equals(second.secret())) {
      return false;
    }
    try (var storage = new RoutingStorage()) {
      return first.storage().equals(second.storage())
          || storage
              .resolveLocation(first.storage())
              .equals(storage.resolveLocation(second.storage()));
    } catch (IOException _) {
      // The locations may be two names of one directory.
      return true;
    }
  }

  /** Returns nothing if the directory is deleted, or the process is gone or another user's. */
  private static Optional<Path> findWorkingDirectory(long pid) {
    try {
      return Optional.of(Path.of("/proc", Long.toString(pid), "cwd").toRealPath());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  String readLogTail(String id) throws IOException {
    try (InputStream input = Files.newInputStream(getLogFile(id))) {
      input.skipNBytes(Math.max(0, Files.size(getLogFile(id)) - LOG_TAIL_BYTES));
      return new String(input.readAllBytes(), UTF_8).strip();
    }
  }
}
