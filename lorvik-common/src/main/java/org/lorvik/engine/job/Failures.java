package org.lorvik.engine.job;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Failure;
import org.lorvik.storage.AbsentStorageException;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileSystemFaultException;
import org.lorvik.storage.MissingClaimException;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.RejectedRequestException;
import org.lorvik.storage.StorageAccessException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from an exception whether to retry, and how long to wait. */
public final class Failures {
  /** A file counts as damaged only after this many reads have failed. */
  public static final int DAMAGE_ATTEMPT_COUNT = 3;

  /** The milliseconds before a storage call is repeated, by its number of failed attempts. */
  public static final Backoff RETRY_BACKOFF = new Backoff(50, 2, 1600);

  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);
  private static final int MAX_REASON_LENGTH = 32_000;

  private Failures() {}

  /** Returns the kind of failure that {@code throwable} stands for, with a message for the user. */
  public static Failure classifyFailure(Throwable throwable) {
    return switch (throwable) {
      case ClassifiedException exception -> exception.failure;
      case MemoryLimitException exception ->
          createFailure(Failure.Kind.MEMORY_LIMIT, throwable.getMessage()).toBuilder()
              .setRefusedBytes(exception.getRefusedBytes())
              .setIsDiskFull(exception instanceof DiskFullException)
              .build();
      case DamagedBufferException _ ->
          createFailure(Failure.Kind.WORKER_FAULT, throwable.getMessage());
      case JobFailedException _ -> createFailure(Failure.Kind.JOB_FAILED, throwable.getMessage());
      case UncheckedIOException exception ->
          classifyFailure(Objects.requireNonNull(exception.getCause()));
      case NoSuchFileException exception ->
          createFailure(Failure.Kind.DAMAGED_FILE, "file " + exception.getFile() + " is missing")
              .toBuilder()
              .setAccessError(Failure.AccessError.MISSING_FILE)
              .addLocations(String.valueOf(exception.getFile()))
              .build();
      case CorruptSectionException exception ->
          createFailure(Failure.Kind.DAMAGED_FILE, throwable.getMessage()).toBuilder()
              .setDamagedSection(exception.getSection())
              .build();
      case CorruptFileException _, EOFException _ ->
          createFailure(Failure.Kind.DAMAGED_FILE, throwable.getMessage());
      case MissingClaimException exception ->
          createFailure(Failure.Kind.STORAGE_UNAVAILABLE, exception.getMessage()).toBuilder()
              .setAccessError(Failure.AccessError.MISSING_CLAIM)
              .addLocations(FencedDirectories.getMarkerLocation(exception.getDirectory()))
              .setMountLocation(exception.getMountLocation())
              .build();
      case StorageAccessException exception -> describeAccessError(exception);
      case IOException _ ->
          createFailure(Failure.Kind.STORAGE_UNAVAILABLE, throwable.getMessage()).toBuilder()
              .setIsTimeout(isTimeout(throwable))
              .build();
      case CancellationException _ -> createFailure(Failure.Kind.JOB_FAILED, "the job has ended");
      default -> {
        LOGGER.error("unexpected failure", throwable);
        yield createFailure(Failure.Kind.JOB_FAILED, "internal error: " + throwable).toBuilder()
            .setIsUnexpected(true)
            .build();
      }
    };
  }

  /** Returns an exception that has the kind {@code kind} and the message of {@code failure}. */
  public static RuntimeException reclassifyFailure(Failure failure, Failure.Kind kind) {
    return new ClassifiedException(failure.toBuilder().setKind(kind).build());
  }

  /** Returns whether an operation that has failed {@code attemptCount} times should run again. */
  public static boolean shouldRetry(Failure failure, int attemptCount) {
    return switch (failure.getKind()) {
      case STORAGE_UNAVAILABLE -> true;
      case DAMAGED_FILE, DAMAGED_CHECKPOINT, UNUSABLE_SAVE -> attemptCount < DAMAGE_ATTEMPT_COUNT;
      default -> false;
    };
  }

  /** Returns whether storage answered, and refused the request. */
  public static boolean isRefusal(Failure failure) {
    return failure.getAccessError() == Failure.AccessError.REJECTED_REQUEST
        || failure.getAccessError() == Failure.AccessError.DENIED_ACCESS;
  }

  /** Shortens a reason that a program may have made arbitrarily long. Keeps its start and end. */
  public static String truncateReason(String reason) {
    String separator = "\n[...]\n";
    int keptLength = (MAX_REASON_LENGTH - separator.length()) / 2;
    return reason.length() <= MAX_REASON_LENGTH
        ? reason
        : reason.substring(0, keptLength)
            + separator
            + reason.substring(reason.length() - keptLength);
  }

  /** Such a failure is retried. The leader fails a job if the location has never worked for it. */
  private static Failure describeAccessError(StorageAccessException exception) {
    Failure.Builder failure =
        createFailure(Failure.Kind.STORAGE_UNAVAILABLE, exception.getMessage()).toBuilder()
            .addLocations(exception.getLocation());
    if (exception.getCause() instanceof AccessDeniedException cause) {
      return failure
          .setAccessError(Failure.AccessError.DENIED_ACCESS)
          .setMessage("permission denied: " + cause.getMessage())
          .build();
    }
    if (exception instanceof FileSystemFaultException fault) {
      failure.setOffset(fault.getOffset()).setByteCount(fault.getByteCount());
    }
    return failure
        .setAccessError(
            switch (exception) {
              case FileSystemFaultException _ -> Failure.AccessError.FILE_SYSTEM_FAULT;
              case AbsentStorageException _ -> Failure.AccessError.ABSENT_STORAGE;
              case RejectedRequestException _ -> Failure.AccessError.REJECTED_REQUEST;
              case PermanentStorageException _ -> Failure.AccessError.DENIED_ACCESS;
            })
        .build();
  }

  private static boolean isTimeout(Throwable throwable) {
    return Stream.iterate(throwable, Objects::nonNull, Throwable::getCause)
        .anyMatch(SocketTimeoutException.class::isInstance);
  }

  private static Failure createFailure(Failure.Kind kind, @Nullable String message) {
    return Failure.newBuilder().setKind(kind).setMessage(String.valueOf(message)).build();
  }

  private static final class ClassifiedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failure failure;

    ClassifiedException(Failure failure) {
      super(failure.getMessage());
      this.failure = failure;
    }
  }
}
