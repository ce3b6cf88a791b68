package org.lorvik.testing.history;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.TreeMap;
import org.lorvik.client.Sha256;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * The content of an output directory at one moment.
 *
 * @param fileHashes the SHA-256 of each file that readers see, by name, or why it is unreadable
 */
public record OutputSnapshot(boolean hasSuccessMarker, Map<String, String> fileHashes) {
  public static OutputSnapshot readDirectory(Storage storage, String location) throws IOException {
    boolean hasSuccessMarker = false;
    Map<String, String> fileHashes = new TreeMap<>();
    for (FileStatus file : storage.listDirectory(location)) {
      String name = file.getName();
      hasSuccessMarker |= name.equals("_SUCCESS");
      if (!name.startsWith("_") && !name.startsWith(".")) {
        fileHashes.put(name, computeHash(storage, file.location()));
      }
    }
    return new OutputSnapshot(hasSuccessMarker, fileHashes);
  }

  private static String computeHash(Storage storage, String location) throws IOException {
    try {
      return Sha256.computeHex(storage.readFile(location));
    } catch (NoSuchFileException exception) {
      return "listed, but missing";
    }
  }
}
