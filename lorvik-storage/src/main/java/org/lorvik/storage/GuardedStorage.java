package org.lorvik.storage;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import org.lorvik.storage.StorageExceptions.BackendAction;
import org.lorvik.storage.StorageExceptions.BackendCall;

/** Changes nothing, and reports nothing as missing, while its guard finds the storage absent. */
public final class GuardedStorage implements ReplicatedStorage {
  private final Storage storage;
  private final StorageGuard guard;

  public GuardedStorage(Storage storage, StorageGuard guard) {
    this.storage = storage;
    this.guard = guard;
  }

  @Override
  public Optional<FileStatus> getStatus(String location) throws IOException {
    return callRead(location, () -> storage.getStatus(location), Optional::isEmpty);
  }

  @Override
  public String resolveLocation(String location) throws IOException {
    checkFileSystem(location);
    return storage.resolveLocation(location);
  }

  @Override
  public String followLinks(String location) throws IOException {
    checkFileSystem(location);
    return storage.followLinks(location);
  }

  @Override
  public List<FileStatus> listDirectory(String location) throws IOException {
    return callRead(location, () -> storage.listDirectory(location), GuardedStorage::hasNoFiles);
  }

  @Override
  public List<FileStatus> listDirectory(String location, Predicate<String> needsStatus)
      throws IOException {
    return callRead(
        location, () -> storage.listDirectory(location, needsStatus), GuardedStorage::hasNoFiles);
  }

  @Override
  public List<FileStatus> listByPrefix(String location, String namePrefix) throws IOException {
    return callRead(
        location, () -> storage.listByPrefix(location, namePrefix), GuardedStorage::hasNoFiles);
  }

  private static boolean hasNoFiles(List<FileStatus> children) {
    return children.stream().allMatch(FileStatus::isUnresolvedLink);
  }

  @Override
  public Optional<List<FileStatus>> listRecursively(String location, int maxCount)
      throws IOException {
    return callRead(
        location,
        () -> storage.listRecursively(location, maxCount),
        files -> files.filter(List::isEmpty).isPresent());
  }

  @Override
  public InputStream openStream(String location, long offset) throws IOException {
    return callRead(location, () -> storage.openStream(location, offset), _ -> false);
  }

  @Override
  public byte[] readFile(String location) throws IOException {
    return callRead(location, () -> storage.readFile(location), _ -> false);
  }

  @Override
  public void readFully(String location, long offset, MemorySegment destination)
      throws IOException {
    runRead(location, () -> storage.readFully(location, offset, destination));
  }

  @Override
  public void readImmutableRange(String location, long offset, MemorySegment destination)
      throws IOException {
    runRead(location, () -> storage.readImmutableRange(location, offset, destination));
  }

  @Override
  public String getRequestKey(String location) {
    return storage.getRequestKey(location);
  }

  @Override
  public void readImmutableRanges(List<FileRange> ranges) throws IOException {
    if (!ranges.isEmpty()) {
      runRead(ranges.getFirst().location(), () -> storage.readImmutableRanges(ranges));
    }
  }

  @Override
  public List<PreparedMove> prepareMoves(String source, String target, List<String> names)
      throws IOException {
    return callRead(source, () -> storage.prepareMoves(source, target, names), _ -> false);
  }

  @Override
  public StorageOutput createFile(String location, Durability durability) throws IOException {
    checkFileSystem(location);
    StorageOutput output = storage.createFile(location, durability);
    return new StorageOutput() {
      @Override
      public void write(MemorySegment source) throws IOException {
        output.write(source);
      }

      @Override
      public void commit() throws IOException {
        guard.checkChange();
        output.commit();
        checkFileSystem(location);
      }

      @Override
      public OptionalInt findStoredChecksum() {
        return output.findStoredChecksum();
      }

      @Override
      public void close() throws IOException {
        output.close();
      }
    };
  }

  @Override
  public void writeFile(String location, byte[] content) throws IOException {
    runChange(location, () -> storage.writeFile(location, content));
  }

  @Override
  public void replaceFile(String location, byte[] content) throws IOException {
    runChange(location, () -> storage.replaceFile(location, content));
  }

