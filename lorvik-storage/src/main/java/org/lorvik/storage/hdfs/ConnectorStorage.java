package org.lorvik.storage.hdfs;

import static org.lorvik.storage.StorageExceptions.createEndOfFileException;
import static org.lorvik.storage.StorageExceptions.createMissingFileException;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.URI;
import java.nio.file.NotDirectoryException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.EtagSource;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.HarFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.UnsupportedFileSystemException;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.Durability;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Locations;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.RemoteStorage;
import org.lorvik.storage.StorageExceptions;
import org.lorvik.storage.StorageOutput;

/**
 * Reads any Hadoop {@link FileSystem} whose connector is in the plugin directory. It refuses
 * writes, because that interface cannot fence a deposed writer (journal/hadoop-connectors.md).
 */
public final class ConnectorStorage extends RemoteStorage {
  private static final int MAX_READ_BYTES = 1 << 20;

  private final Configuration configuration;
  private final Map<FileSystemKey, FileSystem> fileSystemsByRoot = new HashMap<>();

  public ConnectorStorage() throws IOException {
    configuration = HadoopConfiguration.loadConfiguration();
  }

  @Override
  protected Optional<FileStatus> fetchStatus(String location) throws IOException {
    try {
      var status = getFileSystem(location).getFileStatus(HdfsStorage.toPath(location));
      return Optional.of(convertStatus(location, status));
    } catch (FileNotFoundException _) {
      return Optional.empty();
    } catch (IOException exception) {
      throw HdfsStorage.translateFailure(location, exception);
    }
  }

  @Override
  public String resolveLocation(String location) throws IOException {
    if (!Locations.canHaveLinks(location)) {
      return location;
    }
    try (var _ = BlockingCall.startRead(location, 0, 0)) {
      return StorageExceptions.callBackend("resolve", location, () -> resolveMountPoint(location));
    }
  }

  private String resolveMountPoint(String location) throws IOException {
    try {
      Path target = getFileSystem(location).resolvePath(HdfsStorage.toPath(location));
      // A directory of the mount table itself resolves to its unqualified path.
      return target.toUri().getScheme() == null
          ? location
          : Locations.normalizeLocation(target.toString());
    } catch (FileNotFoundException _) {
      int parentEnd = location.lastIndexOf('/');
      return resolveMountPoint(location.substring(0, parentEnd)) + location.substring(parentEnd);
    }
  }

  @Override
  protected List<FileStatus> fetchChildren(String location, String namePrefix) throws IOException {
    Optional<FileStatus> directory = fetchStatus(location);
    if (directory.isEmpty()) {
      return List.of();
    }
    if (!directory.get().isDirectory()) {
      throw new NotDirectoryException(location);
    }
    List<FileStatus> children = new ArrayList<>();
    for (var child :
        getFileSystem(location)
            .listStatus(
                HdfsStorage.toPath(location), path -> path.getName().startsWith(namePrefix))) {
      String childLocation = location + "/" + child.getPath().getName();
      // viewfs: lists a mount point as a symbolic link.
      children.add(
          child.isSymlink() ? fetchLinkStatus(childLocation) : convertStatus(childLocation, child));
    }
    return children;
  }

  @Override
  protected InputStream openInput(String location, long offset) throws IOException {
    // Connectors may open a file lazily, and differ in whether they can seek to or past its end.
    long size =
        fetchStatus(location).orElseThrow(() -> createMissingFileException(location)).size();
    if (offset > size) {
      throw createEndOfFileException(location, offset);
    }
    if (offset == size) {
      return InputStream.nullInputStream();
    }
    FSDataInputStream input = getFileSystem(location).open(HdfsStorage.toPath(location));
    try {
      if (offset > 0) {
        input.seek(offset);
      }
      return input;
    } catch (IOException | RuntimeException exception) {
      input.close();
      throw exception;
    }
  }

