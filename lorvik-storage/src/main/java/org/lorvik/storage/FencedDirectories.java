package org.lorvik.storage;

import static org.lorvik.storage.StorageExceptions.createMissingFileException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Directories named {@code _staging-*.claim}, which only the write of their marker file creates.
 * Once one is deleted, every write into it and every move out of it fails, however late it runs.
 *
 * <p>S3 cannot make a write depend on another key. There a write is a multipart upload, which
 * completes only if the marker exists after its start, and which the deletion aborts.
 */
public final class FencedDirectories {
  public static final String NAME_PREFIX = "_staging-";
  public static final String NAME_SUFFIX = ".claim";

  private static final String MARKER_NAME = "_owner";
  private static final Pattern FENCED_LOCATION =
      Pattern.compile("(.*/" + NAME_PREFIX + "[^/]*\\" + NAME_SUFFIX + ")/(.+)", Pattern.DOTALL);

  private FencedDirectories() {}

  public static String getMarkerLocation(String directory) {
    return directory + "/" + MARKER_NAME;
  }

  public static boolean isFencedName(String name) {
    return name.startsWith(NAME_PREFIX) && name.endsWith(NAME_SUFFIX);
  }

  public static void createDirectory(Storage storage, String directory) throws IOException {
    storage.writeFile(getMarkerLocation(directory), new byte[0]);
  }

  /** Deletes the marker first, so that no write that the deletion misses can complete. */
  public static void deleteDirectory(Storage storage, String directory) throws IOException {
    storage.deleteRecursively(getMarkerLocation(directory));
    storage.deleteRecursively(directory);
  }

  public static boolean hasMarker(Storage storage, String directory) throws IOException {
    return storage.getStatus(getMarkerLocation(directory)).isPresent();
  }

  /** Returns the directory that must exist for a write of the file {@code location}, if any. */
  public static Optional<String> findFence(String location) {
    Matcher matcher = FENCED_LOCATION.matcher(location);
    return location.contains(NAME_SUFFIX)
            && matcher.matches()
            && !matcher.group(2).equals(MARKER_NAME)
        ? Optional.of(matcher.group(1))
        : Optional.empty();
  }

  /** Throws NoSuchFileException if {@code location} is in a fenced directory without a marker. */
  public static void checkFence(Storage storage, String location) throws IOException {
    Optional<String> fence = findFence(location);
    if (fence.isPresent() && !hasMarker(storage, fence.get())) {
      throw createMissingFileException(fence.get());
    }
  }

  /** Returns the directories between {@code fence} and {@code location}, outermost first. */
  public static List<String> listParents(String fence, String location) {
    List<String> parents = new ArrayList<>();
    for (int end = location.indexOf('/', fence.length() + 1);
        end >= 0;
        end = location.indexOf('/', end + 1)) {
      parents.add(location.substring(0, end));
    }
    return parents;
  }
}
