package org.lorvik.engine.preparation;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.OutputChecks;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/** Fails a job before its first stage unless its output location is empty and writable. */
final class OutputValidator {
  private static final int MAX_ATTEMPT_COUNT = 5;
  // Storage that fails requests at random then passes for a wrong location once in 10^7 jobs.
  private static final int CONTROL_PROBE_COUNT = 8;
  private static final String FILE_ROOT = "file:/";

  private interface Operation {
    void runOperation() throws IOException;
  }

  private OutputValidator() {}

  /** Throws IOException, which is retried, only if the cluster's own storage fails too. */
  static void validateOutput(TaskContext context) throws IOException {
    String output = context.spec().getOutputLocation();
    String stagingDirectory = context.locations().stagingDirectory();
    retryOperation(context, () -> OutputChecks.checkDirectory(context.storage(), output));
    retryOperation(
        context, () -> OutputChecks.checkEmpty(context.storage(), output, stagingDirectory));
    if (output.startsWith(FILE_ROOT)) {
      retryOperation(context, () -> checkWritableDirectory(context));
    } else {
      String location = getProbeLocation(context, stagingDirectory);
      retryOperation(context, () -> writeProbe(context, location));
      retryOperation(context, () -> context.storage().deleteRecursively(location));
    }
  }

  /** Only repeated failures of one operation tell a wrong location from unreliable storage. */
  private static void retryOperation(TaskContext context, Operation operation) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        operation.runOperation();
        return;
      } catch (IOException exception) {
        String location = getProbeLocation(context, context.locations().jobDirectory());
        for (int probe = 0; probe < CONTROL_PROBE_COUNT; probe++) {
          writeProbe(context, location);
        }
        context.storage().deleteRecursively(location);
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new JobFailedException(
              "cannot write the output %s: %s"
                  .formatted(context.spec().getOutputLocation(), describeCause(exception)),
              exception);
        }
      }
    }
  }

  private static void checkWritableDirectory(TaskContext context) throws IOException {
    String directory = context.spec().getOutputLocation();
    // An uncommitted file in the nearest existing directory creates no directory and no entry.
    while (directory.length() > FILE_ROOT.length()
        && context.storage().getStatus(directory).isEmpty()) {
      directory = directory.substring(0, Math.max(FILE_ROOT.length(), directory.lastIndexOf('/')));
    }
    context.storage().createFile(directory + "/_probe", Durability.TEMPORARY).close();
    // An earlier attempt may have crashed during its probe.
    context.storage().deleteUncommittedFiles(directory);
  }

  static String getProbeLocation(TaskContext context, String directory) {
    return directory + "/_probe-" + context.attemptName();
  }

  static void writeProbe(TaskContext context, String location) throws IOException {
    try (StorageOutput output = context.storage().createFile(location, Durability.TEMPORARY)) {
      output.commit();
    }
  }

  private static @Nullable String describeCause(Throwable throwable) {
    return switch (throwable) {
      case AccessDeniedException _ -> "permission denied";
      case NotDirectoryException _ -> "its path contains a file that is not a directory";
      case NoSuchFileException _ -> "no file can be created there";
      case FileSystemException exception when exception.getReason() != null ->
          exception.getReason();
      default ->
          throwable.getCause() == null
              ? throwable.getMessage()
              : describeCause(throwable.getCause());
    };
  }
}
