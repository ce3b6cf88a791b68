package org.lorvik.storage.s3;

import static org.lorvik.storage.StorageExceptions.callBackend;
import static org.lorvik.storage.StorageExceptions.createMissingFileException;
import static org.lorvik.storage.StorageExceptions.runBackend;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.lorvik.storage.ConcurrentRequests;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.PreparedMove;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Copies objects into multipart uploads, each of which the server completes at most once. */
record S3Moves(S3Client client, long copyPartSize) {
  static boolean hasMarker(S3Client client, String fence) {
    return S3Storage.fetchMetadata(
            client, ObjectName.parseLocation(FencedDirectories.getMarkerLocation(fence)))
        .isPresent();
  }

  List<PreparedMove> prepareMoves(
      String sourceDirectory, String targetDirectory, List<String> names) throws IOException {
    return ConcurrentRequests.sendRequests(
        targetDirectory,
        names,
        name -> {
          String source = sourceDirectory + "/" + name;
          return new PreparedMove(
              name,
              callBackend("copy", source, () -> prepareMove(source, targetDirectory + "/" + name)));
        });
  }

  void completeMoves(String targetDirectory, List<PreparedMove> moves) throws IOException {
    ConcurrentRequests.sendRequests(
        targetDirectory,
        moves,
        move -> {
          String target = targetDirectory + "/" + move.name();
          runBackend("commit", target, () -> completeMove(target, move.token()));
          return true;
        });
  }

  void abortMoves(String fence, String targetDirectory, List<PreparedMove> moves)
      throws IOException {
    ObjectName directory = ObjectName.parseLocation(targetDirectory);
    Set<String> keys = new HashSet<>();
    List<MultipartUpload> uploads = new ArrayList<>();
    for (PreparedMove move : moves) {
      ObjectName name = ObjectName.parseLocation(targetDirectory + "/" + move.name());
      keys.add(name.key());
      if (!move.token().isEmpty()) {
        uploads.add(MultipartUpload.parseToken(client, name, move.token()));
      }
    }
    List<MultipartUpload> listedUploads =
        MultipartUpload.listUploads(client, directory, keys::contains);
    // The marker is read after the listing, so no listed id belongs to the location's next owner.
    if (!listedUploads.isEmpty() && hasMarker(client, fence)) {
      uploads.addAll(listedUploads);
    }
    ConcurrentRequests.sendRequests(
        targetDirectory,
        uploads,
        upload -> {
          upload.abortUpload();
          return true;
        });
  }

  /** Returns the token of an upload to {@code target}, or "" if only the target exists. */
  private String prepareMove(String source, String target) throws IOException {
    ObjectName sourceName = ObjectName.parseLocation(source);
    Optional<HeadObjectResponse> metadata = S3Storage.fetchMetadata(client, sourceName);
    if (metadata.isEmpty()) {
      checkMoved(source, target);
      return "";
    }
    return copyToUpload(sourceName, metadata.get(), ObjectName.parseLocation(target)).formatToken();
  }

  private void completeMove(String target, String token) throws IOException {
    if (token.isEmpty()) {
      return;
    }
    try {
      MultipartUpload.parseToken(client, ObjectName.parseLocation(target), token).completeUpload();
    } catch (S3Exception exception) {
      if (!"NoSuchUpload".equals(exception.awsErrorDetails().errorCode())) {
        throw exception;
      }
      checkMoved(target, target);
    }
  }

  MultipartUpload copyToUpload(ObjectName source, HeadObjectResponse metadata, ObjectName target) {
    long size = metadata.contentLength();
    MultipartUpload upload = MultipartUpload.startUpload(client, target);
    upload.runOrAbort(
        () -> {
          // An upload needs a part, and a copied range cannot be empty.
          if (size == 0) {
            upload.uploadPart(RequestBody.empty());
          } else if (size <= copyPartSize) {
            // One request needs no condition, which SeaweedFS refuses for a source of one part.
            upload.copyPart(source);
          } else {
            for (long offset = 0; offset < size; offset += copyPartSize) {
              upload.copyPart(
                  source, metadata.eTag(), offset, Math.min(size, offset + copyPartSize));
            }
          }
        });
    return upload;
  }

  private void checkMoved(String reportedLocation, String target) throws IOException {
    if (S3Storage.fetchMetadata(client, ObjectName.parseLocation(target)).isEmpty()) {
      throw createMissingFileException(reportedLocation);
    }
  }
}
