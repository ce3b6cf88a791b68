package org.lorvik.engine.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.OutputChecks;
import org.lorvik.storage.Storage;

/** Refuses a submission whose output is in use. The job repeats the check when it starts. */
final class JobAdmission {
  /** Below the client's read timeout, so that jobs are accepted while storage does not answer. */
  private static final long STORAGE_TIMEOUT_MILLIS = 2000;

  private JobAdmission() {}

  /** Returns why storage shows the output as used, or empty if it does not or cannot be read. */
  static Optional<String> findOutputConflict(Storage storage, String location)
      throws InterruptedException {
    FutureTask<Optional<String>> check =
        new FutureTask<>(
            () -> {
              OutputChecks.checkDirectory(storage, location);
              return OutputChecks.findConflict(storage, location, _ -> false);
            });
    Thread.startVirtualThread(check);
    try {
      return check.get(STORAGE_TIMEOUT_MILLIS, MILLISECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      return exception.getCause() instanceof JobFailedException cause
          ? Optional.ofNullable(cause.getMessage())
          : Optional.empty();
    }
  }
}
