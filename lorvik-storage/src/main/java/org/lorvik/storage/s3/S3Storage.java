package org.lorvik.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.lorvik.storage.StorageExceptions.runBackend;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.HttpURLConnection;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.storage.Durability;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Locations;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.PreparedMove;
import org.lorvik.storage.RejectedRequestException;
import org.lorvik.storage.RemoteStorage;
import org.lorvik.storage.StorageOutput;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** S3, configured by the AWS SDK's standard settings. A directory is a common key prefix. */
public final class S3Storage extends RemoteStorage {
  private static final int MAX_KEY_BYTES = 1024;

  /** S3 copies at most 5 GB per request; smaller requests are cheaper to retry. */
  private static final long DEFAULT_COPY_PART_SIZE = 1 << 30;

  private static final int READ_BUFFER_SIZE = 128 << 10;

  /** A recovery waits for downloads. Other requests keep the SDK's 30 s, which a copy may need. */
  private static final Duration DOWNLOAD_SOCKET_TIMEOUT = Duration.ofSeconds(5);

  /** With the wait for "100 Continue" and for full buffers, an attempt stays within those 30 s. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(20);

  private final RetryStrategy retryStrategy = new ThrottlingRetryStrategy(System::nanoTime);
  private final long copyPartSize;
  private final SdkHttpClient httpClient;
  private final S3Client client;
  private final SdkHttpClient downloadHttpClient;
  private final S3Client downloadClient;

  /** The results of {@link #replaceFile}, which save its next call a request. */
  private final Map<String, String> etagsByLocation = new ConcurrentHashMap<>();

  public S3Storage() {
    this(DEFAULT_COPY_PART_SIZE);
  }

  S3Storage(long copyPartSize) {
    this.copyPartSize = copyPartSize;
    httpClient = new WriteTimeoutHttpClient(configureHttpClient().build(), WRITE_TIMEOUT);
    downloadHttpClient = configureHttpClient().socketTimeout(DOWNLOAD_SOCKET_TIMEOUT).build();
    try (S3Client defaultClient = S3Client.builder().httpClient(httpClient).build()) {
      boolean hasEndpoint =
          defaultClient.serviceClientConfiguration().endpointOverride().isPresent();
      client = createClient(httpClient, hasEndpoint);
      downloadClient = createClient(downloadHttpClient, hasEndpoint);
    } catch (RuntimeException exception) {
      httpClient.close();
      downloadHttpClient.close();
      throw exception;
    }
  }

  @Override
  protected Optional<FileStatus> fetchStatus(String location) throws IOException {
    // A glob is first looked up as a key, and may be longer than any.
    if (Locations.getRelativePath(location).getBytes(UTF_8).length > MAX_KEY_BYTES) {
      return Optional.empty();
    }
    try {
      return findObjectOrPrefix(location);
    } catch (NoSuchBucketException exception) {
      // A gateway without its metadata gives this answer too, so no object counts as missing.
      throw new PermanentStorageException("the bucket does not exist");
    } catch (S3Exception exception) {
      checkNotDenied(location, exception);
      if (exception.statusCode() == HttpURLConnection.HTTP_FORBIDDEN
          || exception.statusCode() == HttpURLConnection.HTTP_BAD_REQUEST) {
        // The answer to HEAD has no error code, and expired credentials also get this status.
        try {
          S3Download.openRange(client, location, 0, 1).close();
        } catch (NoSuchFileException _) {
          // The rejection has ended, but the location may still be a prefix.
        }
      }
      throw exception;
    }
  }

  /** Throws if a policy forbids the request, which a retry cannot change. */
  static void checkNotDenied(String location, S3Exception failure) throws AccessDeniedException {
    if ("AccessDenied".equals(failure.awsErrorDetails().errorCode())) {
      throw new AccessDeniedException(location, null, failure.getMessage());
    }
  }

  private Optional<FileStatus> findObjectOrPrefix(String location) {
    ObjectName name = ObjectName.parseLocation(location);
    Optional<HeadObjectResponse> metadata = fetchMetadata(client, name);
    if (metadata.isPresent() && !isDirectoryMarker(name, metadata.get().contentLength())) {
      return Optional.of(
          createFileStatus(
              location,
              metadata.get().contentLength(),
              metadata.get().eTag(),
              metadata.get().lastModified()));
    }
    return hasDescendants(name) || name.key().isEmpty()
        ? Optional.of(new FileStatus(location, 0, true))
        : Optional.empty();
  }

