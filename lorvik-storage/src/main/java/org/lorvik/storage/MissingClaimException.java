package org.lorvik.storage;

import java.io.IOException;
import java.util.List;

/** A writer does not see a fenced directory: it was deleted, or is on another file system. */
public final class MissingClaimException extends IOException {
  private static final long serialVersionUID = 1;

  private final String directory;
  private final String mountLocation;

  /** {@code mountPoints} is the result of {@link Storage#listMountPoints} for {@code directory}. */
  public MissingClaimException(String directory, List<String> mountPoints, IOException cause) {
    super("the job's claim " + directory + " is missing; mount its share on every machine", cause);
    this.directory = directory;
    this.mountLocation = MountPoint.findInnermostLocation(mountPoints);
  }

  public String getDirectory() {
    return directory;
  }

  /** Returns the writer's innermost mount point above the directory, or "" for the root. */
  public String getMountLocation() {
    return mountLocation;
  }
}
