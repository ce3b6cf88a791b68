package org.lorvik.engine.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.lorvik.storage.BlockingCall;

/**
 * Writes one byte through to a mapped file's disk at intervals. A page fault cannot be observed,
 * but this {@link BlockingCall} hangs with it.
 */
final class DiskProbe implements AutoCloseable {
  // The write may queue behind this much writeback, which extends its timeout.
  private static final long QUEUED_BYTES = 32 << 20;

  private final CountDownLatch closed = new CountDownLatch(1);

  DiskProbe(Path mappedPath, long intervalMillis) {
    Thread.ofPlatform()
        .name("disk-probe")
        .daemon()
        .start(() -> runProbes(mappedPath, intervalMillis));
  }

  /** Does not wait for a running write. */
  @Override
  public void close() {
    closed.countDown();
  }

  private void runProbes(Path mappedPath, long intervalMillis) {
    try {
      while (!closed.await(intervalMillis, TimeUnit.MILLISECONDS)) {
        writeByte(mappedPath);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void writeByte(Path mappedPath) {
    try (var _ =
            BlockingCall.startCall(
                BlockingCall.Operation.SYNC, "file:" + mappedPath, QUEUED_BYTES);
        FileChannel channel =
            FileChannel.open(
                SpillFile.createUniquePath(mappedPath),
                CREATE_NEW,
                WRITE,
                DSYNC,
                DELETE_ON_CLOSE)) {
      channel.write(ByteBuffer.allocate(1));
    } catch (IOException _) {
      // A disk that reports an error does not hang.
    }
  }
}
