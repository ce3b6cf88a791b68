package org.lorvik.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Remembers mount points, and finds a {@code file:} location absent while its mount is gone. A
 * mount point that only another process has seen may be a local directory on this machine. It
 * counts as one only with {@link Storage#LOCAL_MARKER_NAME}, since a bare mount point can have
 * files.
 */
final class MountGuard implements StorageGuard {
  private static final String PREFIX = "file:";
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Path mountTable;
  private final Set<String> observedMountPoints = ConcurrentHashMap.newKeySet();
  private final Set<String> reportedMountPoints = ConcurrentHashMap.newKeySet();
  private volatile long lastReadNanos;

  /** {@code mountTable} has the format of {@code /proc/self/mounts}. */
  MountGuard(Path mountTable) {
    this.mountTable = mountTable;
    observeMounts();
  }

  List<String> listMountPoints(String location) {
    observeMounts();
    return streamMountPoints(location).distinct().toList();
  }

  void addMountPoints(List<String> mountPoints) {
    reportedMountPoints.addAll(mountPoints);
  }

  @Override
  public boolean coversLocation(String location) {
    // A file system may be mounted after this process's start, and then only be read.
    if (System.nanoTime() - lastReadNanos > REFRESH_INTERVAL_NANOS) {
      observeMounts();
    }
    return location.startsWith(PREFIX + "/");
  }

  @Override
  public void checkPresence(String location) throws IOException {
    Set<String> mounts = readMounts();
    if (mounts.containsAll(observedMountPoints) && mounts.containsAll(reportedMountPoints)) {
      return;
    }
    Path path = SymbolicLinks.resolvePath(Path.of(location.substring(PREFIX.length())));
    Optional<String> mountPoint =
        streamMountPoints(PREFIX + path).max(Comparator.comparingInt(String::length));
    if (mountPoint.isPresent()) {
      checkMountPoint(mountPoint.get());
    }
  }

  private void checkMountPoint(String mountPoint) throws IOException {
    String directory = mountPoint.substring(PREFIX.length());
    // The listing precedes the table, because it makes an automounter mount the directory again.
    String[] names = new File(directory).list();
    boolean isObserved = observedMountPoints.contains(mountPoint);
    boolean isLocal = names != null && List.of(names).contains(Storage.LOCAL_MARKER_NAME);
    if ((isObserved || !isLocal) && !readMounts().contains(mountPoint)) {
      throw new AbsentStorageException(
          mountPoint,
          "%s is not mounted; mount it, or, if it is now a local directory, %s"
              .formatted(
                  directory,
                  isObserved
                      ? "restart the cluster's processes"
                      : "create the file " + Storage.LOCAL_MARKER_NAME + " in it"));
    }
  }

  private Stream<String> streamMountPoints(String location) {
    return Stream.concat(observedMountPoints.stream(), reportedMountPoints.stream())
        .filter(
            mountPoint ->
                !mountPoint.equals(PREFIX + "/") && Locations.isWithin(location, mountPoint));
  }

  private void observeMounts() {
    try {
      readMounts();
    } catch (IOException _) {
      // The next checkPresence reads the table again, and reports the error.
    }
  }

  private Set<String> readMounts() throws IOException {
    lastReadNanos = System.nanoTime();
    Set<String> mounts =
        readTable(mountTable).stream()
            .flatMap(line -> Stream.of(line.split(" ", 3)).skip(1).limit(1))
            .map(directory -> PREFIX + directory.translateEscapes())
            .collect(Collectors.toSet());
    observedMountPoints.addAll(mounts);
    return mounts;
  }

  static List<String> readTable(Path mountTable) throws IOException {
    try (InputStream input = new FileInputStream(mountTable.toFile())) {
      return new String(input.readAllBytes(), UTF_8).lines().toList();
    } catch (FileNotFoundException exception) {
      if (Files.exists(mountTable)) {
        throw exception;
      }
      // Only Linux has the table.
      return List.of();
    }
  }
}
