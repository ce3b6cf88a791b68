package org.lorvik.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Selects the backend by the location's scheme. Remote backends are loaded on first use. */
public final class RoutingStorage implements ReplicatedStorage, AutoCloseable {
  private static final Path MOUNT_TABLE = Path.of("/proc/self/mountinfo");

  private static final int MAX_FILE_NAME_BYTES = 255;

  private final MountGuard mounts =
      new MountGuard(MOUNT_TABLE, new MountDeclarations(Path.of("/")));
  private final Storage fileStorage = new GuardedStorage(new FileStorage(mounts), mounts);
  private final Map<String, Storage> remoteBackends = new ConcurrentHashMap<>();
  private boolean isClosed;

  public RoutingStorage() {}

  @Override
  public int getRequestConcurrency(String location) {
    // Each open S3 output buffers 8 MiB on the heap.
    return location.startsWith("file:") ? 1 : location.startsWith("hdfs:") ? 16 : 8;
  }

  @Override
  public VersionedStream openVersionedStream(String location, long offset) throws IOException {
    return getBackend(location).openVersionedStream(location, offset);
  }

  @Override
  public Optional<FileStatus> readVersionedRange(
      String location, long offset, MemorySegment destination) throws IOException {
    return getBackend(location).readVersionedRange(location, offset, destination);
  }

  @Override
  public List<FileStatus> listPendingUploads(String directory) throws IOException {
    return getBackend(directory).listPendingUploads(directory);
  }

  @Override
  public boolean canListUploads(String directory) throws IOException {
    return getBackend(directory).canListUploads(directory);
  }

  @Override
  public boolean isOpenForWriting(String location) throws IOException {
    return getBackend(location).isOpenForWriting(location);
  }

  @Override
  public Map<String, Long> countBytesByHost(String location, long offset, long length)
      throws IOException {
    return getBackend(location).countBytesByHost(location, offset, length);
  }

