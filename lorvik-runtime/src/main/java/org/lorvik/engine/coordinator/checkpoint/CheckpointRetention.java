package org.lorvik.engine.coordinator.checkpoint;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.CheckpointFormat;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.proto.CheckpointBlock;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * Keeps a job's last two checkpoints. The previous one has no logs, so it is read only if a file of
 * the last one and its replica are damaged, and then by every partition. See
 * journal/previous-checkpoint.md.
 *
 * <p>A differential checkpoint also needs its <i>base</i>, which is a full one. Consecutive
 * checkpoints have different bases, so no damaged file affects both.
 */
public final class CheckpointRetention {
  private static final String PREFIX = "/checkpoint-";
  // A differential checkpoint repeats the changes of the earlier ones with its base. Beyond this
  // fraction of the base's size, a new base is cheaper.
  private static final double MAX_DIFFERENTIAL_FRACTION = 0.5;

  private CheckpointRetention() {}

  /** Names sort in commit order, so a deposed leader cannot delete a newer checkpoint. */
  static String getDirectory(ActiveJob job, long epoch, int superstep) {
    return job.getLocations().jobDirectory()
        + PREFIX
        + String.format(Locale.ROOT, "%019d-%010d", epoch, superstep);
  }

  /** Returns the directory of a save, which the next epoch's checkpoint makes obsolete. */
  public static String getSaveDirectory(ActiveJob job, String attemptName) {
    return job.getLocations().jobDirectory()
        + PREFIX
        + String.format(Locale.ROOT, "%019d-saved-%s", job.getEpoch(), attemptName);
  }

  /** Returns the base of the next checkpoint, or null if that must be a full one. */
  static @Nullable CheckpointManifest selectBase(ReplicatedJob data) {
    if (!data.hasPreviousCheckpoint()) {
      return null;
    }
    CheckpointManifest previous = data.getPreviousCheckpoint();
    CheckpointManifest base = previous.hasBase() ? previous.getBase() : previous;
    boolean isOutdated =
        previous.hasBase() && getSize(previous) > MAX_DIFFERENTIAL_FRACTION * getSize(base);
    // The checkpoints of earlier releases have no replicas.
    boolean hasReplicas = base.getBlocksList().stream().allMatch(CheckpointBlock::getHasReplica);
    return hasReplicas && !isOutdated ? base : null;
  }

  /** Returns the bytes of a checkpoint without those of its base. */
  static long getSize(CheckpointManifest manifest) {
    return manifest.getBlocksList().stream().mapToLong(CheckpointBlock::getSize).sum();
  }

  /** Names the state that replaces a damaged checkpoint. */
  public static String describeFallback(ReplicatedJob data) {
    return data.hasPreviousCheckpoint()
        ? "the checkpoint of superstep " + data.getPreviousCheckpoint().getSuperstep()
        : "the input";
  }

  /** Deletes the older checkpoints, committed or not, except the previous one and the bases. */
  static void deleteObsoleteCheckpoints(ActiveJob job, LeaderContext context) {
    Storage storage = context.getStorage();
    String jobDirectory = job.getLocations().jobDirectory();
    String lastDirectory = job.getReplicated().getCheckpoint().getDirectory();
    List<String> keptDirectories =
        Stream.of(
                job.getReplicated().getCheckpoint().getBase().getDirectory(),
                job.getReplicated().getPreviousCheckpoint().getDirectory(),
                job.getReplicated().getPreviousCheckpoint().getBase().getDirectory())
            .flatMap(
                directory -> Stream.of(directory, CheckpointFormat.getReplicaDirectory(directory)))
            .toList();
    context.runCleanup(
        () -> {
          for (FileStatus child : storage.listDirectory(jobDirectory)) {
            String location = child.location();
            if (location.startsWith(jobDirectory + PREFIX)
                && location.compareTo(lastDirectory) < 0
                && !keptDirectories.contains(location)) {
              storage.deleteRecursively(location);
            }
          }
          return true;
        });
  }
}
