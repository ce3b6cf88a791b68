package org.lorvik.engine.job;

import java.io.IOException;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Throws JobFailedException for an output location that is in use. */
public final class OutputChecks {
  private OutputChecks() {}

  public static void checkDirectory(Storage storage, String location) throws IOException {
    if (!storage.getStatus(location).map(FileStatus::isDirectory).orElse(true)) {
      throw new JobFailedException(
          "output " + location + " is a file, expected an empty directory");
    }
  }

  /** Ignores the job's own {@code stagingDirectory}, which is empty before its submission. */
  public static void checkEmpty(Storage storage, String location, String stagingDirectory)
      throws IOException {
    for (FileStatus child : storage.listDirectory(location)) {
      if (!stagingDirectory.endsWith("/" + child.getName())) {
        throw new JobFailedException(
            "output %s is not empty: it contains %s".formatted(location, child.getName()));
      }
    }
  }
}
