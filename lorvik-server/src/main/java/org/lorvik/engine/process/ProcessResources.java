package org.lorvik.engine.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/** What a process has opened, which is closed in reverse order. */
final class ProcessResources implements AutoCloseable {
  static final String LOCK_FILE_NAME = "lock";

  /** Closing a second channel to a file would release this process's POSIX lock on it. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Creates the directory, and keeps every other process out of it until this one closes. */
  void lockDirectory(Path directory) throws IOException {
    Path realPath = Files.createDirectories(directory).toRealPath();
    if (LOCKED_DIRECTORIES.add(realPath)) {
      addResource(() -> LOCKED_DIRECTORIES.remove(realPath));
      if (addResource(FileChannel.open(realPath.resolve(LOCK_FILE_NAME), CREATE, WRITE)).tryLock()
          != null) {
        return;
      }
    }
    throw new IOException("the data directory " + directory + " is in use by another process");
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception exception) {
        LoggerFactory.getLogger(ProcessResources.class).warn("cannot close a resource", exception);
      }
    }
  }
}