  /** Some tools mark a directory with an empty object whose key has no trailing slash. */
  private boolean isDirectoryMarker(ObjectName name, long size) {
    // Every fenced write checks its claim's empty marker file, which needs no listing.
    return size == 0 && !isFenceMarker(name.key()) && hasDescendants(name);
  }

  private static boolean isFenceMarker(String path) {
    return path.endsWith(FencedDirectories.getMarkerLocation(FencedDirectories.NAME_SUFFIX));
  }

  @Override
  protected List<FileStatus> fetchChildren(String location, String namePrefix) throws IOException {
    try {
      return listChildren(location, namePrefix);
    } catch (S3Exception exception) {
      checkNotDenied(location, exception);
      if (namePrefix.isEmpty() || exception.statusCode() != HttpURLConnection.HTTP_BAD_REQUEST) {
        throw exception;
      }
    }
    // A directory bucket lists only prefixes that end with the delimiter.
    return fetchChildren(location, "").stream()
        .filter(child -> child.getName().startsWith(namePrefix))
        .toList();
  }

  private List<FileStatus> listChildren(String location, String namePrefix) {
    ObjectName name = ObjectName.parseLocation(location);
    String root = "s3://" + name.bucket() + "/";
    List<FileStatus> children = new ArrayList<>();
    Set<String> directories = new HashSet<>();
    var listing = createListing(name).prefix(name.getPrefix() + namePrefix).delimiter("/");
    for (var page : client.listObjectsV2Paginator(listing.build())) {
      for (var object : page.contents()) {
        // Other tools mark a directory with an empty object whose key is the prefix.
        if (!object.key().endsWith("/")) {
          children.add(
              createFileStatus(
                  root + object.key(), object.size(), object.eTag(), object.lastModified()));
        }
      }
      for (var directory : page.commonPrefixes()) {
        String key = directory.prefix().substring(0, directory.prefix().length() - 1);
        // SeaweedFS still lists a prefix for some time after its last key is deleted.
        if (hasDescendants(new ObjectName(name.bucket(), key))) {
          directories.add(root + key);
        }
      }
    }
    children.removeIf(file -> file.size() == 0 && directories.contains(file.location()));
    directories.forEach(directory -> children.add(new FileStatus(directory, 0, true)));
    return children;
  }

  @Override
  public Optional<List<FileStatus>> listRecursively(String location, int maxCount)
      throws IOException {
    return callListing(location, () -> fetchDescendants(location, maxCount));
  }

  @Override
  public List<FileStatus> listPendingUploads(String directory) throws IOException {
    return callListing(directory, () -> fetchPendingUploads(ObjectName.parseLocation(directory)));
  }

  @Override
  public boolean canListUploads(String directory) throws IOException {
    return callListing(
        directory,
        () -> MultipartUpload.canListUploads(client, ObjectName.parseLocation(directory)));
  }

  private List<FileStatus> fetchPendingUploads(ObjectName directory) {
    try {
      return client
          .listMultipartUploadsPaginator(
              b -> b.bucket(directory.bucket()).prefix(directory.getPrefix()))
          .uploads()
          .stream()
          .filter(upload -> upload.key().startsWith(directory.getPrefix()))
          .map(
              upload ->
                  createFileStatus(
                      "s3://" + directory.bucket() + "/" + upload.key(), 0, "", upload.initiated()))
          .toList();
    } catch (S3Exception exception) {
      // A reader need not have this permission, and a server need not have this operation.
      if ("AccessDenied".equals(exception.awsErrorDetails().errorCode())
          || exception.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
          || exception.statusCode() == HttpURLConnection.HTTP_NOT_IMPLEMENTED
          || exception.statusCode() == HttpURLConnection.HTTP_BAD_METHOD) {
        return List.of();
      }
      throw exception;
    }
  }

