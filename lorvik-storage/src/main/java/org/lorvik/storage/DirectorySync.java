package org.lorvik.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Makes directory entries durable. Thread-safe. */
public final class DirectorySync {
  private static final int MAX_CACHE_SIZE = 1024;

  /** The attributes distinguish a directory from an earlier one with the same path. */
  private record DirectoryIdentity(Path path, Map<String, Object> attributes) {}

  private final Set<DirectoryIdentity> durableDirectories = ConcurrentHashMap.newKeySet();

  DirectorySync() {}

  /**
   * Syncs {@code directory} and, the first time, its ancestors. Any of them may have been created
   * without a sync, for a TEMPORARY file or by another process.
   */
  void syncDirectoryAndAncestors(Path directory) throws IOException {
    syncPath(directory);
    var identity =
        new DirectoryIdentity(directory, Files.readAttributes(directory, "fileKey,creationTime"));
    if (durableDirectories.contains(identity)) {
      return;
    }
    Object device = Files.getAttribute(directory, "unix:dev");
    for (Path path = directory.getParent(); path != null; path = path.getParent()) {
      // No writer created an entry above a mount point or in a directory without permission.
      if (!Files.getAttribute(path, "unix:dev").equals(device)
          || !Files.isWritable(path)
          || !Files.isReadable(path)) {
        break;
      }
      syncPath(path);
    }
    if (durableDirectories.size() >= MAX_CACHE_SIZE) {
      durableDirectories.clear();
    }
    durableDirectories.add(identity);
  }

  /** Syncs one file or directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
