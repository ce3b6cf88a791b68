package org.lorvik.engine.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.Sha256;
import org.lorvik.storage.Durability;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Locations;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/**
 * Stores uploaded jars, and deletes those that no retained job names. A deposed leader's deletion
 * may arrive at any time, so a later term never reuses the name of an unused jar.
 */
final class JarStore {
  static final Duration SWEEP_INTERVAL = Duration.ofMinutes(10);

  /** A jar is unused between its upload and its job's submission, so it survives these sweeps. */
  static final int GRACE_SWEEP_COUNT = 6;

  private static final String HASH_PATTERN = "[0-9a-f]{64}";

  private final Storage storage;
  private final String directory;
  // Matches an upload also in an earlier storage location of this cluster.
  private final Pattern locationPattern;
  private final Map<String, Integer> unusedSweepCounts = new HashMap<>();
  private int activeUploadCount;

  JarStore(Storage storage, ClusterFile cluster) {
    this.storage = storage;
    // Clusters may share a storage location, and each knows only its own jobs.
    String clusterId =
        Objects.requireNonNullElse(
            cluster.id(),
            Sha256.computeHex(("lorvik-jars:" + cluster.secret()).getBytes(UTF_8))
                .substring(0, 16));
    this.directory = Locations.normalizeLocation(cluster.storage()) + "/jars/" + clusterId;
    locationPattern =
        Pattern.compile(".*/jars/" + clusterId + "/(?:\\d+-)?(" + HASH_PATTERN + ")\\.jar");
  }

  /** Returns the jar's location. {@code expectedHash} is its SHA-256 in hexadecimal. */
  String storeJar(String expectedHash, InputStream content, long term, List<String> usedLocations)
      throws IOException {
    if (!expectedHash.matches(HASH_PATTERN)) {
      throw new IllegalArgumentException(
          "the path must name the body's SHA-256 in lower-case hexadecimal, but names "
              + expectedHash);
    }
    // A repeated submission must name the same location as its job.
    String location =
        usedLocations.stream()
            .filter(used -> Locations.isWithin(used, directory))
            .filter(used -> findHash(used).equals(Optional.of(expectedHash)))
            .findFirst()
            .orElse(directory + "/" + term + "-" + expectedHash + ".jar");
    startUpload(location);
    try (StorageOutput output = storage.createFile(location, Durability.DURABLE)) {
      MessageDigest digest = Sha256.createDigest();
      new DigestInputStream(content, digest).transferTo(output);
      String hash = HexFormat.of().formatHex(digest.digest());
      if (!hash.equals(expectedHash)) {
        throw new IllegalArgumentException(
            "the body's SHA-256 is " + hash + ", but the path names " + expectedHash);
      }
      output.commit();
    } finally {
      finishUpload();
    }
    return location;
  }

  /** Returns whether both locations are uploads of one jar, which has a location per term. */
  boolean isSameJar(String location, String otherLocation) {
    Optional<String> hash = findHash(location);
    return hash.isPresent() && hash.equals(findHash(otherLocation));
  }

  private Optional<String> findHash(String location) {
    Matcher matcher = locationPattern.matcher(location);
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  private synchronized void startUpload(String location) {
    activeUploadCount++;
    unusedSweepCounts.remove(location);
  }

  private synchronized void finishUpload() {
    activeUploadCount--;
  }

  /** Deletes the jars that were absent from {@code usedLocations} throughout the grace period. */
  synchronized void deleteUnusedJars(Collection<String> usedLocations) throws IOException {
    if (activeUploadCount > 0) {
      return;
    }
    storage.deleteUncommittedFiles(directory);
    List<String> unusedLocations =
        storage.listDirectory(directory).stream()
            .map(FileStatus::location)
            .filter(location -> !usedLocations.contains(location))
            .toList();
    unusedSweepCounts.keySet().retainAll(unusedLocations);
    for (String location : unusedLocations) {
      if (unusedSweepCounts.merge(location, 1, Integer::sum) > GRACE_SWEEP_COUNT) {
        storage.deleteRecursively(location);
      }
    }
  }

  /** Restarts every grace period, because another leader may be accepting uploads. */
  synchronized void restartGracePeriods() {
    unusedSweepCounts.clear();
  }
}
