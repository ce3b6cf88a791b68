package org.lorvik.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.stream.Stream;

/** The exceptions that all implementations of {@link Storage} throw. */
public final class StorageExceptions {
  /** A backend operation with a result. */
  public interface BackendCall<T> {
    T call() throws IOException;
  }

  /** A backend operation without a result. */
  public interface BackendAction {
    void run() throws IOException;
  }

  /** Distinct from the {@link EOFException} that a client throws on a closed connection. */
  private static final class EndOfFileException extends EOFException {
    private static final long serialVersionUID = 1;

    EndOfFileException(String message) {
      super(message);
    }
  }

  /** Distinct from the JDK's exception, which names a path instead of a location. */
  private static final class MissingFileException extends NoSuchFileException {
    private static final long serialVersionUID = 1;

    MissingFileException(String location) {
      super(location, null, "no such file");
    }
  }

  private StorageExceptions() {}

  public static NoSuchFileException createMissingFileException(String location) {
    return new MissingFileException(location);
  }

  /** Reports that a file has fewer than {@code endOffset} bytes. */
  public static EOFException createEndOfFileException(String location, long endOffset) {
    return new EndOfFileException("file " + location + " ends before offset " + endOffset);
  }

  /** Returns whether the request lacked a permission. */
  public static boolean isAccessDenied(IOException failure) {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(AccessDeniedException.class::isInstance);
  }

  /** Converts any failure of {@code call} to an IOException that names the location. */
  public static <T> T callBackend(String operation, String location, BackendCall<T> call)
      throws IOException {
    try {
      return PluginClassLoader.callWithContextLoader(call);
    } catch (MissingFileException | EndOfFileException exception) {
      throw exception;
    } catch (IOException | RuntimeException exception) {
      throw wrapException(operation, location, exception);
    }
  }

  /** Like {@link #callBackend}, without a result. */
  public static void runBackend(String operation, String location, BackendAction action)
      throws IOException {
    callBackend(
        operation,
        location,
        () -> {
          action.run();
          return true;
        });
  }

  /** Adds the operation, such as "read", and the location to a backend's exception. */
  static IOException wrapException(String operation, String location, Exception cause) {
    Throwable reason = cause.getCause() instanceof PermanentStorageException inner ? inner : cause;
    boolean hasOwnMessage =
        reason instanceof PermanentStorageException || reason instanceof RejectedRequestException;
    String description = String.valueOf(hasOwnMessage ? reason.getMessage() : reason);
    // Hadoop's messages end with the server's stack trace, which the cause keeps.
    String message =
        "cannot %s %s: %s".formatted(operation, location, description.split("\n\tat ", 2)[0]);
    return FailureClassifier.createException(location, message, cause);
  }
}
