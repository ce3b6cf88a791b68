package org.lorvik.engine.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.StateChanged;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.storage.PreparedMove;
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
  private boolean isDeleting;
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
      if (finalState.getState() != JobState.COMPLETED) {
        deleteFiles(finalState);
      } else if (!job.data.hasPublicationResult()) {
        new OutputPublisher(job).publishOutput();
      }
    }
    if (isStopped && !isDeleting && job.data.hasPublicationResult()) {
      deleteFiles(job.data.getPublicationResult());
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

  private void deleteFiles(StateChanged finalState) {
    isDeleting = true;
    Storage storage = job.context.storage;
    String output = job.data.getSpec().getOutputLocation();
    String stagingDirectory = job.getLocations().stagingDirectory();
    boolean isCompleted = finalState.getState() == JobState.COMPLETED;
    boolean deletesOutput = !isCompleted && job.data.getClaim().getIsNewDirectory();
    // A completed job's moves without tokens select the uploads that no leader committed.
    Map<String, String> tokens =
        isCompleted ? Map.of() : job.data.getPublication().getMoveTokensMap();
    List<PreparedMove> moves =
        job.data.hasPublicationResult()
            ? OutputPublisher.listMoves(
                OutputPublisher.listFileNames(job.data.getOutcome().getOutput()), tokens)
            : List.of();
    Callable<Boolean> deletion = StorageSweeper.prepareDeletion(job.context, job.data);
    Runnable finish =
        () -> job.proposeCommand(Command.newBuilder().setFinishJob(finalState), () -> {});
    job.context.runWithRetries(
        () -> {
          if (!moves.isEmpty()) {
            storage.abortMoves(stagingDirectory, output, moves);
          }
          deletion.call();
          if (deletesOutput) {
            storage.deleteEmptyDirectory(output);
          }
          return true;
        },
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
