package org.lorvik.testing.cluster;

import java.util.List;

/** The outcome of a command. */
public record CommandResult(List<String> arguments, int exitCode, String stdout, String stderr) {
  /** Returns this result, or throws an AssertionError with its stderr if the command failed. */
  public CommandResult requireSuccess() {
    if (exitCode != 0) {
      throw new AssertionError("lorvik " + arguments + " exited with " + exitCode + ":\n" + stderr);
    }
    return this;
  }
}
