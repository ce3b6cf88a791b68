package org.lorvik.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses locations, whose canonical form {@link Storage} defines. */
public final class Locations {
  private static final Pattern SCHEME_AND_REMAINDER =
      Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]*):(/.*)", Pattern.DOTALL);

  private Locations() {}

  /**
   * Converts a local path or a location with a scheme to the canonical form. Relative paths start
   * at the working directory. Percent signs are literal.
   *
   * @throws IllegalArgumentException if {@code userText} is malformed
   */
  public static String normalizeLocation(String userText) {
    if (userText.isEmpty()) {
      throw new IllegalArgumentException("the location is empty");
    }
    Matcher matcher = SCHEME_AND_REMAINDER.matcher(userText);
    if (!matcher.matches()) {
      return normalizeLocalPath(userText);
    }
    String remainder = matcher.group(2);
    String authority = remainder.startsWith("//") ? remainder.split("/", -1)[2] : "";
    String path =
        remainder.startsWith("//") ? remainder.substring(2 + authority.length()) : remainder;
    String scheme = matcher.group(1).toLowerCase(Locale.ROOT);
    return switch (scheme) {
      case "file" -> {
        if (path.isEmpty() || !(authority.isEmpty() || authority.equals("localhost"))) {
          throw new IllegalArgumentException(
              "location " + userText + " is not an absolute local path; use file:///path");
        }
        yield normalizeLocalPath(path);
      }
      case "s3", "s3a" -> {
        if (authority.isEmpty()) {
          throw new IllegalArgumentException(
              "location " + userText + " has no bucket; use s3://bucket/key");
        }
        yield "s3://" + authority + normalizeRemotePath(userText, path);
      }
      default -> scheme + "://" + authority + normalizeRemotePath(userText, path);
    };
  }

  /** Returns the text before the first colon, or an empty string if there is no colon. */
  public static String getScheme(String location) {
    return location.substring(0, Math.max(0, location.indexOf(':')));
  }

  /** Returns the bucket or the host and port of a {@code scheme://authority/path} location. */
  public static String getAuthority(String location) {
    return location.split("/", 4)[2];
  }

  /** Returns the scheme, and for HDFS the NameNode. All buckets have one endpoint. */
  public static String getServer(String location) {
    return location.replaceFirst("(?s)^(hdfs://[^/]*|[^:]*).*", "$1");
  }

  /** Returns the path of a {@code scheme://authority/path} location, without a leading slash. */
  public static String getRelativePath(String location) {
    String[] components = location.split("/", 4);
    return components.length == 4 ? components[3] : "";
  }

  /** Like {@link #normalizeLocation}, but also refuses a scheme that can only be read. */
  public static String normalizeWritableLocation(String userText) {
    String location = normalizeLocation(userText);
    if (!List.of("file", "s3", "hdfs").contains(getScheme(location))) {
      throw new IllegalArgumentException(
          "cannot write to " + location + ": " + describeReadOnlyScheme(location));
    }
    return location;
  }

  public static String describeReadOnlyScheme(String location) {
    return "scheme %s: is read-only; outputs and cluster storage need file:, s3: or hdfs:"
        .formatted(getScheme(location));
  }

  /** Returns whether {@code location} is {@code directory} or below it, comparing their text. */
  public static boolean isWithin(String location, String directory) {
    return location.equals(directory) || location.startsWith(directory + "/");
  }

  /** Returns whether a child of a directory at {@code location} can be a link. */
  public static boolean canHaveLinks(String location) {
    return List.of("file", "viewfs").contains(getScheme(location));
  }

  /** Keeps symbolic links, except one before {@code ..}, which names its target's parent. */
  private static String normalizeLocalPath(String path) {
    Path normalized = Path.of("/");
    try {
      for (Path name : Path.of(path).toAbsolutePath()) {
        if (name.toString().equals("..") && Files.isSymbolicLink(normalized)) {
          normalized = SymbolicLinks.resolvePath(normalized);
        }
        normalized = normalized.resolve(name).normalize();
      }
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "location " + path + " is invalid: " + exception.getMessage(), exception);
    }
    if (normalized.toString().matches("/dev/std(in|out|err)|/(dev|proc/self)/fd/.*")) {
      throw new IllegalArgumentException(
          "location " + path + " is a file descriptor, which workers cannot open; use a file");
    }
    return "file:" + normalized;
  }

  private static String normalizeRemotePath(String location, String path) {
    List<String> names = Arrays.stream(path.split("/")).filter(name -> !name.isEmpty()).toList();
    if (names.contains(".") || names.contains("..")) {
      throw new IllegalArgumentException("location " + location + " has a . or .. component");
    }
    return names.isEmpty() ? "" : "/" + String.join("/", names);
  }
}
