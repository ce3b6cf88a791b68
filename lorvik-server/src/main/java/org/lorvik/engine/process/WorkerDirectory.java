package org.lorvik.engine.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.program.LocalJars;
import org.lorvik.storage.FileStorage;

/** A worker's data directory, which may also hold other programs' files. */
record WorkerDirectory(Path root) {
  Path getLogDirectory() {
    return root.resolve("log");
  }

  Path getReplicaLogDirectory() {
    return root.resolve("log-replica");
  }

  Path getShuffleDirectory() {
    return root.resolve("shuffle");
  }

  Path getSpillPath() {
    return root.resolve("spill");
  }

  /** Returns the locations of the worker's own files. Storage may be mounted beside them. */
  List<String> listLocations() {
    return Stream.concat(
            Stream.of(
                    getLogDirectory(),
                    getReplicaLogDirectory(),
                    getShuffleDirectory(),
                    getSpillPath())
                .map(path -> "file:" + path),
            Stream.of(LocalJars.getLocation(root)))
        .toList();
  }

  /** Locks the directory, and deletes the files that an earlier worker left there. */
  void acquireDirectory(ProcessResources resources) throws IOException {
    // A worker of any release creates the lock file before any other.
    if (!Files.exists(root.resolve(ProcessResources.LOCK_FILE_NAME))) {
      List<Path> foreignFiles = listWorkerFiles();
      if (!foreignFiles.isEmpty()) {
        throw new IOException(
            "%s has the name of a worker's temporary file, but no worker has used %s; choose another --data-directory"
                .formatted(foreignFiles.getFirst(), root));
      }
    }
    resources.lockDirectory(root);
    LocalJars.deleteCopies(root);
    for (Path file : listWorkerFiles()) {
      new FileStorage().deleteRecursively("file:" + file);
    }
  }

  long measureLogBytes() throws IOException {
    // File.length is 0 for a file that a running worker has just deleted.
    return listLogFiles().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private List<Path> listLogFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path directory : List.of(getLogDirectory(), getReplicaLogDirectory())) {
      files.addAll(listChildren(directory, "segment-[0-9]+"));
    }
    return files;
  }

  private List<Path> listWorkerFiles() throws IOException {
    List<Path> files = listLogFiles();
    // A job's directory is named after the worker's random incarnation and the job's number.
    files.addAll(listChildren(getShuffleDirectory(), "[0-9a-f]{11,16}-[0-9]+"));
    return files;
  }

  private static List<Path> listChildren(Path directory, String namePattern) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(directory)) {
      return children
          .filter(child -> String.valueOf(child.getFileName()).matches(namePattern))
          .toList();
    }
  }
}
