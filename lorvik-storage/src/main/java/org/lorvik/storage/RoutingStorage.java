package org.lorvik.storage;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;

/** Selects the backend by the location's scheme. */
public final class RoutingStorage implements Storage, AutoCloseable {
  private final FileStorage fileStorage = new FileStorage();

  public RoutingStorage() {}

  @Override
  public Optional<FileStatus> getStatus(String location) throws IOException {
    return getBackend(location).getStatus(location);
  }

  @Override
  public List<FileStatus> listDirectory(String location) throws IOException {
    return getBackend(location).listDirectory(location);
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
  public StorageOutput createFile(String location, Durability durability) throws IOException {
    return getBackend(location).createFile(location, durability);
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
  public void deleteRecursively(String location) throws IOException {
    getBackend(location).deleteRecursively(location);
  }

  @Override
  public void close() {}

  private Storage getBackend(String location) throws IOException {
    if (location.startsWith("file:")) {
      return fileStorage;
    }
    throw new IOException(Locations.describeUnknownScheme(location));
  }
}
