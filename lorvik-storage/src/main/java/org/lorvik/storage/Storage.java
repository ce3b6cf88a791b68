package org.lorvik.storage;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Thread-safe access to files by location.
 *
 * <p>A location is a scheme followed by literal, unescaped text, such as {@code file:/data/a b},
 * {@code s3://bucket/key} or {@code hdfs://host:8020/path}, without a trailing slash. A child's
 * location is {@code parent + "/" + name}. A missing file throws {@link
 * java.nio.file.NoSuchFileException}, and a read past the end {@link java.io.EOFException}. Every
 * exception names the location.
 */
public interface Storage {
  /** The file with which an operator declares that its directory is not a bare mount point. */
  String LOCAL_MARKER_NAME = ".lorvik-local";

  Optional<FileStatus> getStatus(String location) throws IOException;

  /**
   * Returns the one spelling that all aliases of a location share: without symbolic links, mount
   * table entries or a default authority. Neither the location nor a link's target has to exist.
   */
  default String resolveLocation(String location) throws IOException {
    return location;
  }

  /**
   * Like {@link #resolveLocation}, but keeps the authority and the mount through which the files
   * are reached.
   */
  default String followLinks(String location) throws IOException {
    return Locations.canHaveLinks(location) ? resolveLocation(location) : location;
  }

  /**
   * Returns the direct children sorted by name, or an empty list if the directory is missing. A
   * dangling or inaccessible link is listed too, so a caller that needs a child's content calls
   * {@link FileStatus#requireTarget}.
   */
  List<FileStatus> listDirectory(String location) throws IOException;

  /**
   * Like {@link #listDirectory(String)}, but may list a child as an unresolved link, without a
   * request for it, unless {@code needsStatus} accepts its name. Such a child may lead into a hung
   * mount.
   */
  default List<FileStatus> listDirectory(String location, Predicate<String> needsStatus)
      throws IOException {
    return listDirectory(location);
  }

  /** Lists only the children whose name starts with {@code namePrefix}, which can cost less. */
  default List<FileStatus> listByPrefix(String location, String namePrefix) throws IOException {
    return listDirectory(location).stream()
        .filter(child -> child.getName().startsWith(namePrefix))
        .toList();
  }

  /**
   * Returns all files and directory markers below {@code location}, in any order, from an object
   * store's flat listing. Returns empty for other backends, and beyond {@code maxCount} entries.
   */
  default Optional<List<FileStatus>> listRecursively(String location, int maxCount)
      throws IOException {
    return Optional.empty();
  }

  /** Opens a file for sequential reading from {@code offset}. */
  InputStream openStream(String location, long offset) throws IOException;

  /** Fills {@code destination} with the file's bytes from {@code offset}. */
  void readFully(String location, long offset, MemorySegment destination) throws IOException;

  /**
   * Like {@link #readFully}, for a file that is never replaced. The backend may keep it open, and
   * so read it for a few seconds after its deletion.
   */
  default void readImmutableRange(String location, long offset, MemorySegment destination)
      throws IOException {
    readFully(location, offset, destination);
  }

  /** Returns a key that is equal for those files whose ranges one request can read. */
  default String getRequestKey(String location) {
    return location;
  }

  /** Like {@link #readImmutableRange}, for ranges of files with one {@link #getRequestKey}. */
  default void readImmutableRanges(List<FileRange> ranges) throws IOException {
    for (FileRange range : ranges) {
      readImmutableRange(range.location(), range.offset(), range.destination());
    }
  }

  /**
   * Starts a file, creating its parent directories except {@link FencedDirectories}. It appears or
   * is replaced on commit.
   */
  StorageOutput createFile(String location, Durability durability) throws IOException;

  /**
   * Moves the named files durably. Idempotent, also when run concurrently: a file that is already
   * in {@code targetDirectory} and no longer in {@code sourceDirectory} is skipped.
   */
  void moveFiles(String sourceDirectory, String targetDirectory, List<String> names)
      throws IOException;

  /**
   * Prepares moves without a visible change. Throws NoSuchFileException if a file is in neither
   * directory.
   */
  default List<PreparedMove> prepareMoves(
      String sourceDirectory, String targetDirectory, List<String> names) throws IOException {
    Set<String> sourceNames =
        listDirectory(sourceDirectory).stream()
            .filter(file -> !file.isUnresolvedLink())
            .map(FileStatus::getName)
            .collect(Collectors.toSet());
    for (String name : names) {
      if (!sourceNames.contains(name) && getStatus(targetDirectory + "/" + name).isEmpty()) {
        throw StorageExceptions.createMissingFileException(sourceDirectory + "/" + name);
      }
    }
    return names.stream().map(name -> new PreparedMove(name, "")).toList();
  }

  /**
   * Like {@link #moveFiles}, but the sources may remain. Once a call has succeeded and {@code
   * sourceDirectory} is deleted, no delayed request for the same moves has an effect.
   */
  default void completeMoves(
      String sourceDirectory, String targetDirectory, List<PreparedMove> moves) throws IOException {
    moveFiles(sourceDirectory, targetDirectory, moves.stream().map(PreparedMove::name).toList());
  }

  /**
   * Aborts the uploads of {@code moves}, and other uploads to their names that began while the
   * fenced directory {@code fence} existed. A rename holds no resource, so the default is empty.
   */
  default void abortMoves(String fence, String targetDirectory, List<PreparedMove> moves)
      throws IOException {}

  /**
   * Deletes {@code location} if it is an empty directory, which an object store never has. Earlier
   * deletions of its children are then durable.
   */
  default void deleteEmptyDirectory(String location) throws IOException {}

  /** Deletes a file or a directory tree. A missing location is not an error. */
  void deleteRecursively(String location) throws IOException;

  /**
   * Deletes the uncommitted files directly in {@code directory}, which a crash or an outage leaves,
   * as far as permissions allow. A writer that is still open there fails to commit, so {@code
   * directory} must belong to one cluster.
   */
  void deleteUncommittedFiles(String directory) throws IOException;

  /** Returns how many concurrent requests one client needs to hide the latency at a location. */
  default int getRequestConcurrency(String location) {
    return 1;
  }

  /**
   * Writes an empty file durably. {@link #readIdentity} returns {@code identity} for it if the file
   * system has extended attributes or user metadata.
   */
  default void writeMarker(String location, String identity) throws IOException {
    writeFile(location, new byte[0]);
  }

  /**
   * Returns text that a prepared move keeps and that differs between files with equal content, or
   * "" if the file is missing or the backend has none.
   */
  default String readIdentity(String location) throws IOException {
    return getStatus(location).map(FileStatus::getIdentity).orElse("");
  }

  /**
   * Like {@link #openStream}, with the status of the file that was opened. The default has that of
   * the location, which another file may have taken for the moment of the open.
   */
  default VersionedStream openVersionedStream(String location, long offset) throws IOException {
    InputStream input = openStream(location, offset);
    try {
      return new VersionedStream(input, getStatus(location));
    } catch (IOException | RuntimeException exception) {
      input.close();
      throw exception;
    }
  }

  /** Like {@link #readFully}, but returns a status as {@link #openVersionedStream} does. */
  default Optional<FileStatus> readVersionedRange(
      String location, long offset, MemorySegment destination) throws IOException {
    readFully(location, offset, destination);
    return getStatus(location);
  }

  /**
   * Returns the targets of the unfinished multipart uploads below {@code directory}, as far as
   * permissions allow. A status has the upload's start time, or 0 if the server reports none.
   */
  default List<FileStatus> listPendingUploads(String directory) throws IOException {
    return List.of();
  }

  /**
   * Returns false if a policy hides the uploads that a deletion of {@code directory} must abort.
   */
  default boolean canListUploads(String directory) throws IOException {
    return true;
  }

  /** Returns whether the backend knows that a writer has the file open. See docs/input-files.md. */
  default boolean isOpenForWriting(String location) throws IOException {
    return false;
  }

  /** Returns a checksum of a file's content, if the backend can supply one without a download. */
  default Optional<String> findChecksum(String location) throws IOException {
    return Optional.empty();
  }

  /**
   * Returns how many bytes of a file's range each host stores, under both its name and its address.
   * The map is empty unless the storage is on machines that may also run workers.
   */
  default Map<String, Long> countBytesByHost(String location, long offset, long length)
      throws IOException {
    return Map.of();
  }

  /**
   * Returns the text of each known {@link MountPoint} at or above {@code location}. Never blocks.
   */
  default List<String> listMountPoints(String location) {
    return List.of();
  }

  /**
   * Returns whether another mount may show files of the mount that {@code location} is known to be
   * on, even if that one is gone. Never blocks.
   */
  default boolean mayHaveOtherMount(String location) throws IOException {
    return false;
  }

  /**
   * Sets the results of {@link #listMountPoints} that other processes have recorded for unfinished
   * jobs. Those with a source remain known after the next call. Never blocks.
   */
  default void setJobMountPoints(List<String> mountPoints) {}

  /** Reads a small file. */
  default byte[] readFile(String location) throws IOException {
    try (InputStream input = openStream(location, 0)) {
      return input.readAllBytes();
    }
  }

  /** Writes a small file atomically and durably. */
  default void writeFile(String location, byte[] content) throws IOException {
    try (StorageOutput output = createFile(location, Durability.DURABLE)) {
      output.write(content);
      output.commit();
    }
  }

  /**
   * Like {@link #writeFile}, for a file with one writer that never returns to an earlier content. A
   * delayed request cannot undo a later call, provided that the writer calls {@link
   * #deleteUncommittedFiles} before its first call and after each failure.
   */
  default void replaceFile(String location, byte[] content) throws IOException {
    writeFile(location, content);
  }
}
