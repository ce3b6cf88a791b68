package org.lorvik.benchmarks.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.lorvik.client.Sha256;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** A completed job's output on any storage backend. */
public record StoredOutput(Storage storage, String location) {
  /** Returns the SHA-256 of the part files' hashes in name order. */
  public String computeHash() throws IOException {
    return Sha256.computeHex(
        String.join("", mapPartFiles(Sha256::computeHex)).getBytes(StandardCharsets.UTF_8));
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
    return listPartFiles().parallelStream()
        .map(
            file -> {
              try {
                return function.apply(storage.readFile(file.location()));
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            })
        .toList();
  }
}
