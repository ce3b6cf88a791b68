package org.lorvik.engine.coordinator;

import java.util.Locale;
import org.lorvik.engine.proto.CommitCheckpoint;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobDataOrBuilder;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * Keeps a job's last two checkpoints. The previous one has no logs, so it is read only if the last
 * one is damaged, and then by every partition. See journal/previous-checkpoint.md.
 */
final class CheckpointRetention {
  private static final String PREFIX = "/checkpoint-";

  private CheckpointRetention() {}

  /** Names sort in commit order, so a deposed leader cannot delete a newer checkpoint. */
  static String getDirectory(ActiveJob job, long epoch, int superstep) {
    return job.getLocations().jobDirectory()
        + PREFIX
        + String.format(Locale.ROOT, "%019d-%010d", epoch, superstep);
  }

  static void addCheckpoint(JobData.Builder data, CommitCheckpoint commit) {
    data.clearPreviousCheckpoint();
    if (commit.getKeepsPrevious() && data.hasCheckpoint()) {
      data.setPreviousCheckpoint(data.getCheckpoint());
    }
    data.setCheckpoint(commit.getManifest());
  }

  /** Replaces a damaged checkpoint by the previous one, or else by the input. */
  static void discardCheckpoint(JobData.Builder data) {
    if (data.hasPreviousCheckpoint()) {
      data.setCheckpoint(data.getPreviousCheckpoint()).clearPreviousCheckpoint();
    } else {
      data.clearCheckpoint();
    }
  }

  /** Names the state that {@link #discardCheckpoint} would return to. */
  static String describeFallback(JobDataOrBuilder data) {
    return data.hasPreviousCheckpoint()
        ? "the checkpoint of superstep " + data.getPreviousCheckpoint().getSuperstep()
        : "the input";
  }

  /** Deletes the older checkpoints, committed or not, except the previous one. */
  static void deleteObsoleteCheckpoints(ActiveJob job) {
    Storage storage = job.context.storage;
    String jobDirectory = job.getLocations().jobDirectory();
    String lastDirectory = job.data.getCheckpoint().getDirectory();
    String previousDirectory = job.data.getPreviousCheckpoint().getDirectory();
    job.context.runCleanup(
        () -> {
          for (FileStatus child : storage.listDirectory(jobDirectory)) {
            String location = child.location();
            if (location.startsWith(jobDirectory + PREFIX)
                && location.compareTo(lastDirectory) < 0
                && !location.equals(previousDirectory)) {
              storage.deleteRecursively(location);
            }
          }
          return true;
        });
  }
}