  private Optional<List<FileStatus>> fetchDescendants(String location, int maxCount)
      throws IOException {
    ObjectName name = ObjectName.parseLocation(location);
    List<FileStatus> descendants = new ArrayList<>();
    try {
      for (var object : client.listObjectsV2Paginator(createListing(name).build()).contents()) {
        if (descendants.size() == maxCount) {
          return Optional.empty();
        }
        String descendant = "s3://" + name.bucket() + "/" + object.key();
        if (!descendant.endsWith("/")) {
          descendants.add(
              createFileStatus(descendant, object.size(), object.eTag(), object.lastModified()));
        } else if (!object.key().equals(name.getPrefix())) {
          descendants.add(
              FileStatus.createDirectory(
                  descendant.substring(0, descendant.length() - 1),
                  convertTime(object.lastModified())));
        }
      }
    } catch (S3Exception exception) {
      checkNotDenied(location, exception);
      throw exception;
    }
    return Optional.of(descendants);
  }

  @Override
  protected InputStream openInput(String location, long offset) throws IOException {
    return S3Download.openRange(downloadClient, location, offset, S3Download.END_OF_OBJECT);
  }

  @Override
  protected boolean readRange(String location, long offset, MemorySegment destination)
      throws IOException {
    long size = destination.byteSize();
    byte[] buffer = new byte[(int) Math.min(size, READ_BUFFER_SIZE)];
    try (InputStream input =
        S3Download.openRange(downloadClient, location, offset, offset + size)) {
      long position = 0;
      while (position < size) {
        int byteCount = input.read(buffer);
        if (byteCount < 0) {
          return false;
        }
        MemorySegment.copy(buffer, 0, destination, ValueLayout.JAVA_BYTE, position, byteCount);
        position += byteCount;
      }
      return true;
    }
  }

  @Override
  protected StorageOutput openOutput(String location, Durability durability) throws IOException {
    // The deletion of a fenced directory must find the uploads of paused writers.
    if (isFenceMarker(location)
        && !MultipartUpload.canListUploads(
            client, ObjectName.parseLocation(location.substring(0, location.lastIndexOf('/'))))) {
      throw new RejectedRequestException(
          new IOException("an output needs the permission s3:ListBucketMultipartUploads"));
    }
    return new S3Output(client, location, Map.of());
  }

  @Override
  public void writeMarker(String location, String identity) throws IOException {
    try (StorageOutput output =
        new S3Output(client, location, Map.of(S3Moves.IDENTITY_KEY, identity))) {
      output.commit();
    }
  }

  /** The server may execute an abandoned request late, so each names the version it replaces. */
  @Override
  public void replaceFile(String location, byte[] content) throws IOException {
    runBackend(
        "replace",
        location,
        () -> {
          ObjectName name = ObjectName.parseLocation(location);
          Optional<String> etag =
              Optional.ofNullable(etagsByLocation.remove(location))
                  .or(() -> fetchMetadata(client, name).map(HeadObjectResponse::eTag));
          var request = PutObjectRequest.builder().bucket(name.bucket()).key(name.key());
          etag.ifPresentOrElse(request::ifMatch, () -> request.ifNoneMatch("*"));
          etagsByLocation.put(
              location, client.putObject(request.build(), RequestBody.fromBytes(content)).eTag());
        });
  }

  @Override
  public List<PreparedMove> prepareMoves(
      String sourceDirectory, String targetDirectory, List<String> names) throws IOException {
    return new S3Moves(client, copyPartSize).prepareMoves(sourceDirectory, targetDirectory, names);
  }

  @Override
  public void completeMoves(
      String sourceDirectory, String targetDirectory, List<PreparedMove> moves) throws IOException {
    new S3Moves(client, copyPartSize).completeMoves(sourceDirectory, targetDirectory, moves);
  }

  @Override
  public String readIdentity(String location) throws IOException {
    return new S3Moves(client, copyPartSize).readIdentity(location);
  }

  @Override
  public void abortMoves(String fence, String targetDirectory, List<PreparedMove> moves)
      throws IOException {
    runBackend(
        "abort uploads in",
        targetDirectory,
        () -> new S3Moves(client, copyPartSize).abortMoves(fence, targetDirectory, moves));
  }

  @Override
  protected void prepareMove(String sourceDirectory, String targetDirectory) {}

  @Override
  protected boolean moveFile(String sourceLocation, String targetLocation) {
    ObjectName source = ObjectName.parseLocation(sourceLocation);
    Optional<HeadObjectResponse> metadata = fetchMetadata(client, source);
    if (metadata.isEmpty()) {
      return false;
    }
    try {
      copyObject(source, metadata.get(), ObjectName.parseLocation(targetLocation));
    } catch (S3Exception exception) {
      // A concurrent move may have deleted the source; servers differ in how they report that.
      if (fetchMetadata(client, source).isEmpty()) {
        return false;
      }
      throw exception;
    }
    deleteObject(source);
    return true;
  }