  @Override
  protected boolean readRange(String location, long offset, MemorySegment destination)
      throws IOException {
    long size = destination.byteSize();
    byte[] buffer = new byte[(int) Math.min(size, MAX_READ_BYTES)];
    try (InputStream input = openInput(location, offset)) {
      for (long position = 0; position < size; position += buffer.length) {
        int length = (int) Math.min(buffer.length, size - position);
        if (input.readNBytes(buffer, 0, length) < length) {
          return false;
        }
        MemorySegment.copy(buffer, 0, destination, ValueLayout.JAVA_BYTE, position, length);
      }
    }
    return true;
  }

  @Override
  protected StorageOutput openOutput(String location, Durability durability) throws IOException {
    throw new PermanentStorageException(Locations.describeReadOnlyScheme(location));
  }

  @Override
  protected void prepareMove(String sourceDirectory, String targetDirectory) throws IOException {
    throw new PermanentStorageException(Locations.describeReadOnlyScheme(targetDirectory));
  }

  @Override
  protected boolean moveFile(String source, String target) throws IOException {
    throw new PermanentStorageException(Locations.describeReadOnlyScheme(target));
  }

  @Override
  protected void deleteTree(String location) throws IOException {
    if (fetchStatus(location).isEmpty()) {
      return;
    }
    throw new PermanentStorageException(Locations.describeReadOnlyScheme(location));
  }

  @Override
  protected void discardOutputs(String directory) {
    // No output can have been opened.
  }

  @Override
  public synchronized void close() throws IOException {
    for (FileSystem fileSystem : fileSystemsByRoot.values()) {
      fileSystem.close();
    }
  }

  private synchronized FileSystem getFileSystem(String location) throws IOException {
    String scheme = Locations.getScheme(location);
    URI root = new Path(scheme, Locations.getAuthority(location), "/").toUri();
    FileSystemKey key = FileSystemKey.createKey(location);
    FileSystem fileSystem = fileSystemsByRoot.get(key);
    if (fileSystem == null) {
      try {
        if (scheme.equals("har")) {
          return openArchive(new Path(new Path(root), HdfsStorage.toPath(location)));
        }
        // viewfs: may lead to WebHDFS too.
        if (scheme.matches("s?webhdfs|viewfs")) {
          MediaTypeRuntime.installIfAbsent();
        }
        fileSystem = FileSystem.newInstance(root, configuration);
      } catch (UnsupportedFileSystemException | LinkageError failure) {
        throw createConnectorException(scheme, failure);
      } catch (IOException exception) {
        throw HdfsStorage.translateInitializationFailure(exception);
      } catch (RuntimeException exception) {
        // Hadoop's defaults name the classes of connectors that it does not include.
        if (exception.getCause() instanceof ClassNotFoundException cause) {
          throw createConnectorException(scheme, cause);
        }
        throw exception;
      }
      fileSystemsByRoot.put(key, fileSystem);
    }
    return fileSystem;
  }

  /**
   * An instance serves one version of one archive, so it is not cached. Hadoop caches its index and
   * its underlying file system.
   */
  private FileSystem openArchive(Path path) throws IOException {
    FileSystem archive = new HarFileSystem();
    archive.initialize(path.toUri(), configuration);
    archive.setConf(configuration);
    return archive;
  }

  private static IOException createConnectorException(String scheme, Throwable cause) {
    return new PermanentStorageException(
        "scheme %s: needs a Hadoop connector and its dependencies in the plugins directory (%s)"
            .formatted(scheme, cause.getMessage()),
        cause);
  }

  private static FileStatus convertStatus(String location, org.apache.hadoop.fs.FileStatus status)
      throws IOException {
    if (status.isDirectory()) {
      return FileStatus.createDirectory(location, status.getModificationTime());
    }
    if (status.getLen() < 0) {
      throw new PermanentStorageException("the scheme's connector does not report file sizes");
    }
    String version =
        status instanceof EtagSource source
                && source.getEtag() != null
                && !source.getEtag().isEmpty()
            ? "ETag " + source.getEtag()
            : "mtime " + Instant.ofEpochMilli(status.getModificationTime());
    return new FileStatus(
        location, status.getLen(), false, version, "", status.getModificationTime());
  }
}
