package org.lorvik.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.PreparedMove;
import org.lorvik.storage.RejectedRequestException;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.storage.StorageExceptions;
import org.lorvik.storage.StorageOutput;
import org.lorvik.storage.VerifiedOutput;
import software.amazon.awssdk.utils.Md5Utils;

/** Uses a mock server for the responses that SeaweedFS never sends. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class S3ResponsesTest {
  private static final List<PreparedMove> STALE_MOVES =
      List.of(new PreparedMove("file", "committed\nold-etag"));

  private final RoutingStorage storage = new RoutingStorage();
  private HttpServer server;

  @BeforeAll
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    System.setProperty("aws.endpointUrlS3", "http://localhost:" + server.getAddress().getPort());
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", SeaweedServer.ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SeaweedServer.SECRET_KEY);
  }

  @AfterAll
  void stopServer() {
    storage.close();
    server.stop(0);
  }

  @Test
  void listsByPrefixInDirectoryBucket() throws IOException {
    server.createContext(
        "/express",
        exchange -> {
          if (exchange.getRequestURI().getQuery().matches(".*prefix=[^&]*/(&.*)?")) {
            sendResponse(
                exchange,
                200,
                "<Result><IsTruncated>false</IsTruncated><Contents><Key>a/c</Key><Size>1</Size></Contents>"
                    + "<Contents><Key>a/_b</Key><Size>1</Size></Contents></Result>");
          } else {
            sendResponse(exchange, 400, "<Error><Code>InvalidRequest</Code></Error>");
          }
        });

    assertThat(storage.listByPrefix("s3://express/a", "_"))
        .map(FileStatus::getName)
        .containsExactly("_b");
  }

  @ParameterizedTest
  @CsvSource({
    "206, bytes 2-5/6, 2345, true",
    "200, , 012345, false",
    "206, , 2345, false",
    "206, bytes 0-3/6, 0123, false",
    "206, bytes 2-3/6, 23, false",
    "206, bytes 2-5/6, 23, false"
  })
  void downloadAcceptsOnlyTheRequestedRange(
      int status, @Nullable String range, String body, boolean isAccepted) throws IOException {
    String bucket = "range-" + Integer.toHexString(Objects.hash(status, range, body));
    server.createContext(
        "/" + bucket,
        exchange -> {
          if (range != null) {
            exchange.getResponseHeaders().add("Content-Range", range);
          }
          sendResponse(exchange, status, body);
        });
    String location = "s3://" + bucket + "/a";

    if (isAccepted) {
      try (InputStream input = storage.openStream(location, 2)) {
        assertThat(input).hasContent("2345");
      }
    } else {
      assertThatThrownBy(() -> storage.openStream(location, 2))
          .hasMessageContaining("Content-Range");
    }
  }

  @Test
  void bucketInAnotherRegionIsPermanent() {
    server.createContext(
        "/moved",
        exchange -> {
          exchange.getResponseHeaders().add("x-amz-bucket-region", "eu-west-1");
          sendResponse(exchange, 301, "<Error><Code>PermanentRedirect</Code></Error>");
        });
    String location = "s3://moved/edges";
    for (ThrowingCallable request :
        List.<ThrowingCallable>of(
            () -> storage.getStatus(location),
            () -> storage.listDirectory(location),
            () -> storage.readFile(location),
            () -> storage.writeFile(location, new byte[1]))) {
      assertThatThrownBy(request)
          .isInstanceOf(PermanentStorageException.class)
          .hasMessageContainingAll(location, "set AWS_REGION to eu-west-1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "403, InvalidObjectState, true",
    "400, ExpiredToken, false",
    "500, InternalError, false"
  })
  void onlyAnInvalidRequestIsRejected(int status, String code, boolean isRejected) {
    server.createContext(
        "/errors/" + code,
        exchange -> sendResponse(exchange, status, "<Error><Code>" + code + "</Code></Error>"));

    assertThatThrownBy(() -> storage.readFile("s3://errors/" + code))
        .cause()
        .matches(cause -> (cause.getCause() instanceof RejectedRequestException) == isRejected);
  }

  @ParameterizedTest
  @CsvSource({
    "403, AccessDenied",
    "404, NoSuchKey",
    "405, MethodNotAllowed",
    "501, NotImplemented"
  })
  void serverThatListsNoUploadsHasNone(int status, String code) throws IOException {
    server.createContext(
        "/uploads-" + status,
        exchange -> sendResponse(exchange, status, "<Error><Code>" + code + "</Code></Error>"));

    assertThat(storage.listPendingUploads("s3://uploads-" + status + "/edges")).isEmpty();
  }

  @Test
  void emptyObjectWithDescendantsIsDirectory() throws IOException {
    server.createContext(
        "/markers",
        exchange -> {
          if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().add("Content-Length", "0");
          }
          sendResponse(
              exchange,
              200,
              "<Result><IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>0</Size></Contents>"
                  + "<CommonPrefixes><Prefix>a/</Prefix></CommonPrefixes></Result>");
        });
    FileStatus expected = new FileStatus("s3://markers/a", 0, true);

    assertThat(storage.getStatus("s3://markers/a")).contains(expected);
    assertThat(storage.listDirectory("s3://markers")).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({"403, AccessDenied, true", "400, InvalidRequest, false"})
  void distinguishesDenialFromOutage(int status, String code, boolean isDenied) {
    server.createContext(
        "/bucket" + status,
        exchange -> sendResponse(exchange, status, "<Error><Code>" + code + "</Code></Error>"));
    String location = "s3://bucket" + status + "/a";

    for (ThrowingCallable request :
        List.<ThrowingCallable>of(
            () -> storage.getStatus(location), () -> storage.listDirectory(location))) {
      assertThatThrownBy(request)
          .matches(failure -> StorageExceptions.isAccessDenied((IOException) failure) == isDenied);
    }
  }

  @ParameterizedTest
  @CsvSource({"AccessDenied, false", "InvalidAccessKeyId, true"})
  void deletionIgnoresOnlyDeniedListingOfUploads(String code, boolean isFailureExpected) {
    String bucket = code.toLowerCase(Locale.ROOT);
    server.createContext(
        "/" + bucket,
        exchange -> {
          boolean listsUploads =
              String.valueOf(exchange.getRequestURI().getQuery()).contains("uploads");
          sendResponse(
              exchange,
              listsUploads ? 403 : 200,
              listsUploads
                  ? "<Error><Code>" + code + "</Code></Error>"
                  : "<Result><IsTruncated>false</IsTruncated></Result>");
        });

    Throwable failure = catchThrowable(() -> storage.deleteRecursively("s3://" + bucket + "/a"));

    assertThat(failure instanceof IOException).isEqualTo(isFailureExpected);
  }

  /** y/Q5Jg== is the CRC32 of 123456789. The download has other bytes. */
  @ParameterizedTest
  @CsvSource({"right, y/Q5Jg==, true", "wrong, AAAAAA==, false", "absent, , false"})
  void onlyConfirmedChecksumReplacesTheDownload(
      String bucket, @Nullable String crc32, boolean isAccepted) throws IOException {
    server.createContext(
        "/" + bucket,
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "etag");
          if (crc32 != null && exchange.getRequestMethod().equals("PUT")) {
            exchange.getResponseHeaders().add("x-amz-checksum-crc32", crc32);
          }
          sendResponse(exchange, 200, "123456780");
        });

    try (StorageOutput output = new VerifiedOutput(storage, "s3://" + bucket + "/part")) {
      output.write("123456789".getBytes(UTF_8));
      assertThat(catchThrowable(output::commit))
          .matches(
              failure -> isAccepted ? failure == null : failure instanceof CorruptFileException);
    }
  }

  @Test
  void batchDeletionHasContentMd5() throws IOException {
    AtomicBoolean hasValidMd5 = new AtomicBoolean();
    server.createContext(
        "/legacy",
        exchange -> {
          if (exchange.getRequestMethod().equals("POST")) {
            String md5 = Md5Utils.md5AsBase64(exchange.getRequestBody().readAllBytes());
            hasValidMd5.set(md5.equals(exchange.getRequestHeaders().getFirst("Content-MD5")));
          }
          sendResponse(
              exchange,
              200,
              "<Result><IsTruncated>false</IsTruncated><Contents><Key>a/b</Key></Contents><Deleted><Key>a/b</Key></Deleted></Result>");
        });

    storage.deleteRecursively("s3://legacy/a");

    assertThat(hasValidMd5).isTrue();
  }

  @Test
  void moveOutlastsThrottlingOfEachRequest() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    List<String> acceptedMethods = new CopyOnWriteArrayList<>();
    server.createContext(
        "/throttled",
        exchange -> {
          // The SDK's default is 4 attempts.
          if (requestCount.incrementAndGet() % 5 != 0) {
            sendResponse(exchange, 503, "");
            return;
          }
          acceptedMethods.add(exchange.getRequestMethod());
          sendMoveResponse(exchange);
        });

    List<PreparedMove> moves =
        storage.prepareMoves("s3://throttled/a", "s3://throttled/b", List.of("file"));
    storage.completeMoves("s3://throttled/a", "s3://throttled/b", moves);

    assertThat(acceptedMethods).containsExactly("HEAD", "POST", "PUT", "POST");
  }

  @Test
  void replacedPartIsCopiedAgainIntoSameUpload() throws IOException {
    List<String> completions = new CopyOnWriteArrayList<>();
    server.createContext(
        "/replaced",
        exchange -> {
          if (new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("old-etag")) {
            sendResponse(exchange, 400, "<Error><Code>InvalidPart</Code></Error>");
            return;
          }
          if (exchange.getRequestMethod().equals("POST")) {
            completions.add(exchange.getRequestURI().getQuery());
          }
          sendMoveResponse(exchange);
        });

    storage.completeMoves("s3://replaced/a", "s3://replaced/b", STALE_MOVES);

    assertThat(completions).containsExactly("uploadId=committed");
  }

  @Test
  void permanentlyRefusedPartIsNotOutage() {
    server.createContext(
        "/refused",
        exchange -> {
          if (exchange.getRequestMethod().equals("POST")) {
            sendResponse(exchange, 400, "<Error><Code>EntityTooSmall</Code></Error>");
          } else {
            sendMoveResponse(exchange);
          }
        });

    assertThatThrownBy(() -> storage.completeMoves("s3://refused/a", "s3://refused/b", STALE_MOVES))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContainingAll("s3://refused/b/file", "EntityTooSmall");
  }

  /** Each case replaces the responses to one kind of request, first once and then always. */
  @ParameterizedTest
  @CsvSource({
    "GET, list-type, ''",
    "GET, list-type, '<?xml version=\"1.0\"?> '",
    "GET, list-type, <Error><Code>InternalError</Code></Error>",
    "GET, list-type, <Result><IsTruncated>true</IsTruncated></Result>",
    "GET, uploads, ''",
    "POST, uploads, ''",
    "POST, uploadId, ''",
    "POST, uploadId, <Error><Code>InternalError</Code></Error>",
    "POST, delete, ''",
    "PUT, partNumber, ''",
    "PUT, null, ''"
  })
  void responseWithoutResultIsNoSuccess(String method, String query, String body) {
    String bucket = "aborted-" + Integer.toHexString(Objects.hash(method, query, body));
    AtomicInteger remainingFaultCount = new AtomicInteger(1);
    server.createContext(
        "/" + bucket,
        exchange -> {
          if (exchange.getRequestMethod().equals(method)
              && String.valueOf(exchange.getRequestURI().getQuery()).contains(query)
              && remainingFaultCount.getAndDecrement() > 0) {
            sendResponse(exchange, 200, body);
          } else {
            sendMoveResponse(exchange);
          }
        });
    String source = "s3://" + bucket + "/a";
    String target = "s3://" + bucket + "/b";
    ThrowingCallable requests =
        () -> {
          storage.completeMoves(source, target, storage.prepareMoves(source, target, List.of("x")));
          storage.moveFiles(source, target, List.of("y"));
          storage.deleteRecursively(source);
        };

    // A body that cannot be parsed is left to the caller's retry.
    if (catchThrowable(requests) == null) {
      assertThat(remainingFaultCount).hasValueLessThan(0);
    } else {
      assertThat(body).startsWith("<?xml");
    }
    remainingFaultCount.set(Integer.MAX_VALUE);
    assertThatThrownBy(requests).isExactlyInstanceOf(IOException.class);
  }

  @Test
  void commitComparesSizeOfMultipartObject() {
    server.createContext(
        "/short",
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "etag");
          sendMoveResponse(exchange);
        });

    assertThatThrownBy(() -> storage.writeFile("s3://short/_staging-a.claim/part", new byte[2]))
        .hasMessageContaining("an upload of 2 bytes, but the object has 1");
  }

  /** Sends a successful response that suits every request of a move. */
  private static void sendMoveResponse(HttpExchange exchange) throws IOException {
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.getResponseHeaders().add("Content-Length", "1");
    }
    sendResponse(
        exchange,
        200,
        "<CopyPartResult><UploadId>new</UploadId><ETag>new-etag</ETag><IsTruncated>false</IsTruncated>"
            + "<Contents><Key>a/x</Key></Contents><Deleted><Key>a/x</Key></Deleted></CopyPartResult>");
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(status, -1);
      } else {
        exchange.sendResponseHeaders(status, body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }
}
