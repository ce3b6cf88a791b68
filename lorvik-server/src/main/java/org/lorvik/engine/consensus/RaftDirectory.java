package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.storage.DirectorySync;
import org.lorvik.storage.FileStorage;

/** A member's local directory, with the repairs and checks that Ratis lacks. */
final class RaftDirectory {
  /**
   * What the directory holds at the start.
   *
   * @param lastBatchIndex the last entry that may have commands
   * @param lastIndex the last entry of any kind
   * @param clusterName the name in the replicated state, or "" before there is one
   */
  record Content(long lastBatchIndex, long lastIndex, String clusterName) {}

  private final ConsensusOptions options;
  private final Path logDirectory;

  RaftDirectory(ConsensusOptions options) {
    this.options = options;
    logDirectory = options.directory().resolve(LocalServer.GROUP_ID.getUuid() + "/current");
  }

  /** Repairs what a crash or a full disk has left. Called before Ratis starts. */
  Content recoverFiles() throws IOException {
    prepareDirectory(options.directory());
    prepareDirectory(logDirectory);
    StoredLog log = new StoredLog(logDirectory);
    ConsensusFile snapshot = SnapshotFiles.recoverSnapshots(logDirectory.resolveSibling("sm"), log);
    restoreMetadata(Math.max(log.getLastEntry().getTerm(), snapshot.entry().getTerm()));
    checkWritable();
    log.repairSegments(snapshot.entry());
    String name = ClusterSnapshot.parseFrom(snapshot.payload()).getClusterName();
    return new Content(
        Math.max(log.getLastBatchIndex(), snapshot.entry().getIndex()),
        Math.max(log.getLastEntry().getIndex(), snapshot.entry().getIndex()),
        name.isEmpty() ? log.getClusterName() : name);
  }

  /** Precedes each change of the term, because on a full disk Ratis empties the term's file. */
  void checkWritable() throws IOException {
    Path probe = options.directory().resolve("write-probe.tmp");
    // Unlike a channel, this stream does not fail when Ratis interrupts the thread.
    try (var output = new FileOutputStream(probe.toFile())) {
      output.write(1);
    } catch (IOException exception) {
      throw new IOException(
          "cannot write to " + options.directory() + ": " + exception.getMessage(), exception);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Makes the last vote durable. Ratis syncs the file that holds it, but not its rename. */
  void syncVote() throws IOException {
    DirectorySync.syncPath(logDirectory);
  }

  /** Writes atomically and durably. Ratis's own stream renames its file after a failed write. */
  static void writeFile(Path path, byte[] content) throws IOException {
    new FileStorage().writeFile("file:" + path.toAbsolutePath(), content);
  }

  /** Creates {@code directory}, or deletes the files of interrupted writes in it. */
  static void prepareDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    new FileStorage().deleteUncommittedFiles("file:" + directory.toAbsolutePath());
    try (var paths = Files.newDirectoryStream(directory, "*.tmp")) {
      for (Path path : paths) {
        Files.delete(path);
      }
    }
  }

  /**
   * Replaces a term that is missing or precedes the log's. The result equals an old copy of the
   * file, for whose later terms and votes {@link VoteGuard} substitutes.
   */
  private void restoreMetadata(long logTerm) throws IOException {
    Path path = logDirectory.resolve("raft-meta");
    Properties metadata = new Properties();
    if (Files.exists(path)) {
      try (InputStream input = Files.newInputStream(path)) {
        metadata.load(input);
      }
    }
    String term = metadata.getProperty("term", "");
    if (term.matches("\\d{1,18}")
        && Long.parseLong(term) >= logTerm
        && metadata.containsKey("votedFor")) {
      return;
    }
    metadata.clear();
    metadata.setProperty("term", Long.toString(logTerm));
    metadata.setProperty("votedFor", options.memberId());
    StringWriter text = new StringWriter();
    metadata.store(text, null);
    writeFile(path, text.toString().getBytes(UTF_8));
  }
}
