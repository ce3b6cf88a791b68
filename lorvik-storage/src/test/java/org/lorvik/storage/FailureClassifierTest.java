package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.S3Exception;

class FailureClassifierTest {
  @Test
  void outageIsNeverPermanent() {
    for (Exception failure :
        List.of(
            new IOException("No space left on device"),
            new IllegalArgumentException(new UnknownHostException("namenode")),
            S3Exception.builder().statusCode(503).build())) {
      assertThat(wrapFailure(failure)).isExactlyInstanceOf(IOException.class);
    }
  }

  @Test
  void mountErrorHasLocationOnlyOnFileSystem() {
    for (Exception failure :
        List.of(
            new FileSystemException("/a", null, "Stale file handle"),
            new IOException("Input/output error"))) {
      assertThat(wrapFailure(failure))
          .isInstanceOf(FileSystemFaultException.class)
          .hasFieldOrPropertyWithValue("location", "file:/a");
      assertThat(FailureClassifier.createException("hdfs://server/a", "cannot read", failure))
          .isExactlyInstanceOf(IOException.class);
    }
  }

  @Test
  void mountErrorOfStreamHasByteRange() {
    InputStream input =
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new IOException("Input/output error");
          }

          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            return read();
          }
        };

    assertThatThrownBy(() -> new LocatedInputStream("file:/a", 100, input).readNBytes(7))
        .hasFieldOrPropertyWithValue("offset", 100L)
        .hasFieldOrPropertyWithValue("byteCount", 7L);
  }

  @Test
  void clientDefectOrRefusalIsRejection() {
    for (Exception failure :
        List.of(
            new NullPointerException(),
            new AccessDeniedException("/a"),
            new FileSystemException("/a", null, "Not a directory"),
            new FileSystemException("/a", null, "Read-only file system"),
            new RejectedRequestException(S3Exception.builder().statusCode(400).build()))) {
      assertThat(wrapFailure(failure))
          .isInstanceOf(RejectedRequestException.class)
          .hasFieldOrPropertyWithValue("location", "file:/a");
    }
  }

  @Test
  void wrongConfigurationIsPermanentAtOnce() {
    assertThat(wrapFailure(new IOException(new PermanentStorageException("region"))))
        .isInstanceOf(PermanentStorageException.class);
  }

  @Test
  void missingClassIsPermanent() {
    assertThat(wrapFailure(new IOException("HTTP 404", new ClassNotFoundException("a.B"))))
        .isInstanceOf(PermanentStorageException.class)
        .hasMessageContaining("a.B");
  }

  private static IOException wrapFailure(Exception failure) {
    return FailureClassifier.createException("file:/a", "cannot read file:/a", failure);
  }
}
