package org.lorvik.cli.cluster;

import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.ClusterFile.Coordinator;
import org.lorvik.client.Json;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.transport.ClusterSecret;
import org.lorvik.storage.DirectorySync;

/** Creates cluster files, and reads and writes the JSON files of a cluster's directory. */
public final class ClusterFiles {
  private ClusterFiles() {}

  /** Returns a cluster file with a new random secret. */
  public static ClusterFile createCluster(
      String storage, List<Coordinator> coordinators, boolean usesTls, boolean usesPlainFrames) {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    String secretText = HexFormat.of().formatHex(secret);
    return new ClusterFile(
        ClusterFile.FORMAT_VERSION,
        new ClusterSecret(secretText).deriveClusterId(),
        secretText,
        storage,
        coordinators,
        usesTls,
        usesPlainFrames);
  }

  /** Replaces {@code file} atomically and durably with {@code document} as JSON, in mode 600. */
  public static void writeDocument(Path file, Object document) throws IOException {
    replaceFile(file, document, StandardOpenOption.SYNC);
    DirectorySync.syncPath(getParent(file));
  }

  /** Replaces {@code file} atomically, but not durably. */
  static void replaceFile(Path file, Object document, OpenOption... options) throws IOException {
    // A temporary file has mode 600 from its creation.
    Path temporaryFile = Files.createTempFile(getParent(file), ".", ".tmp");
    String json = Json.GSON.newBuilder().setPrettyPrinting().create().toJson(document);
    Files.writeString(temporaryFile, json + "\n", options);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static <T> T readDocument(Path file, Class<T> type) throws IOException {
    try {
      T document = Json.GSON.fromJson(Files.readString(file), type);
      if (document == null) {
        throw new JsonParseException("the file is empty");
      }
      return document;
    } catch (JsonParseException exception) {
      throw new LorvikException("invalid file " + file + ": " + exception.getMessage(), exception);
    }
  }

  private static Path getParent(Path file) throws IOException {
    return Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
  }
}
