package org.lorvik.engine.http;

import java.io.IOException;
import org.lorvik.client.Sha256;
import org.lorvik.storage.Storage;

/** Stores uploaded jars by content hash, so that a repeated upload is idempotent. */
final class JarStore {
  private final Storage storage;
  private final String directory;

  JarStore(Storage storage, String storageLocation) {
    this.storage = storage;
    this.directory = storageLocation + "/jars";
  }

  /** Returns the jar's location. {@code expectedHash} is its SHA-256 in hexadecimal. */
  String storeJar(String expectedHash, byte[] content) throws IOException {
    String hash = Sha256.computeHex(content);
    if (!hash.equals(expectedHash)) {
      throw new IllegalArgumentException(
          "the body's SHA-256 is " + hash + ", but the path names " + expectedHash);
    }
    String location = directory + "/" + hash + ".jar";
    storage.writeFile(location, content);
    return location;
  }
}
