package org.lorvik.storage;

import static org.lorvik.storage.StorageExceptions.callBackend;
import static org.lorvik.storage.StorageExceptions.createEndOfFileException;
import static org.lorvik.storage.StorageExceptions.createMissingFileException;
import static org.lorvik.storage.StorageExceptions.runBackend;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Builds the {@link Storage} contract on the primitives of a network client. */
public abstract class RemoteStorage implements Storage, Closeable {

  protected abstract Optional<FileStatus> fetchStatus(String location) throws IOException;

  /** Returns the direct children whose name starts with {@code namePrefix}, in any order. */
  protected abstract List<FileStatus> fetchChildren(String location, String namePrefix)
      throws IOException;

  protected abstract InputStream openInput(String location, long offset) throws IOException;

  /** Fills {@code destination}; returns false if the file ends first. */
  protected abstract boolean readRange(String location, long offset, MemorySegment destination)
      throws IOException;

  /** Every remote file is durable. */
  protected abstract StorageOutput openOutput(String location, Durability durability)
      throws IOException;

  /** Checks that files can move between the directories, and creates the target if needed. */
  protected abstract void prepareMove(String sourceDirectory, String targetDirectory)
      throws IOException;

  /** Moves a file, replacing {@code target}; returns false if {@code source} is missing. */
  protected abstract boolean moveFile(String source, String target) throws IOException;

  protected abstract void deleteTree(String location) throws IOException;

  /** Implements {@link #deleteUncommittedFiles}. */
  protected abstract void discardOutputs(String directory) throws IOException;

  /** Returns the status of a link's target, or else an unresolved link. */
  protected final FileStatus fetchLinkStatus(String location) {
    try {
      return fetchStatus(location).orElseGet(() -> FileStatus.createUnresolvedLink(location));
    } catch (IOException _) {
      // FileStatus.requireTarget reports the error to a caller that needs the target.
      return FileStatus.createUnresolvedLink(location);
    }
  }

  @Override
  public final Optional<FileStatus> getStatus(String location) throws IOException {
    return BlockingCall.startRead(location, 0, 0)
        .callBackend("access", () -> fetchStatus(location));
  }

  @Override
  public final List<FileStatus> listDirectory(String location) throws IOException {
    return listByPrefix(location, "");
  }

  @Override
  public final List<FileStatus> listByPrefix(String location, String namePrefix)
      throws IOException {
    return callListing(location, () -> fetchChildren(location, namePrefix)).stream()
        .filter(child -> !TemporaryNames.isTemporary(child.getName()))
        .sorted(Comparator.comparing(FileStatus::location))
        .toList();
  }

  /** Runs the requests of a listing as one {@link BlockingCall}. */
  protected static <T> T callListing(String location, StorageExceptions.BackendCall<T> listing)
      throws IOException {
    return BlockingCall.startCall(BlockingCall.Operation.LIST, location, 0)
        .callBackend("list", listing);
  }

  @Override
  public final InputStream openStream(String location, long offset) throws IOException {
    return new LocatedInputStream(
        location,
        offset,
        BlockingCall.startRead(location, offset, 0)
            .callBackend("open", () -> openInput(location, offset)));
  }

  @Override
  public final void readFully(String location, long offset, MemorySegment destination)
      throws IOException {
    if (!BlockingCall.startRead(location, offset, destination.byteSize())
        .callBackend("read", () -> readRange(location, offset, destination))) {
      throw createEndOfFileException(location, offset + destination.byteSize());
    }
  }

  @Override
  public final StorageOutput createFile(String location, Durability durability) throws IOException {
    return BlockingCall.startCall(BlockingCall.Operation.WRITE, location, 0)
        .callBackend("create", () -> openOutput(location, durability));
  }

  @Override
  public final void moveFiles(String sourceDirectory, String targetDirectory, List<String> names)
      throws IOException {
    runBackend(
        "move files to", targetDirectory, () -> prepareMove(sourceDirectory, targetDirectory));
    ConcurrentRequests.sendRequests(
        targetDirectory,
        names,
        name -> {
          moveUnlessMoved(sourceDirectory + "/" + name, targetDirectory + "/" + name);
          return true;
        });
  }

  @Override
  public final void deleteRecursively(String location) throws IOException {
    runBackend("delete", location, () -> deleteTree(location));
  }

  @Override
  public final void deleteUncommittedFiles(String directory) throws IOException {
    runBackend("delete uncommitted files in", directory, () -> discardOutputs(directory));
  }

  private void moveUnlessMoved(String source, String target) throws IOException {
    boolean isMoved =
        !source.equals(target)
            && callBackend("move " + source + " to", target, () -> moveFile(source, target));
    if (!isMoved && getStatus(target).isEmpty()) {
      throw createMissingFileException(source);
    }
  }
}
