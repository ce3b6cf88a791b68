package org.lorvik.engine.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.StagedDirectory;
import org.lorvik.engine.proto.StateChanged;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.storage.Storage;

/** Stops a job's workers, publishes or discards its output, and only then reports its end. */
final class JobFinisher {
  private static final long STOP_TIMEOUT_MILLIS = 5000;
  private static final int MAX_CLEANUP_ATTEMPT_COUNT = 3;

  private final ActiveJob job;
  // The connection on which each worker was told to stop, until it confirms.
  private final Map<Long, Long> stoppingWorkers = new HashMap<>();
  private boolean isStopRequested;
  private boolean isStopped;
  private int cleanupAttemptCount;

  JobFinisher(ActiveJob job) {
    this.job = job;
  }

  void confirmStopped(long incarnation) {
    stoppingWorkers.remove(incarnation);
  }

  void advanceCleanup() {
    if (!isStopRequested) {
      isStopRequested = true;
      stopWorkers();
    }
    if (!isStopped
        && stoppingWorkers.entrySet().stream()
            .noneMatch(
                entry -> job.membership.getConnectionId(entry.getKey()) == entry.getValue())) {
      isStopped = true;
      StateChanged finalState = job.data.getOutcome().getFinalState();
      if (finalState.getState() == JobState.COMPLETED) {
        publishOutput(finalState);
      } else {
        deleteFiles(finalState);
      }
    }
  }

  /** Waits for the workers, so that none recreates a directory after it was deleted. */
  private void stopWorkers() {
    CoordinatorMessage message = job.createEndMessage();
    for (WorkerInfo worker : job.membership.getLiveWorkers()) {
      long connectionId = job.membership.getConnectionId(worker.getIncarnation());
      if (connectionId != Membership.NO_CONNECTION) {
        stoppingWorkers.put(worker.getIncarnation(), connectionId);
        job.membership.sendMessage(worker.getIncarnation(), message);
      }
    }
    job.context.scheduleCallback(STOP_TIMEOUT_MILLIS, stoppingWorkers::clear);
  }

  /** Idempotent, because a new leader repeats it. */
  private void publishOutput(StateChanged finalState) {
    Storage storage = job.context.storage;
    String output = job.data.getSpec().getOutputLocation();
    String stagingDirectory = job.getLocations().stagingDirectory();
    OutputManifest manifest = job.data.getOutcome().getOutput();
    job.context.runWithRetries(
        () -> {
          moveDirectories(storage, manifest.getDirectoriesList(), output);
          storage.deleteRecursively(stagingDirectory);
          storage.deleteUncommittedFiles(output);
          storage.writeFile(output + "/_SUCCESS", new byte[0]);
          return true;
        },
        _ -> deleteFiles(finalState),
        (failure, isRetried) -> {
          String reason = "cannot publish the output: " + failure.getMessage();
          if (!isRetried) {
            deleteFiles(
                StateChanged.newBuilder().setState(JobState.FAILED).setReason(reason).build());
          } else if (failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
            job.proposeState(JobState.PAUSED, reason);
          }
          return true;
        });
  }

  /** Moves the last directory after the others, because it may hold a graph's manifest. */
  private static void moveDirectories(
      Storage storage, List<StagedDirectory> directories, String output) {
    try (ParallelExecutor executor =
        ParallelExecutor.create(storage.getRequestConcurrency(output))) {
      int lastIndex = Math.max(0, directories.size() - 1);
      for (List<StagedDirectory> batch :
          List.of(
              directories.subList(0, lastIndex),
              directories.subList(lastIndex, directories.size()))) {
        // One call per location, since each call syncs directories.
        Map<String, List<String>> namesByLocation = new LinkedHashMap<>();
        for (StagedDirectory directory : batch) {
          namesByLocation
              .computeIfAbsent(directory.getLocation(), _ -> new ArrayList<>())
              .addAll(directory.getFileNamesList());
        }
        var moves = List.copyOf(namesByLocation.entrySet());
        executor.runLoop(
            moves.size(),
            (_, index) ->
                storage.moveFiles(moves.get(index).getKey(), output, moves.get(index).getValue()));
      }
    }
  }

  private void deleteFiles(StateChanged finalState) {
    Runnable finish =
        () -> job.proposeCommand(Command.newBuilder().setFinishJob(finalState), () -> {});
    job.context.runWithRetries(
        StorageSweeper.prepareDeletion(job.context, job.data),
        _ -> finish.run(),
        (_, isRetried) -> {
          boolean continues = isRetried && ++cleanupAttemptCount < MAX_CLEANUP_ATTEMPT_COUNT;
          if (!continues) {
            finish.run();
          }
          return continues;
        });
  }
}