  @Override
  public Optional<FileStatus> getStatus(String location) throws IOException {
    try {
      return getBackend(location).getStatus(location);
    } catch (IOException exception) {
      // A glob is first looked up as a name, and ENAMETOOLONG has no exception type.
      if (Locations.getScheme(location).equals("file")
          && InputNames.listGlobComponents(location).stream()
              .anyMatch(name -> name.getBytes(UTF_8).length > MAX_FILE_NAME_BYTES)) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  @Override
  public String resolveLocation(String location) throws IOException {
    String target = resolveInBackend(location);
    return target.startsWith("file:") ? BindMounts.resolveLocation(MOUNT_TABLE, target) : target;
  }

  @Override
  public boolean mayHaveOtherMount(String location) throws IOException {
    return BindMounts.mayHaveOtherMount(MOUNT_TABLE, listMountPoints(location));
  }

  @Override
  public String followLinks(String location) throws IOException {
    return Locations.canHaveLinks(location) ? resolveInBackend(location) : location;
  }

  private String resolveInBackend(String location) throws IOException {
    String scheme = Locations.getScheme(location);
    if (!Locations.canHaveLinks(location) && !scheme.equals("hdfs")) {
      // An object has no aliases, so this process needs no configuration for its store.
      return location;
    }
    String target = getBackend(location).resolveLocation(location);
    return Locations.getScheme(target).equals(scheme) ? target : resolveInBackend(target);
  }

  @Override
  public void writeMarker(String location, String identity) throws IOException {
    getBackend(location).writeMarker(location, identity);
  }

  @Override
  public String readIdentity(String location) throws IOException {
    return getBackend(location).readIdentity(location);
  }

  @Override
  public Optional<String> findChecksum(String location) throws IOException {
    return getBackend(location).findChecksum(location);
  }

  @Override
  public List<FileStatus> listDirectory(String location) throws IOException {
    return getBackend(location).listDirectory(location);
  }

  @Override
  public List<FileStatus> listDirectory(String location, Predicate<String> needsStatus)
      throws IOException {
    return getBackend(location).listDirectory(location, needsStatus);
  }

  @Override
  public List<FileStatus> listByPrefix(String location, String namePrefix) throws IOException {
    return getBackend(location).listByPrefix(location, namePrefix);
  }

  @Override
  public Optional<List<FileStatus>> listRecursively(String location, int maxCount)
      throws IOException {
    return getBackend(location).listRecursively(location, maxCount);
  }

  @Override
  public InputStream openStream(String location, long offset) throws IOException {
    return getBackend(location).openStream(location, offset);
  }

  @Override
  public void readFully(String location, long offset, MemorySegment destination)
      throws IOException {
    getBackend(location).readFully(location, offset, destination);
  }

  @Override
  public void readImmutableRange(String location, long offset, MemorySegment destination)
      throws IOException {
    getBackend(location).readImmutableRange(location, offset, destination);
  }

  @Override
  public StorageOutput createFile(String location, Durability durability) throws IOException {
    try {
      return getBackend(location).createFile(location, durability);
    } catch (IOException exception) {
      Optional<String> fence = FencedDirectories.findFence(location);
      if (location.startsWith("file:")
          && fence.isPresent()
          && exception.getCause() instanceof NoSuchFileException cause) {
        throw new MissingClaimException(
            fence.get(), listMountPoints(followLinks(fence.get())), cause);
      }
      throw exception;
    }
  }

  @Override
  public void moveFiles(String sourceDirectory, String targetDirectory, List<String> names)
      throws IOException {
    if (!Locations.getScheme(sourceDirectory).equals(Locations.getScheme(targetDirectory))) {
      throw new IOException(
          "cannot move files from %s to %s: the schemes differ"
              .formatted(sourceDirectory, targetDirectory));
    }
    getBackend(sourceDirectory).moveFiles(sourceDirectory, targetDirectory, names);
  }

  @Override
  public List<PreparedMove> prepareMoves(
      String sourceDirectory, String targetDirectory, List<String> names) throws IOException {
    return getBackend(targetDirectory).prepareMoves(sourceDirectory, targetDirectory, names);
  }

  @Override
  public void completeMoves(
      String sourceDirectory, String targetDirectory, List<PreparedMove> moves) throws IOException {
    getBackend(targetDirectory).completeMoves(sourceDirectory, targetDirectory, moves);
  }

  @Override
  public void abortMoves(String fence, String targetDirectory, List<PreparedMove> moves)
      throws IOException {
    getBackend(targetDirectory).abortMoves(fence, targetDirectory, moves);
  }

  @Override
  public void deleteEmptyDirectory(String location) throws IOException {
    getBackend(location).deleteEmptyDirectory(location);
  }

  @Override
  public void deleteRecursively(String location) throws IOException {
    getBackend(location).deleteRecursively(location);
  }

  @Override
  public void replaceFile(String location, byte[] content) throws IOException {
    getBackend(location).replaceFile(location, content);
  }

  @Override
  public void deleteUncommittedFiles(String directory) throws IOException {
    getBackend(directory).deleteUncommittedFiles(directory);
  }

  @Override
  public List<String> listMountPoints(String location) {
    return mounts.listMountPoints(location);
  }

  @Override
  public void setJobMountPoints(List<String> mountPoints) {
    mounts.setJobMountPoints(mountPoints);
  }

  /** Applies to the backends that are loaded. */
  @Override
  public void setUnreachableHosts(Set<String> hosts) {
    for (Storage backend : remoteBackends.values()) {
      if (backend instanceof ReplicatedStorage replicatedStorage) {
        replicatedStorage.setUnreachableHosts(hosts);
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    try {
      for (Storage backend : remoteBackends.values()) {
        ((Closeable) backend).close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      remoteBackends.clear();
    }
  }

  private Storage getBackend(String location) throws IOException {
    return switch (Locations.getScheme(location)) {
      case "file" -> fileStorage;
      case "s3" -> getRemoteBackend("s3.S3Storage", location);
      case "hdfs" -> getRemoteBackend("hdfs.HdfsStorage", location);
      case "" -> throw new PermanentStorageException("location " + location + " has no scheme");
      default -> getRemoteBackend("hdfs.ConnectorStorage", location);
    };
  }

  private synchronized Storage getRemoteBackend(String className, String location)
      throws IOException {
    if (isClosed) {
      throw new IOException("cannot access " + location + ": the storage is closed");
    }
    Storage backend = remoteBackends.get(className);
    if (backend == null) {
      backend =
          StorageExceptions.callBackend(
              "access", location, () -> PluginClassLoader.createBackend(className));
      remoteBackends.put(className, backend);
    }
    return backend;
  }
}
