package org.lorvik.engine.protocol;

/** The version that all processes of a cluster must share. */
public final class ProductVersion {
  /** Equals the Maven project's version, which a test checks. */
  public static final String CURRENT = "0.2.0-SNAPSHOT";

  private ProductVersion() {}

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
