package org.lorvik.storage.s3;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** One multipart upload, whose parts are added in order. */
final class MultipartUpload {
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(5);

  private final S3Client client;
  private final ObjectName name;
  private final String uploadId;
  private final List<CompletedPart> parts = new ArrayList<>();

  private MultipartUpload(S3Client client, ObjectName name, String uploadId) {
    this.client = client;
    this.name = name;
    this.uploadId = uploadId;
  }

  static MultipartUpload startUpload(
      S3Client client, ObjectName name, Map<String, String> userMetadata) {
    var response =
        client.createMultipartUpload(
            b -> b.bucket(name.bucket()).key(name.key()).metadata(userMetadata));
    return new MultipartUpload(client, name, response.uploadId());
  }

  /** Returns the uploads below {@code directory} whose keys match {@code keyFilter}. */
  static List<MultipartUpload> listUploads(
      S3Client client, ObjectName directory, Predicate<String> keyFilter) {
    String bucket = directory.bucket();
    try {
      return client
          .listMultipartUploadsPaginator(b -> b.bucket(bucket).prefix(directory.getPrefix()))
          .uploads()
          .stream()
          .filter(upload -> keyFilter.test(upload.key()))
          .map(
              upload ->
                  new MultipartUpload(
                      client, new ObjectName(bucket, upload.key()), upload.uploadId()))
          .toList();
    } catch (S3Exception exception) {
      // Listing uploads is a separate permission, which deleting files does not require.
      if (!isAccessDenied(exception)) {
        throw exception;
      }
      return List.of();
    }
  }

  /** Returns false if a policy forbids listing the uploads below {@code directory}. */
  static boolean canListUploads(S3Client client, ObjectName directory) {
    try {
      client.listMultipartUploads(
          b -> b.bucket(directory.bucket()).prefix(directory.getPrefix()).maxUploads(1));
      return true;
    } catch (S3Exception exception) {
      if (isAccessDenied(exception)) {
        return false;
      }
      throw exception;
    }
  }

  /** Status 403 also reports a wrong clock or an expired key, which can be repaired. */
  private static boolean isAccessDenied(S3Exception exception) {
    return "AccessDenied".equals(exception.awsErrorDetails().errorCode());
  }

  static void abortUploads(S3Client client, ObjectName directory, Predicate<String> keyFilter) {
    listUploads(client, directory, keyFilter).forEach(MultipartUpload::abortUpload);
  }

  /** The inverse of {@link #formatToken}. */
  static MultipartUpload parseToken(S3Client client, ObjectName name, String token) {
    List<String> lines = token.lines().toList();
    MultipartUpload upload = new MultipartUpload(client, name, lines.getFirst());
    lines.subList(1, lines.size()).forEach(upload::addPart);
    return upload;
  }

  /** Returns the upload's id and its parts' ETags, one per line. */
  String formatToken() {
    return uploadId + "\n" + String.join("\n", parts.stream().map(CompletedPart::eTag).toList());
  }

  void runOrAbort(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException exception) {
      try {
        discardUpload();
      } catch (RuntimeException abortFailure) {
        exception.addSuppressed(abortFailure);
      }
      throw exception;
    }
  }

  int getPartCount() {
    return parts.size();
  }

  /** Returns the CRC32 that the server has verified, in Base64, or null if it reports none. */
  @Nullable String uploadPart(RequestBody body) {
    var request =
        UploadPartRequest.builder()
            .bucket(name.bucket())
            .key(name.key())
            .uploadId(uploadId)
            .partNumber(parts.size() + 1);
    var response = client.uploadPart(request.build(), body);
    addPart(response.eTag());
    return response.checksumCRC32();
  }

  /** Adds all bytes of {@code source}. */
  void copyPart(ObjectName source) {
    copyPart(source, UploadPartCopyRequest.builder());
  }

  /** Adds the bytes of {@code source} from {@code offset} to {@code endOffset}, exclusive. */
  void copyPart(ObjectName source, String sourceEtag, long offset, long endOffset) {
    copyPart(
        source,
        UploadPartCopyRequest.builder()
            .copySourceIfMatch(sourceEtag)
            .copySourceRange("bytes=" + offset + "-" + (endOffset - 1)));
  }

  private void copyPart(ObjectName source, UploadPartCopyRequest.Builder request) {
    request
        .sourceBucket(source.bucket())
        .sourceKey(source.key())
        .destinationBucket(name.bucket())
        .destinationKey(name.key())
        .uploadId(uploadId)
        .partNumber(parts.size() + 1);
    addPart(client.uploadPartCopy(request.build()).copyPartResult().eTag());
  }

  void completeUpload() {
    client.completeMultipartUpload(
        b ->
            b.bucket(name.bucket())
                .key(name.key())
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
  }

  /** Makes the next parts replace the existing ones, from the first. */
  void resetParts() {
    parts.clear();
  }

  /** Aborts after a failure, whose report a hung server must not delay by further timeouts. */
  void discardUpload() {
    sendAbort(configuration -> configuration.apiCallTimeout(DISCARD_TIMEOUT));
  }

  void abortUpload() {
    sendAbort(_ -> {});
  }

  private void sendAbort(Consumer<AwsRequestOverrideConfiguration.Builder> configuration) {
    try {
      client.abortMultipartUpload(
          b ->
              b.bucket(name.bucket())
                  .key(name.key())
                  .uploadId(uploadId)
                  .overrideConfiguration(configuration));
    } catch (NoSuchUploadException exception) {
      // The upload was already aborted or completed.
    }
  }

  private void addPart(String etag) {
    parts.add(CompletedPart.builder().partNumber(parts.size() + 1).eTag(etag).build());
  }
}
