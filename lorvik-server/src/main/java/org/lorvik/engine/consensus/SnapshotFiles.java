package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.apache.ratis.statemachine.impl.SimpleStateMachineStorage.SNAPSHOT_REGEX;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.lorvik.storage.CorruptFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes, reads and repairs the snapshots and the MD5 files that Ratis expects beside them. */
final class SnapshotFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiles.class);

  private SnapshotFiles() {}

  static MD5Hash writeSnapshot(Path path, ConsensusFile snapshot) throws IOException {
    byte[] content = snapshot.encodeFile(ConsensusFile.SNAPSHOT_MAGIC);
    RaftDirectory.writeFile(path, content);
    return updateDigestFile(path, content);
  }

  static ConsensusFile readSnapshot(Path path) throws IOException {
    ConsensusFile file =
        ConsensusFile.decodeFile(
            path.toString(), ConsensusFile.SNAPSHOT_MAGIC, Files.readAllBytes(path));
    if (!file.entry().equals(parseEntry(path))) {
      throw new CorruptFileException(path.toString(), "it is the snapshot at " + file.entry());
    }
    return file;
  }

  /**
   * Returns the latest intact snapshot, or an empty one. Deletes the damaged snapshots, unless
   * {@code log} lacks entries that they contain.
   */
  static ConsensusFile recoverSnapshots(Path directory, StoredLog log) throws IOException {
    undoInterruptedWrites(directory);
    List<Path> paths;
    try (Stream<Path> files = Files.list(directory)) {
      paths =
          files
              .filter(path -> SNAPSHOT_REGEX.matcher(path.getFileName().toString()).matches())
              .sorted(Comparator.comparing(SnapshotFiles::parseEntry))
              .toList();
    }
    ConsensusFile latest = new ConsensusFile(HighWaterMarks.NO_ENTRY, new byte[0]);
    List<Path> damagedPaths = new ArrayList<>();
    for (Path path : paths) {
      byte[] content = Files.readAllBytes(path);
      if (ConsensusFile.hasValidChecksum(content)) {
        latest = readSnapshot(path);
        // One invalid MD5 file makes Ratis ignore every snapshot.
        updateDigestFile(path, content);
      } else {
        damagedPaths.add(path);
      }
    }
    long snapshotIndex = latest.entry().getIndex();
    boolean hasGap = log.getFirstIndex() > snapshotIndex + 1;
    long lastIndex =
        hasGap ? snapshotIndex : Math.max(snapshotIndex, log.getLastEntry().getIndex());
    if (!damagedPaths.isEmpty() && parseEntry(damagedPaths.getLast()).getIndex() > lastIndex) {
      throw new CorruptFileException(
          damagedPaths.getLast().toString(), "the checksum does not match");
    }
    if (hasGap) {
      throw new IOException(
          "neither the Raft log nor a snapshot in %s has the entries %d to %d"
              .formatted(directory, snapshotIndex + 1, log.getFirstIndex() - 1));
    }
    for (Path path : damagedPaths) {
      LOGGER.warn("deleting the damaged snapshot {}, whose entries are in other files", path);
      Files.delete(path);
    }
    return latest;
  }

  private static MD5Hash updateDigestFile(Path snapshot, byte[] content) throws IOException {
    MD5Hash digest = MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
    byte[] line = (digest + " *" + snapshot.getFileName() + "\n").getBytes(UTF_8);
    Path path = MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath();
    if (Files.notExists(path) || !Arrays.equals(Files.readAllBytes(path), line)) {
      RaftDirectory.writeFile(path, line);
    }
    return digest;
  }

  /** Ratis never deletes the snapshots that it was replacing or receiving during a crash. */
  private static void undoInterruptedWrites(Path directory) throws IOException {
    Path parent = requireNonNull(directory.getParent());
    try (var paths = Files.newDirectoryStream(parent, directory.getFileName() + ".tmp*")) {
      for (Path path : paths) {
        if (Files.notExists(directory)) {
          // The crash was between the two renames that install a snapshot.
          Files.move(path, directory);
        } else {
          FileUtils.deleteFully(path);
        }
      }
    }
    FileUtils.deleteFully(parent.resolve("tmp"));
    RaftDirectory.prepareDirectory(directory);
  }

  private static TermIndex parseEntry(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }
}
