package org.lorvik.storage;

import java.util.Comparator;
import java.util.List;

/**
 * A directory on which a file system is mounted.
 *
 * @param source the mounted directory, such as {@code server:/export/project}, or "" if unknown
 */
public record MountPoint(String location, String source) {
  // No path contains it.
  private static final char SEPARATOR = '\0';

  /** Parses a result of {@link #encodeText}, or a location without a source. */
  public static MountPoint parseText(String text) {
    int index = text.indexOf(SEPARATOR);
    return index < 0
        ? new MountPoint(text, "")
        : new MountPoint(text.substring(0, index), text.substring(index + 1));
  }

  /** Returns the longest location of {@code texts}, or "" if there is none. */
  public static String findInnermostLocation(List<String> texts) {
    return texts.stream()
        .map(text -> parseText(text).location)
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }

  String encodeText() {
    return source.isEmpty() ? location : location + SEPARATOR + source;
  }
}
