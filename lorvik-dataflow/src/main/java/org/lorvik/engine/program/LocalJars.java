package org.lorvik.engine.program;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.BlockingCall.Operation;

/** Opens jars from temporary files, so that their entries take no heap until they are read. */
public final class LocalJars {
  private static final String FILE_PREFIX = "lorvik-jar-copy-";
  private static final String FILE_SUFFIX = ".tmp";
  private static final int BUFFER_BYTES = 256 << 10;

  /** A failure of the local disk, as opposed to the jar's storage. */
  static final class CopyException extends IOException {
    private static final long serialVersionUID = 1;

    CopyException(Path directory, IOException cause) {
      super("cannot copy the jar to " + directory + ": " + cause, cause);
    }
  }

  private LocalJars() {}

  /**
   * Returns the location that the {@link BlockingCall}s of all copies in {@code directory} have.
   */
  public static String getLocation(Path directory) {
    return "file:" + directory.resolve(FILE_PREFIX + "*" + FILE_SUFFIX);
  }

  /** Deletes the incomplete copies of killed processes. The caller has locked {@code directory}. */
  public static void deleteCopies(Path directory) throws IOException {
    try (var copies = Files.newDirectoryStream(directory, FILE_PREFIX + "[0-9]*" + FILE_SUFFIX)) {
      for (Path copy : copies) {
        Files.deleteIfExists(copy);
      }
    }
  }

  /** Copies and verifies a jar. Its file is unlinked at once, and freed when the jar is closed. */
  static VerifiedJar openCopy(InputStream content, Path directory, Consumer<IOException> onDamage)
      throws IOException {
    Path path = createTemporaryFile(directory);
    try {
      long byteCount = 0;
      for (byte[] bytes = content.readNBytes(BUFFER_BYTES);
          bytes.length > 0;
          bytes = content.readNBytes(BUFFER_BYTES)) {
        byteCount += bytes.length;
        try (var _ = BlockingCall.startCall(Operation.WRITE, getLocation(directory), byteCount)) {
          Files.write(path, bytes, StandardOpenOption.APPEND);
        } catch (IOException exception) {
          throw new CopyException(directory, exception);
        }
      }
      try (var _ = BlockingCall.startCall(Operation.READ, getLocation(directory), byteCount)) {
        return new VerifiedJar(path, onDamage);
      }
    } catch (ZipException exception) {
      throw new JobFailedException("the jar is damaged: " + exception.getMessage(), exception);
    } finally {
      try (var _ = BlockingCall.startCall(Operation.DELETE, getLocation(directory), 0)) {
        Files.delete(path);
      }
    }
  }

  private static Path createTemporaryFile(Path directory) throws IOException {
    try (var _ = BlockingCall.startCall(Operation.WRITE, getLocation(directory), 0)) {
      return Files.createTempFile(Files.createDirectories(directory), FILE_PREFIX, FILE_SUFFIX);
    } catch (IOException exception) {
      // Unwrapped, it would be reported as a missing or forbidden file of the job.
      throw new CopyException(directory, exception);
    }
  }
}
