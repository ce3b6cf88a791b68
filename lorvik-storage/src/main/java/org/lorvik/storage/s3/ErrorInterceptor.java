package org.lorvik.storage.s3;

import java.net.HttpURLConnection;
import java.util.Set;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.RejectedRequestException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Gives each error response that is not an outage a cause that says so. */
final class ErrorInterceptor implements ExecutionInterceptor {
  /** Excludes errors of credentials, which a provider renews, and of throttling and timeouts. */
  private static final Set<String> REJECTION_CODES =
      Set.of(
          "AccessDenied",
          "AllAccessDisabled",
          "AuthorizationHeaderMalformed",
          "EntityTooLarge",
          "IllegalLocationConstraintException",
          "InvalidArgument",
          "InvalidBucketName",
          "InvalidObjectState",
          "InvalidRequest",
          "KeyTooLongError",
          "MethodNotAllowed",
          "MissingContentMD5",
          "NoSuchBucket",
          "NotImplemented");

  @Override
  public Throwable modifyException(
      Context.FailedExecution context, ExecutionAttributes attributes) {
    if (!(context.exception() instanceof S3Exception failure)
        || failure.awsErrorDetails() == null) {
      return context.exception();
    }
    if (failure.statusCode() == HttpURLConnection.HTTP_MOVED_PERM) {
      String region =
          context
              .httpResponse()
              .flatMap(response -> response.firstMatchingHeader("x-amz-bucket-region"))
              .orElse("the bucket's region");
      String message = "the bucket is in another region (status 301); set AWS_REGION to " + region;
      // The SDK drops the cause of a HEAD request's exception that has no error message.
      var details = failure.awsErrorDetails().toBuilder().errorMessage(message).build();
      return failure.toBuilder()
          .awsErrorDetails(details)
          .cause(new PermanentStorageException(message))
          .build();
    }
    return REJECTION_CODES.contains(String.valueOf(failure.awsErrorDetails().errorCode()))
        ? failure.toBuilder().cause(new RejectedRequestException(failure)).build()
        : failure;
  }
}
