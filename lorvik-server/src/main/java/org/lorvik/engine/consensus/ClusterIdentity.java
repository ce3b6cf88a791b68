package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * Ties a member's directory and the storage to one cluster. The directory has a file with the
 * cluster's id, and storage a marker with that name, without which it counts as unavailable. The
 * marker is written first, so a member that has the id never creates it.
 *
 * <p>A directory of an earlier release has no id, but has the cluster's name in its replicated
 * state. The marker holds the name that such a directory must have, or "" if that is unknown.
 */
final class ClusterIdentity {
  /** The member's directory belongs to another cluster, so no retry can succeed. */
  static final class ForeignDirectoryException extends IOException {
    private static final long serialVersionUID = 1;

    ForeignDirectoryException(String message) {
      super(message);
    }
  }

  /** The marker's content for a cluster that no earlier release has run. */
  private static final String NO_EARLIER_RELEASE = "none";

  private final ConsensusOptions options;
  private final Storage storage;
  private final Path idFile;
  private final String markerLocation;
  private volatile boolean hasId;
  private volatile String clusterName = "";
  private volatile long lastBatchIndex;
  private volatile long lastIndex;

  ClusterIdentity(ConsensusOptions options, Storage storage) {
    this.options = options;
    this.storage = storage;
    idFile = options.directory().resolve("cluster-id");
    markerLocation = options.storageLocation() + "/identities/" + options.clusterId();
  }

  /** Throws if the directory has another cluster's id. Changes nothing. */
  void checkDirectory() throws IOException {
    hasId = Files.exists(idFile);
    String id = hasId ? new String(Files.readAllBytes(idFile), UTF_8).strip() : options.clusterId();
    if (!id.equals(options.clusterId())) {
      throw new ForeignDirectoryException(
          ("%s belongs to the cluster with the id %s, but the cluster file's id is %s; use this"
                  + " cluster's directory or an empty one. If only the secret has changed, set"
                  + " \"id\": \"%s\" in every copy of the cluster file")
              .formatted(options.directory(), id, options.clusterId(), id));
    }
  }

  void setContent(RaftDirectory.Content content) {
    clusterName = content.clusterName();
    lastBatchIndex = content.lastBatchIndex();
    lastIndex = content.lastIndex();
  }

  /** Returns whether the directory shows that the cluster has run before. */
  boolean hasJoined() {
    return hasId || !clusterName.isEmpty();
  }

  /**
   * Throws unless storage is this cluster's, and then writes the id to the directory.
   *
   * @param isFirstStart whether the other members agree that the cluster has never run
   */
  void joinStorage(BooleanSupplier isFirstStart) throws IOException {
    checkStorage();
    if (hasId) {
      return;
    }
    if (storage.getStatus(markerLocation).isEmpty()) {
      boolean hasRun = hasJoined() || !storage.listDirectory(options.getMarkLocation()).isEmpty();
      if (!hasRun && !isFirstStart.getAsBoolean()) {
        throw new IOException(
            markerLocation
                + " is missing: the storage is not mounted, or a new cluster waits for a majority"
                + " of its coordinators");
      }
      // A shorter log may be another cluster's, and cannot win an election. The only member exits.
      long markIndex = readMarkIndex(options.getMarkLocation());
      if (options.getMemberCount() > 1 && lastIndex < markIndex) {
        throw new IOException(
            "waiting for a coordinator whose log reaches entry %d to write %s"
                .formatted(markIndex, markerLocation));
      }
      storage.writeFile(
          markerLocation, (hasRun ? clusterName : NO_EARLIER_RELEASE).getBytes(UTF_8));
    }
    RaftDirectory.writeFile(idFile, options.clusterId().getBytes(UTF_8));
    hasId = true;
  }

  /** Throws if storage contradicts the directory. Changes nothing. */
  void checkStorage() throws IOException {
    if (hasId) {
      checkMarker();
    } else if (!clusterName.isEmpty()) {
      checkFile(getNonceLocation());
      String expectedName =
          storage.getStatus(markerLocation).isEmpty()
              ? ""
              : new String(storage.readFile(markerLocation), UTF_8);
      if (expectedName.isEmpty()) {
        checkOtherMarks();
      } else if (!expectedName.equals(clusterName)) {
        throw new ForeignDirectoryException(
            ("%s belongs to %s, which is not the cluster in %s; use this cluster's directory or an"
                    + " empty one")
                .formatted(options.directory(), clusterName, markerLocation));
      }
    }
  }

  /**
   * Throws if the log is closer to the high-water mark of another cluster in the storage. A mark
   * trails its own log by at most a second.
   */
  private void checkOtherMarks() throws IOException {
    long ownIndex = readMarkIndex(options.getMarkLocation());
    // The marks may have been deleted on purpose, or be under the id of a former secret.
    if (ownIndex == HighWaterMarks.NO_ENTRY.getIndex() || ownIndex >= lastBatchIndex) {
      return;
    }
    for (FileStatus other : storage.listDirectory(options.getMarkRoot())) {
      long index = readOtherMarkIndex(other);
      if (ownIndex < index && index <= lastBatchIndex) {
        throw new ForeignDirectoryException(
            ("%s probably belongs to the cluster with the id %s: its log ends at entry %d, that"
                    + " cluster has committed entry %d, and this one only entry %d. Use this"
                    + " cluster's directory. If it is this one, write %s to %s, without a newline")
                .formatted(
                    options.directory(),
                    other.getName(),
                    lastBatchIndex,
                    index,
                    ownIndex,
                    clusterName,
                    markerLocation));
      }
    }
  }

  private long readOtherMarkIndex(FileStatus directory) {
    try {
      return readMarkIndex(directory.location());
    } catch (IOException _) {
      // Another user's marks must not block this cluster.
      return HighWaterMarks.NO_ENTRY.getIndex();
    }
  }

  private long readMarkIndex(String directory) throws IOException {
    return HighWaterMarks.readHighestMark(
            storage, directory, options.addressesById().keySet(), _ -> {})
        .getIndex();
  }

  /** Throws if the storage was unmounted after {@link #checkStorage}. */
  void checkMounted() throws IOException {
    if (markerLocation.startsWith("file:")) {
      checkFile(hasId || clusterName.isEmpty() ? markerLocation : getNonceLocation());
    }
  }

  private String getNonceLocation() {
    return options.storageLocation() + "/" + clusterName + "/nonce";
  }

  private void checkMarker() throws IOException {
    checkFile(markerLocation);
  }

  private void checkFile(String location) throws IOException {
    if (storage.getStatus(location).isEmpty()) {
      throw new IOException(
          ("%s is missing: the storage is not mounted, or is not that of the cluster in %s; to move"
                  + " or replace it, see docs/storage.md")
              .formatted(location, options.directory()));
    }
  }
}
