package org.lorvik.engine.worker;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.RunDirectories;
import org.lorvik.engine.proto.Failure;
import org.lorvik.storage.Durability;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.PreparedMove;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/**
 * The storage of one attempt of a task, extended by the workers' disks. The locations of their
 * files are {@code worker://HOST:PORT/PATH}.
 */
final class TaskStorage implements Storage, RunDirectories {
  private static final String PREFIX = "worker://";

  private interface DiskOperation {
    void runOperation() throws IOException;
  }

  private final Storage storage;
  private final ShuffleDisk disk;
  private final String localDirectory;
  private final boolean allowsLocalFiles;
  private final BooleanSupplier isCancelled;
  private boolean hasLocalFiles;

  TaskStorage(
      WorkerResources resources,
      String localDirectory,
      boolean allowsLocalFiles,
      BooleanSupplier isCancelled) {
    this.storage = resources.storage();
    this.disk = resources.shuffleDisk();
    this.localDirectory = localDirectory;
    this.allowsLocalFiles = allowsLocalFiles;
    this.isCancelled = isCancelled;
  }

  boolean hasLocalFiles() {
    return hasLocalFiles;
  }

  @Override
  public String resolveDirectory(String directory) {
    if (!allowsLocalFiles || !disk.shouldKeepFile(directory)) {
      return directory;
    }
    hasLocalFiles = true;
    return PREFIX + disk.getAddress() + "/" + getLocalPath(directory);
  }

  @Override
  public void deleteLocalFiles(String directory) {
    if (allowsLocalFiles) {
      accessDisk(() -> disk.deleteRecursively(getLocalPath(directory)));
    }
  }

  @Override
  public void readImmutableRange(String location, long offset, MemorySegment destination)
      throws IOException {
    if (location.startsWith(PREFIX)) {
      String address = location.substring(PREFIX.length(), location.indexOf('/', PREFIX.length()));
      accessDisk(
          () -> disk.readRange(address, getPath(location), offset, destination, isCancelled));
    } else {
      storage.readImmutableRange(location, offset, destination);
    }
  }

  @Override
  public StorageOutput createFile(String location, Durability durability) throws IOException {
    if (!isOwnFile(location)) {
      return storage.createFile(location, durability);
    }
    try {
      return new LocalOutput(disk.createFile(getPath(location)));
    } catch (IOException exception) {
      throw createException(exception);
    }
  }

  @Override
  public void deleteRecursively(String location) throws IOException {
    if (isOwnFile(location)) {
      accessDisk(() -> disk.deleteRecursively(getPath(location)));
    } else {
      storage.deleteRecursively(location);
    }
  }

  @Override
  public Optional<FileStatus> getStatus(String location) throws IOException {
    return storage.getStatus(location);
  }

  @Override
  public List<FileStatus> listDirectory(String location) throws IOException {
    return storage.listDirectory(location);
  }

  @Override
  public List<FileStatus> listByPrefix(String location, String namePrefix) throws IOException {
    return storage.listByPrefix(location, namePrefix);
  }

  @Override
  public InputStream openStream(String location, long offset) throws IOException {
    return storage.openStream(location, offset);
  }

  @Override
  public void readFully(String location, long offset, MemorySegment destination)
      throws IOException {
    storage.readFully(location, offset, destination);
  }

  @Override
  public void moveFiles(String sourceDirectory, String targetDirectory, List<String> names)
      throws IOException {
    storage.moveFiles(sourceDirectory, targetDirectory, names);
  }

  @Override
  public List<PreparedMove> prepareMoves(
      String sourceDirectory, String targetDirectory, List<String> names) throws IOException {
    return storage.prepareMoves(sourceDirectory, targetDirectory, names);
  }

  @Override
  public void completeMoves(
      String sourceDirectory, String targetDirectory, List<PreparedMove> moves) throws IOException {
    storage.completeMoves(sourceDirectory, targetDirectory, moves);
  }

  @Override
  public void abortMoves(String fence, String targetDirectory, List<PreparedMove> moves)
      throws IOException {
    storage.abortMoves(fence, targetDirectory, moves);
  }

  @Override
  public void deleteEmptyDirectory(String location) throws IOException {
    storage.deleteEmptyDirectory(location);
  }

  @Override
  public void deleteUncommittedFiles(String directory) throws IOException {
    storage.deleteUncommittedFiles(directory);
  }

  @Override
  public int getRequestConcurrency(String location) {
    return storage.getRequestConcurrency(location);
  }

  private boolean isOwnFile(String location) {
    return hasLocalFiles
        && location.startsWith(PREFIX + disk.getAddress() + "/" + localDirectory + "/");
  }

  private String getLocalPath(String directory) {
    return localDirectory + directory.substring(directory.lastIndexOf('/'));
  }

  private static String getPath(String location) {
    return location.substring(location.indexOf('/', PREFIX.length()) + 1);
  }

  private static void accessDisk(DiskOperation operation) {
    try {
      operation.runOperation();
    } catch (IOException exception) {
      throw createException(exception);
    }
  }

  private static RuntimeException createException(IOException cause) {
    return Failures.reclassifyFailure(
        Failures.classifyFailure(cause), Failure.Kind.LOCAL_FILE_UNAVAILABLE);
  }

  private static final class LocalOutput extends StorageOutput {
    private final StorageOutput output;

    LocalOutput(StorageOutput output) {
      this.output = output;
    }

    @Override
    public void write(MemorySegment source) {
      accessDisk(() -> output.write(source));
    }

    @Override
    public void commit() {
      accessDisk(output::commit);
    }

    @Override
    public void close() {
      accessDisk(output::close);
    }
  }
}
