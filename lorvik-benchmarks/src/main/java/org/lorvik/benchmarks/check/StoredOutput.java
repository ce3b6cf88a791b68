package org.lorvik.benchmarks.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.lorvik.client.Sha256;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** A completed job's output on any storage backend. */
public record StoredOutput(Storage storage, String location) {
  // A benchmark's jobs repeat their output, whose download takes 30 s at 200 million vertices.
  private static final Map<String, String> HASHES_BY_CHECKSUM = new ConcurrentHashMap<>();

  private interface FileFunction<T> {
    T mapFile(FileStatus file) throws IOException;
  }

  /** Returns the SHA-256 of the part files' hashes in name order. */
  public String computeHash() throws IOException {
    return combineHashes(mapFiles(this::hashFile));
  }

  static String combineHashes(Collection<String> fileHashes) {
    return Sha256.computeHex(String.join("", fileHashes).getBytes(StandardCharsets.UTF_8));
  }

  /** Reads {@code file}, unless an earlier one had the same size and the same storage checksum. */
  String hashFile(FileStatus file) throws IOException {
    Optional<String> key =
        storage.findChecksum(file.location()).map(sum -> file.size() + " " + sum);
    Optional<String> knownHash = key.map(HASHES_BY_CHECKSUM::get);
    if (knownHash.isPresent()) {
      return knownHash.get();
    }
    String hash = Sha256.computeHex(readFile(file));
    key.ifPresent(checksum -> HASHES_BY_CHECKSUM.put(checksum, hash));
    return hash;
  }

  byte[] readFile(FileStatus file) throws IOException {
    byte[] content = new byte[Math.toIntExact(file.size())];
    storage.readFully(file.location(), 0, MemorySegment.ofArray(content));
    return content;
  }

  List<FileStatus> listPartFiles() throws IOException {
    if (storage.getStatus(location + "/_SUCCESS").isEmpty()) {
      throw new WrongAnswerException(location + " has no _SUCCESS");
    }
    return storage.listDirectory(location).stream()
        .filter(file -> file.getName().startsWith("part-"))
        .toList();
  }

  /** Applies {@code function} to the files' contents in parallel. Results are in name order. */
  <T> List<T> mapPartFiles(Function<byte[], T> function) throws IOException {
    return mapFiles(file -> function.apply(readFile(file)));
  }

  private <T> List<T> mapFiles(FileFunction<T> function) throws IOException {
    return listPartFiles().parallelStream()
        .map(
            file -> {
              try {
                return function.mapFile(file);
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            })
        .toList();
  }
}
