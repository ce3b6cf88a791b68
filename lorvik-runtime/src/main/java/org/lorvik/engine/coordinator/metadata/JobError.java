package org.lorvik.engine.coordinator.metadata;

import java.util.Optional;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.StateChanged;

/** Why a job is paused or has failed: a stable code for programs, and a message for users. */
public record JobError(ErrorCode code, String message) {
  public static final JobError SUSPENSION =
      new JobError(ErrorCode.SUSPENDED, "suspended by a client");

  /** Returns the error of a job that fails with {@code failure}. */
  public static JobError fromFailure(Failure failure) {
    return new JobError(getFatalCode(failure), failure.getMessage());
  }

  /** Returns the error of a job that is paused while the leader retries after {@code failure}. */
  public static JobError fromStorageOutage(Failure failure) {
    return new JobError(
        ErrorCode.STORAGE_UNAVAILABLE, "storage is unavailable: " + failure.getMessage());
  }

  /** Returns no error if {@code message} is empty. */
  public static Optional<JobError> fromOptionalMessage(ErrorCode code, String message) {
    return message.isEmpty() ? Optional.empty() : Optional.of(new JobError(code, message));
  }

  /** Returns {@code state} with this error as its reason. */
  public StateChanged toState(JobState state) {
    return StateChanged.newBuilder().setState(state).setErrorCode(code).setReason(message).build();
  }

  private static ErrorCode getFatalCode(Failure failure) {
    if (failure.getAccessError() != Failure.AccessError.NO_ACCESS_ERROR) {
      return ErrorCode.STORAGE_ACCESS_FAILED;
    }
    return switch (failure.getKind()) {
      case DAMAGED_FILE, DAMAGED_CHECKPOINT, DAMAGED_EDGES, LOST_PEER_CHECKPOINT ->
          ErrorCode.DATA_CORRUPTED;
      case MEMORY_LIMIT -> ErrorCode.MEMORY_LIMIT_EXCEEDED;
      case STORAGE_UNAVAILABLE, LOCAL_FILE_UNAVAILABLE -> ErrorCode.STORAGE_ACCESS_FAILED;
      case JOB_FAILED ->
          failure.getIsUnexpected() ? ErrorCode.UNEXPECTED_ERROR : ErrorCode.USER_ERROR;
      default -> ErrorCode.UNEXPECTED_ERROR;
    };
  }
}
