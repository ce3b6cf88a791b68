package org.lorvik.cli;

import picocli.CommandLine.Command;

/** Provides the help and the completion of a command that bin/lorvik runs itself. */
@Command(
    name = "create-aot-cache",
    description = "Writes the JVM's ahead-of-time cache, which shortens every process's start.")
final class AotCacheCommand implements Runnable {
  @Override
  public void run() {
    throw new UsageException("create-aot-cache must be the only argument of bin/lorvik");
  }
}
