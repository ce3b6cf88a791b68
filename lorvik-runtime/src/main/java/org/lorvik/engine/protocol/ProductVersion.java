package org.lorvik.engine.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The version that all processes of a cluster must share. */
public final class ProductVersion {
  /** The Maven project's version, which a test checks, and a hash of the sources. */
  public static final String CURRENT = "0.2.0-SNAPSHOT+" + readBuildId();

  private ProductVersion() {}

  private static String readBuildId() {
    try (InputStream input =
        Objects.requireNonNull(
            ProductVersion.class.getResourceAsStream("/lorvik-build-id"),
            "the resource lorvik-build-id is missing; build with Maven")) {
      return new String(input.readAllBytes(), UTF_8).strip();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the version of a process that sent {@code reportedVersion}. Only 0.1.0 sends none. */
  public static String resolveVersion(String reportedVersion) {
    return reportedVersion.isEmpty() ? "0.1.0" : reportedVersion;
  }

  /** Returns the error message for two processes that reported different versions. */
  public static String describeMismatch(
      String firstName, String firstVersion, String secondName, String secondVersion) {
    return "%s has version %s, but %s has version %s; install the same version on every machine"
        .formatted(
            firstName, resolveVersion(firstVersion), secondName, resolveVersion(secondVersion));
  }
}