  @Override
  protected void deleteTree(String location) throws IOException {
    ObjectName name = ObjectName.parseLocation(location);
    // An upload that completes before its abort is then in the listing.
    MultipartUpload.abortUploads(client, name, _ -> true);
    for (var page : client.listObjectsV2Paginator(createListing(name).build())) {
      List<ObjectIdentifier> objects =
          page.contents().stream()
              .map(object -> ObjectIdentifier.builder().key(object.key()).build())
              .toList();
      if (!objects.isEmpty()) {
        // In quiet mode, a success would equal an aborted response.
        var response =
            client.deleteObjects(b -> b.bucket(name.bucket()).delete(d -> d.objects(objects)));
        if (!response.errors().isEmpty()) {
          var error = response.errors().getFirst();
          IOException failure = new IOException(error.toString());
          throw "AccessDenied".equals(error.code())
              ? new RejectedRequestException(failure)
              : failure;
        }
      }
    }
    if (!name.key().isEmpty()) {
      deleteObject(name);
    }
  }

  @Override
  protected void discardOutputs(String directory) {
    ObjectName name = ObjectName.parseLocation(directory);
    MultipartUpload.abortUploads(
        client, name, key -> key.indexOf('/', name.getPrefix().length()) < 0);
  }

  @Override
  public void close() {
    client.close();
    httpClient.close();
    downloadClient.close();
    downloadHttpClient.close();
  }

  static Optional<HeadObjectResponse> fetchMetadata(S3Client client, ObjectName name) {
    if (name.key().isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(client.headObject(b -> b.bucket(name.bucket()).key(name.key())));
    } catch (NoSuchKeyException exception) {
      return Optional.empty();
    }
  }

  private boolean hasDescendants(ObjectName directory) {
    var pages = client.listObjectsV2Paginator(createListing(directory).maxKeys(1).build());
    return pages.contents().iterator().hasNext();
  }

  private void copyObject(ObjectName source, HeadObjectResponse metadata, ObjectName target) {
    long size = metadata.contentLength();
    if (size <= copyPartSize) {
      client.copyObject(
          b ->
              b.sourceBucket(source.bucket())
                  .sourceKey(source.key())
                  .destinationBucket(target.bucket())
                  .destinationKey(target.key()));
      return;
    }
    MultipartUpload upload =
        new S3Moves(client, copyPartSize).copyToUpload(source, metadata, target);
    upload.runOrAbort(upload::completeUpload);
  }

  private void deleteObject(ObjectName name) {
    client.deleteObject(b -> b.bucket(name.bucket()).key(name.key()));
  }

  private static FileStatus createFileStatus(
      String location, long size, String etag, @Nullable Instant modificationTime) {
    // Some servers quote an ETag in a header but not in a listing.
    return new FileStatus(
        location,
        size,
        false,
        ("ETag " + etag).replace("\"", ""),
        "",
        convertTime(modificationTime));
  }

  /** A header has whole seconds, but some servers' listings are more precise. */
  private static long convertTime(@Nullable Instant time) {
    return time == null ? 0 : time.truncatedTo(ChronoUnit.SECONDS).toEpochMilli();
  }

  private S3Client createClient(SdkHttpClient httpClient, boolean hasEndpoint) {
    return S3Client.builder()
        .httpClient(httpClient)
        .forcePathStyle(hasEndpoint)
        .overrideConfiguration(
            b ->
                b.addExecutionInterceptor(new ErrorInterceptor())
                    .addExecutionInterceptor(new ResponseValidator())
                    .retryStrategy(retryStrategy))
        // Older MinIO and Dell ECS reject a batch deletion without Content-MD5.
        .addPlugin(LegacyMd5Plugin.create())
        .build();
  }

  private static Apache5HttpClient.Builder configureHttpClient() {
    return Apache5HttpClient.builder()
        .maxConnections(1024)
        .connectionTimeout(Duration.ofSeconds(3));
  }

  private static ListObjectsV2Request.Builder createListing(ObjectName directory) {
    return ListObjectsV2Request.builder().bucket(directory.bucket()).prefix(directory.getPrefix());
  }
}
