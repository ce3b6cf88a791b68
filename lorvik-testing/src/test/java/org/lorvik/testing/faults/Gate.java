package org.lorvik.testing.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Files through which a test blocks workers inside a superstep's compute, so that a fault hits its
 * phase however slow the machine is.
 */
final class Gate {
  static final String EXCEPTION_MESSAGE = "the test requested this exception";

  private final Path directory;
  private boolean skipsVertices;

  Gate(Path directory) {
    this.directory = directory;
  }

  /** Blocks the workers that start this superstep from now on, in a redo too. */
  void holdSuperstep(int superstep) throws IOException {
    Files.createFile(getFile("hold", superstep));
  }

  void releaseSuperstep(int superstep) throws IOException {
    Files.delete(getFile("hold", superstep));
  }

  void releaseWorker(int superstep, long pid) throws IOException {
    Files.createFile(getFile("pass-" + pid, superstep));
  }

  void releaseAll() throws IOException {
    Files.createFile(getFile("open", 0));
  }

  void throwInSuperstep(int superstep) throws IOException {
    Files.createFile(getFile("throw", superstep));
  }

  /** Makes this superstep compute nothing from now on, so that a redo differs. */
  void skipSuperstep(int superstep) throws IOException {
    Files.createFile(getFile("skip", superstep));
  }

  /** Stalls a worker's JVM once it passes the gate, until the result's lock is released. */
  SafepointStall stallWorker(int superstep, long pid) {
    SafepointStall stall = new SafepointStall(getFile("stall-" + pid, superstep));
    stall.holdLock();
    return stall;
  }

  boolean hasArrived(int superstep, long pid) {
    return Files.exists(getFile("arrived-" + pid, superstep));
  }

  /** Returns whether the worker has continued after it was blocked. */
  boolean hasResumed(int superstep, long pid) {
    return Files.exists(getFile("resumed-" + pid, superstep));
  }

  /** Runs in the worker. */
  void passGate(int superstep) {
    if (Files.exists(getFile("throw", superstep))) {
      throw new IllegalStateException(EXCEPTION_MESSAGE);
    }
    skipsVertices = Files.exists(getFile("skip", superstep));
    long pid = ProcessHandle.current().pid();
    while (Files.exists(getFile("hold", superstep))
        && !Files.exists(getFile("pass-" + pid, superstep))
        && !Files.exists(getFile("open", 0))) {
      writeMarker("arrived-" + pid, superstep);
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    if (hasArrived(superstep, pid)) {
      writeMarker("resumed-" + pid, superstep);
    }
    if (Files.exists(getFile("stall-" + pid, superstep))) {
      new SafepointStall(getFile("stall-" + pid, superstep)).stallJvm();
    }
  }

  boolean skipsVertices() {
    return skipsVertices;
  }

  private void writeMarker(String name, int superstep) {
    try {
      Files.write(getFile(name, superstep), new byte[0]);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path getFile(String name, int superstep) {
    return directory.resolve(name + "-" + superstep);
  }
}
