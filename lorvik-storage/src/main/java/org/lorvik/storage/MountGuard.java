package org.lorvik.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lorvik.storage.MountTable.Mount;

/**
 * Remembers mount points, and finds a {@code file:} location absent while its mount is gone. A
 * mount point that only another process or fstab names may be a local directory on this machine. It
 * counts as one only with {@link Storage#LOCAL_MARKER_NAME}, since a bare mount point can have
 * files.
 */
final class MountGuard implements StorageGuard {
  private static final String PREFIX = "file:";
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Path mountTable;
  private final Set<MountPoint> observedMountPoints = ConcurrentHashMap.newKeySet();
  private final Set<MountPoint> reportedMountPoints = ConcurrentHashMap.newKeySet();
  private volatile long lastReadNanos;

  /** {@code mountTable} has the format of {@code /proc/self/mountinfo}. */
  MountGuard(Path mountTable, Path fstab) {
    this.mountTable = mountTable;
    observeMounts();
    try {
      reportedMountPoints.addAll(MountTable.readConfiguredShares(fstab));
    } catch (IOException _) {
      // A process needs no permission to read fstab.
    }
  }

  List<String> listMountPoints(String location) {
    observeMounts();
    return streamMountPoints(location).map(MountPoint::encodeText).distinct().toList();
  }

  void addMountPoints(List<String> mountPoints) {
    mountPoints.stream().map(MountPoint::parseText).forEach(reportedMountPoints::add);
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
    Set<MountPoint> mounts =
        readMounts().mounts().stream().map(Mount::getMountPoint).collect(Collectors.toSet());
    if (mounts.containsAll(observedMountPoints) && mounts.containsAll(reportedMountPoints)) {
      return;
    }
    Path path = SymbolicLinks.resolvePath(Path.of(location.substring(PREFIX.length())));
    Optional<String> mountPoint =
        streamMountPoints(PREFIX + path)
            .map(MountPoint::location)
            .max(Comparator.comparingInt(String::length));
    if (mountPoint.isPresent()) {
      checkMountPoint(mountPoint.get());
    }
  }

  private void checkMountPoint(String mountPoint) throws IOException {
    String directory = mountPoint.substring(PREFIX.length());
    // The listing precedes the table, because it makes an automounter mount the directory again.
    String[] names = new File(directory).list();
    MountTable table = readMounts();
    Predicate<MountPoint> hasLocation = known -> known.location().equals(mountPoint);
    boolean isObserved = observedMountPoints.stream().anyMatch(hasLocation);
    boolean isLocal = names != null && List.of(names).contains(Storage.LOCAL_MARKER_NAME);
    if ((isObserved || !isLocal)
        && streamMountPoints(mountPoint).filter(hasLocation).noneMatch(table::providesMountPoint)) {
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

  private Stream<MountPoint> streamMountPoints(String location) {
    return Stream.concat(observedMountPoints.stream(), reportedMountPoints.stream())
        .filter(
            known ->
                !known.location().equals(PREFIX) && Locations.isWithin(location, known.location()));
  }

  private void observeMounts() {
    try {
      readMounts();
    } catch (IOException _) {
      // The next checkPresence reads the table again, and reports the error.
    }
  }

  private MountTable readMounts() throws IOException {
    lastReadNanos = System.nanoTime();
    MountTable table = MountTable.readTable(mountTable);
    table.mounts().forEach(mount -> observedMountPoints.add(mount.getMountPoint()));
    return table;
  }
}
