package org.lorvik.storage;

import static org.lorvik.storage.StorageExceptions.createEndOfFileException;
import static org.lorvik.storage.StorageExceptions.createMissingFileException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Deterministic storage on the heap, for simulation. It accepts any scheme. As in an object store,
 * a directory exists while it has files.
 */
public final class InMemoryStorage implements Storage {
  private final TreeMap<String, byte[]> files = new TreeMap<>();
  private final IdentityHashMap<StorageOutput, String> locationsByOpenOutput =
      new IdentityHashMap<>();

  /** Returns the sorted locations of all committed files. */
  public synchronized List<String> listAllFiles() {
    return List.copyOf(files.keySet());
  }

  /** Replaces the content of an existing file, to inject corruption. */
  public synchronized void replaceContent(String location, byte[] content) throws IOException {
    if (files.replace(location, content.clone()) == null) {
      throw createMissingFileException(location);
    }
  }

  @Override
  public synchronized Optional<FileStatus> getStatus(String location) {
    byte[] content = files.get(location);
    if (content != null) {
      CRC32C checksum = new CRC32C();
      checksum.update(content);
      return Optional.of(
          new FileStatus(location, content.length, false, "CRC32C " + checksum.getValue()));
    }
    return getDescendants(location).isEmpty()
        ? Optional.empty()
        : Optional.of(new FileStatus(location, 0, true));
  }

  @Override
  public synchronized List<FileStatus> listDirectory(String location) {
    return getDescendants(location).keySet().stream()
        .map(descendant -> descendant.substring(location.length() + 1).split("/", 2)[0])
        .distinct()
        .sorted()
        .map(name -> getStatus(location + "/" + name).orElseThrow())
        .toList();
  }

  @Override
  public InputStream openStream(String location, long offset) throws IOException {
    byte[] content = getContent(location, offset);
    return new ByteArrayInputStream(content, (int) offset, content.length - (int) offset);
  }

  @Override
  public void readFully(String location, long offset, MemorySegment destination)
      throws IOException {
    byte[] content = getContent(location, offset + destination.byteSize());
    destination.copyFrom(MemorySegment.ofArray(content).asSlice(offset, destination.byteSize()));
  }

  @Override
  public synchronized StorageOutput createFile(String location, Durability durability) {
    StorageOutput output =
        new AtomicOutput(location) {
          private final ByteArrayOutputStream content = new ByteArrayOutputStream();

          @Override
          protected void appendContent(MemorySegment source) {
            content.writeBytes(source.toArray(ValueLayout.JAVA_BYTE));
          }

          @Override
          protected void publishContent() throws IOException {
            synchronized (InMemoryStorage.this) {
              FencedDirectories.checkFence(InMemoryStorage.this, location);
              if (locationsByOpenOutput.remove(this) == null) {
                throw new IOException("the uncommitted file of " + location + " was deleted");
              }
              files.put(location, content.toByteArray());
            }
          }

          @Override
          protected void discardContent() {
            synchronized (InMemoryStorage.this) {
              locationsByOpenOutput.remove(this);
            }
          }
        };
    locationsByOpenOutput.put(output, location);
    return output;
  }

  @Override
  public synchronized void deleteUncommittedFiles(String directory) {
    locationsByOpenOutput
        .values()
        .removeIf(location -> location.substring(0, location.lastIndexOf('/')).equals(directory));
  }

  @Override
  public synchronized void moveFiles(
      String sourceDirectory, String targetDirectory, List<String> names) throws IOException {
    for (String name : names) {
      byte[] content = files.remove(sourceDirectory + "/" + name);
      if (content != null) {
        files.put(targetDirectory + "/" + name, content);
      } else if (!files.containsKey(targetDirectory + "/" + name)) {
        throw createMissingFileException(sourceDirectory + "/" + name);
      }
    }
  }

  @Override
  public synchronized void deleteRecursively(String location) {
    files.remove(location);
    getDescendants(location).clear();
  }

  private SortedMap<String, byte[]> getDescendants(String location) {
    return files.subMap(location + '/', location + (char) ('/' + 1));
  }

  private synchronized byte[] getContent(String location, long minSize) throws IOException {
    byte[] content = files.get(location);
    if (content == null) {
      throw createMissingFileException(location);
    }
    if (content.length < minSize) {
      throw createEndOfFileException(location, minSize);
    }
    return content;
  }
}
