package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BlockingCallTest {
  private final List<String> observedCalls = new ArrayList<>();

  @Test
  @Timeout(60)
  void listsFileCallUntilItReturns(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    String location = "file:" + pipe;
    FutureTask<Boolean> read =
        new FutureTask<>(
            () -> {
              new FileStorage().readFully(location, 0, MemorySegment.NULL);
              return true;
            });
    Thread.ofPlatform().daemon().start(read);
    while (describeCalls(location).isEmpty()) {
      Thread.sleep(1);
    }

    Files.newOutputStream(pipe).close();

    assertThat(read.get()).isTrue();
    assertThat(describeCalls(location)).isEmpty();
  }

  @Test
  void outputCallsIncludeEarlierBytes() throws IOException {
    String location = "file:/output";
    try (StorageOutput output =
        new AtomicOutput(location) {
          @Override
          protected void appendContent(MemorySegment source) {
            observedCalls.addAll(describeCalls(location));
          }

          @Override
          protected void publishContent() throws IOException {
            observedCalls.addAll(describeCalls(location));
            throw new IOException("injected failure");
          }

          @Override
          protected void discardContent() {
            observedCalls.addAll(describeCalls(location));
          }
        }) {
      output.write(new byte[3]);
      output.write(new byte[4]);
      assertThatIOException().isThrownBy(output::commit);
    }

    assertThat(observedCalls).containsExactly("WRITE 3", "WRITE 7", "SYNC 7", "DELETE 7");
    assertThat(describeCalls(location)).isEmpty();
  }

  @Test
  void streamHasCallOnlyDuringRead() throws IOException {
    String location = "file:/input";
    InputStream backend =
        new InputStream() {
          @Override
          public int read() {
            observedCalls.addAll(describeCalls(location));
            return -1;
          }

          @Override
          public int read(byte[] bytes, int offset, int length) {
            return read();
          }
        };
    try (InputStream input = new LocatedInputStream(location, 0, backend)) {
      assertThat(input.read(new byte[5])).isNegative();

      assertThat(observedCalls).containsExactly("READ 5");
      assertThat(describeCalls(location)).isEmpty();
    }
  }

  @Test
  void listsNoCallOfRemoteBackend() {
    for (String location : List.of("s3://bucket/file", "hdfs://host/file")) {
      try (var _ = BlockingCall.startCall(BlockingCall.Operation.WRITE, location, 1)) {
        assertThat(describeCalls(location)).isEmpty();
      }
    }
  }

  @Test
  void streamCallsHaveFileOffsets() throws IOException {
    String location = "file:/offsets";
    List<Long> offsets = new ArrayList<>();
    InputStream backend =
        new ByteArrayInputStream(new byte[20]) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            BlockingCall.listPendingCalls().stream()
                .filter(call -> call.getLocation().equals(location))
                .forEach(call -> offsets.add(call.getOffset()));
            return super.read(bytes, offset, length);
          }
        };
    try (InputStream input = new LocatedInputStream(location, 100, backend)) {
      assertThat(input.read(new byte[5])).isEqualTo(5);
      input.skipNBytes(2);
      assertThat(input.read()).isZero();
    }

    assertThat(offsets).containsExactly(100L, 107L);
  }

  private static List<String> describeCalls(String location) {
    return BlockingCall.listPendingCalls().stream()
        .filter(call -> call.getLocation().equals(location))
        .map(call -> call.getOperation() + " " + call.getByteCount())
        .toList();
  }

  @Test
  void listsReadOfConnector() {
    try (var _ = BlockingCall.startRead("gs://bucket/file", 0, 1)) {
      assertThat(describeCalls("gs://bucket/file")).containsExactly("READ 1");
    }
  }
}
