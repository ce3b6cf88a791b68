package org.lorvik.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a wrong configuration and a rejected request from an outage. An unchecked exception in a
 * client counts as a rejection.
 */
final class FailureClassifier {
  private static final int MAX_CAUSE_DEPTH = 32;

  /** The SDK reports outages with unchecked exceptions. Its classes are not on this class path. */
  private static final String S3_PACKAGE_PREFIX = "software.amazon.awssdk.";

  /** Simple class names of the JDK's and Hadoop's exceptions for an unusable path. */
  private static final Set<String> PATH_EXCEPTION_NAMES =
      Set.of(
          "AccessDeniedException",
          "FileAlreadyExistsException",
          "NotDirectoryException",
          "ParentNotDirectoryException");

  private static final Set<String> PATH_ERROR_REASONS =
      Set.of(
          "Not a directory",
          "Is a directory",
          "File name too long",
          "The maximum path component name limit",
          "Too many levels of symbolic links",
          "Operation not permitted",
          "Read-only file system");

  /** Excludes a missing Kerberos ticket, which has the same exception and can be renewed. */
  private static final Set<String> HDFS_DENIAL_PREFIXES =
      Set.of("Permission denied", "SIMPLE authentication is not enabled");

  private FailureClassifier() {}

  /** Returns an exception with the cause {@code failure}, whose class is the classification. */
  static IOException createException(String location, String message, Exception failure) {
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSE_DEPTH)
            .toList();
    if (causes.stream().anyMatch(PermanentStorageException.class::isInstance)) {
      return new PermanentStorageException(location, message, failure);
    }
    if (causes.getLast() instanceof ClassNotFoundException cause) {
      return new PermanentStorageException(
          location,
          message + "; the plugins directory lacks the class " + cause.getMessage(),
          failure);
    }
    return causes.stream().anyMatch(FailureClassifier::isRejection)
            || causes.stream().allMatch(FailureClassifier::isClientDefect)
        ? new RejectedRequestException(location, message, failure)
        : new IOException(message, failure);
  }

  private static boolean isRejection(Throwable cause) {
    return cause instanceof RejectedRequestException
        || (cause.getClass().getSimpleName().equals("AccessControlException")
            && HDFS_DENIAL_PREFIXES.stream()
                .anyMatch(String.valueOf(cause.getMessage())::startsWith))
        || PATH_EXCEPTION_NAMES.contains(cause.getClass().getSimpleName())
        || PATH_ERROR_REASONS.stream().anyMatch(getReason(cause)::startsWith);
  }

  private static String getReason(Throwable cause) {
    return String.valueOf(
        cause instanceof FileSystemException exception
            ? exception.getReason()
            : cause.getMessage());
  }

  private static boolean isClientDefect(Throwable cause) {
    return cause instanceof RuntimeException
        && !cause.getClass().getName().startsWith(S3_PACKAGE_PREFIX);
  }
}
