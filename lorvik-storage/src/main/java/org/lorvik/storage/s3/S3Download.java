package org.lorvik.storage.s3;

import static org.lorvik.storage.StorageExceptions.createEndOfFileException;
import static org.lorvik.storage.StorageExceptions.createMissingFileException;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Reads a range of an object. The SDK does not retry a failed response body, so this stream resumes
 * it, from the same version of the object.
 */
final class S3Download extends InputStream {
  /** An end offset that means the end of the object. */
  static final long END_OF_OBJECT = Long.MAX_VALUE;

  private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;
  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 5;
  private static final Pattern CONTENT_RANGE =
      Pattern.compile("bytes (\\d{1,18})-(\\d{1,18})/(\\d{1,18})");

  private final S3Client client;
  private final String location;
  private final @Nullable String etag;
  private final long endOffset;
  private long offset;
  private ResponseInputStream<GetObjectResponse> body;

  private S3Download(S3Client client, String location, long offset, long requestedEndOffset)
      throws IOException {
    this.client = client;
    this.location = location;
    this.offset = offset;
    body = requestRange(requestedEndOffset, null);
    etag = body.response().eTag();
    endOffset = offset + body.response().contentLength();
  }

  /** Opens the range up to {@code endOffset}, exclusive, or up to the object's end if earlier. */
  static InputStream openRange(S3Client client, String location, long offset, long endOffset)
      throws IOException {
    try {
      if (offset < endOffset) {
        return new S3Download(client, location, offset, endOffset);
      }
    } catch (S3Exception exception) {
      if (exception.statusCode() != HTTP_RANGE_NOT_SATISFIABLE) {
        throw exception;
      }
    }
    // HTTP cannot express an empty range.
    long size =
        S3Storage.fetchMetadata(client, ObjectName.parseLocation(location))
            .orElseThrow(() -> createMissingFileException(location))
            .contentLength();
    if (offset > size) {
      throw createEndOfFileException(location, offset);
    }
    if (offset < Math.min(size, endOffset)) {
      throw new IOException("the object was replaced while it was opened");
    }
    return InputStream.nullInputStream();
  }

  @Override
  public int read() throws IOException {
    byte[] value = readNBytes(1);
    return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] bytes, int index, int length) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        int byteCount = body.read(bytes, index, length);
        if (byteCount < 0 && offset < endOffset) {
          throw new IOException("the response ended at offset " + offset + " of " + endOffset);
        }
        offset += Math.max(0, byteCount);
        return byteCount;
      } catch (IOException exception) {
        body.abort();
        if (attempt == MAX_ATTEMPTS_WITHOUT_PROGRESS || offset == endOffset) {
          throw exception;
        }
        body = requestRange(endOffset, etag);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (offset < endOffset) {
      // Closing would download the remainder in order to reuse the connection.
      body.abort();
    } else {
      body.close();
    }
  }

  /**
   * HTTP lets a server or a proxy ignore a range, and send the whole object without that header.
   */
  private boolean hasRequestedRange(GetObjectResponse response, long requestedEndOffset) {
    long length = response.contentLength();
    if (response.contentRange() == null) {
      return offset == 0
          && length <= requestedEndOffset
          && response.sdkHttpResponse().statusCode() == HttpURLConnection.HTTP_OK;
    }
    Matcher range = CONTENT_RANGE.matcher(response.contentRange());
    return range.matches()
        && Long.parseLong(range.group(1)) == offset
        && Long.parseLong(range.group(2)) == offset + length - 1
        && offset + length == Math.min(requestedEndOffset, Long.parseLong(range.group(3)));
  }

  private ResponseInputStream<GetObjectResponse> requestRange(
      long requestedEndOffset, @Nullable String expectedEtag) throws IOException {
    ObjectName name = ObjectName.parseLocation(location);
    var request =
        GetObjectRequest.builder().bucket(name.bucket()).key(name.key()).ifMatch(expectedEtag);
    if (requestedEndOffset != END_OF_OBJECT) {
      request.range("bytes=" + offset + "-" + (requestedEndOffset - 1));
    } else if (offset > 0) {
      request.range("bytes=" + offset + "-");
    }
    try {
      // A zero timeout lets the caller delay its first read.
      var response =
          client.getObject(request.build(), ResponseTransformer.toInputStream(Duration.ZERO));
      if (!hasRequestedRange(response.response(), requestedEndOffset)) {
        response.abort();
        throw new IOException(
            "the response to a request for the bytes from offset %d has %d bytes and the Content-Range %s"
                .formatted(
                    offset,
                    response.response().contentLength(),
                    response.response().contentRange()));
      }
      return response;
    } catch (NoSuchKeyException exception) {
      throw createMissingFileException(location);
    } catch (S3Exception exception) {
      S3Storage.checkNotDenied(location, exception);
      if (exception.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
        throw new IOException("the object was replaced while it was read", exception);
      }
      throw exception;
    }
  }
}
