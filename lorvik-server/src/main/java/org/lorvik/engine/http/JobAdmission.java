package org.lorvik.engine.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.OutputChecks;
import org.lorvik.storage.Storage;

/** Refuses a submission whose output is in use. The job repeats the check when it starts. */
final class JobAdmission {
  /** Below the client's read timeout, so that jobs are accepted while storage does not answer. */
  private static final Duration STORAGE_TIMEOUT = Duration.ofSeconds(2);

  private final Storage storage;
  private final StorageExecutor executor = new StorageExecutor("output-check");

  JobAdmission(Storage storage) {
    this.storage = storage;
  }

  /** Returns why storage shows the output as used, or empty if it does not or cannot be read. */
  Optional<String> findOutputConflict(String location) throws InterruptedException {
    try {
      return executor.callStorage(
          () -> {
            OutputChecks.checkDirectory(storage, location);
            return OutputChecks.findConflict(storage, location, _ -> false);
          },
          STORAGE_TIMEOUT);
    } catch (JobFailedException exception) {
      return Optional.ofNullable(exception.getMessage());
    } catch (IOException | RuntimeException exception) {
      return Optional.empty();
    }
  }
}
