package org.lorvik.testing.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lorvik.client.Sha256;

/** Reads the output of a completed job from a local directory. */
public record JobOutput(Path directory) {
  /** Returns the part files in name order. Throws an AssertionError without {@code _SUCCESS}. */
  public List<Path> listPartFiles() throws IOException {
    if (!Files.exists(directory.resolve("_SUCCESS"))) {
      throw new AssertionError(directory + " has no _SUCCESS");
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).startsWith("part-"))
          .sorted()
          .toList();
    }
  }

  /** Returns the SHA-256 of the concatenated part files. */
  public String computeHash() throws IOException {
    MessageDigest digest = Sha256.createDigest();
    try (OutputStream output = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      for (Path file : listPartFiles()) {
        Files.copy(file, output);
      }
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Returns the values by id. Throws an AssertionError unless the ids are strictly ascending. */
  public Map<Long, String> readValues() throws IOException {
    TreeMap<Long, String> values = new TreeMap<>();
    for (Path file : listPartFiles()) {
      for (String line : Files.readAllLines(file)) {
        String[] fields = line.split("\t", 2);
        long id = Long.parseLong(fields[0]);
        if (!values.isEmpty() && id <= values.lastKey()) {
          throw new AssertionError(file + " has id " + id + " after " + values.lastKey());
        }
        values.put(id, fields[1]);
      }
    }
    return values;
  }
}
