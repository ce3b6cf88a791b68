package org.lorvik.engine.process;

import java.io.IOException;
import java.io.Reader;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** The entry point of a worker that loads no command line library. */
public final class WorkerMain {
  private WorkerMain() {}

  /** Takes the path of a file from {@link WorkerOptions#writeFile}. */
  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: WorkerMain OPTIONS_FILE");
      System.exit(2);
    }
    leaveProcessGroup();
    try {
      runWorker(Path.of(arguments[0]));
    } catch (IOException | IllegalArgumentException exception) {
      LoggerFactory.getLogger(WorkerMain.class)
          .error("cannot start the worker of {}: {}", arguments[0], exception.toString());
      System.exit(1);
    }
  }

  /** Keeps out the signals for the launcher's process group. Does nothing in a session leader. */
  private static void leaveProcessGroup() {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpgrp"), FunctionDescriptor.ofVoid())
          .invokeExact();
    } catch (Throwable throwable) {
      throw new AssertionError(throwable);
    }
  }

  private static void runWorker(Path optionsFile) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(optionsFile)) {
      properties.load(reader);
    }
    WorkerProcess process = WorkerProcess.startWorker(WorkerOptions.parseProperties(properties));
    // The hook also keeps the process object, and so the lock on its directory, reachable.
    Runtime.getRuntime().addShutdownHook(new Thread(process::drainWorker));
    new CompletableFuture<Void>().join();
  }
}
