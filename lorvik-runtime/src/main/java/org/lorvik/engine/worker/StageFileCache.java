package org.lorvik.engine.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.RunTask;
import org.lorvik.storage.Storage;

/**
 * The files that every task of a stage reads whole: its state and the graph's manifests. They grow
 * with the graph and have few replicas, so a worker reads each once. Thread-safe.
 */
final class StageFileCache {
  private final Storage storage;
  private final Map<String, byte[]> contentsByLocation = new HashMap<>();
  private ByteString stageState = ByteString.EMPTY;

  StageFileCache(Storage storage) {
    this.storage = storage;
  }

  /** Returns a file's content, which the caller must not change. */
  byte[] readFile(RunTask task, String location) throws IOException {
    // Planning may read a shared layout's manifest, which another job can replace.
    boolean isShared =
        task.getTaskIndex() >= 0
            && (location.startsWith(task.getJobDirectory() + "/")
                || location.endsWith(".manifest"));
    if (!isShared) {
      return storage.readFile(location);
    }
    byte[] content = findContent(task, location);
    if (content == null) {
      // No lock is held, so a blocked read delays only its own task.
      content = storage.readFile(location);
      addContent(location, content);
    }
    return content;
  }

  /** Called after the last stage, and after a failure, which a damaged content may have caused. */
  synchronized void clearFiles() {
    contentsByLocation.clear();
  }

  private synchronized byte @Nullable [] findContent(RunTask task, String location) {
    if (!stageState.equals(task.getStage().getState())) {
      stageState = task.getStage().getState();
      contentsByLocation.clear();
    }
    return contentsByLocation.get(location);
  }

  private synchronized void addContent(String location, byte[] content) {
    contentsByLocation.put(location, content);
  }
}