  @Override
  public void moveFiles(String source, String target, List<String> names) throws IOException {
    runChange(target, () -> storage.moveFiles(source, target, names));
  }

  @Override
  public void completeMoves(String source, String target, List<PreparedMove> moves)
      throws IOException {
    runChange(target, () -> storage.completeMoves(source, target, moves));
  }

  @Override
  public void abortMoves(String fence, String target, List<PreparedMove> moves) throws IOException {
    runChange(target, () -> storage.abortMoves(fence, target, moves));
  }

  @Override
  public void deleteEmptyDirectory(String location) throws IOException {
    runChange(location, () -> storage.deleteEmptyDirectory(location));
  }

  @Override
  public void deleteRecursively(String location) throws IOException {
    runChange(location, () -> storage.deleteRecursively(location));
  }

  @Override
  public void deleteUncommittedFiles(String directory) throws IOException {
    runChange(directory, () -> storage.deleteUncommittedFiles(directory));
  }

  @Override
  public int getRequestConcurrency(String location) {
    return storage.getRequestConcurrency(location);
  }

  @Override
  public void writeMarker(String location, String identity) throws IOException {
    runChange(location, () -> storage.writeMarker(location, identity));
  }

  @Override
  public String readIdentity(String location) throws IOException {
    return callRead(location, () -> storage.readIdentity(location), String::isEmpty);
  }

  @Override
  public Optional<String> findChecksum(String location) throws IOException {
    return storage.findChecksum(location);
  }

  @Override
  public VersionedStream openVersionedStream(String location, long offset) throws IOException {
    return callRead(location, () -> storage.openVersionedStream(location, offset), _ -> false);
  }

  @Override
  public Optional<FileStatus> readVersionedRange(
      String location, long offset, MemorySegment destination) throws IOException {
    return callRead(
        location,
        () -> storage.readVersionedRange(location, offset, destination),
        Optional::isEmpty);
  }

  @Override
  public List<FileStatus> listPendingUploads(String directory) throws IOException {
    return storage.listPendingUploads(directory);
  }

  @Override
  public boolean canListUploads(String directory) throws IOException {
    return storage.canListUploads(directory);
  }

  @Override
  public boolean isOpenForWriting(String location) throws IOException {
    return storage.isOpenForWriting(location);
  }

  @Override
  public Map<String, Long> countBytesByHost(String location, long offset, long length)
      throws IOException {
    return storage.countBytesByHost(location, offset, length);
  }

  @Override
  public List<String> listMountPoints(String location) {
    return storage.listMountPoints(location);
  }

  @Override
  public boolean mayHaveOtherMount(String location) throws IOException {
    return storage.mayHaveOtherMount(location);
  }

  @Override
  public void setJobMountPoints(List<String> mountPoints) {
    storage.setJobMountPoints(mountPoints);
  }

  @Override
  public void setUnreachableHosts(Set<String> hosts) {
    if (storage instanceof ReplicatedStorage replicatedStorage) {
      replicatedStorage.setUnreachableHosts(hosts);
    }
  }

  private <T> T callRead(String location, BackendCall<T> read, Predicate<T> isMissing)
      throws IOException {
    if (guard.coversLocation(location)) {
      try {
        T result = read.call();
        if (!isMissing.test(result)) {
          return result;
        }
      } catch (NoSuchFileException _) {
        // The second read decides, since the storage may return between the first and the check.
      } catch (IOException exception) {
        checkFileSystem(location);
        throw exception;
      }
      guard.checkMissingFile(location);
    }
    return read.call();
  }

  private void runRead(String location, BackendAction read) throws IOException {
    callRead(
        location,
        () -> {
          read.run();
          return true;
        },
        _ -> false);
  }

  private void runChange(String location, BackendAction change) throws IOException {
    checkFileSystem(location);
    guard.checkChange();
    change.run();
    checkFileSystem(location);
  }

  /** A server has no mount point that could take a write, so it is spared these requests. */
  private void checkFileSystem(String location) throws IOException {
    if (!location.startsWith("s3:")
        && !location.startsWith("hdfs:")
        && guard.coversLocation(location)) {
      guard.checkPresence(location);
    }
  }
}
