package org.lorvik.engine.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Helpers for tests with real threads and loopback sockets. */
public final class RuntimeFixtures {
  public static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  public static final String SECRET = "the secret of the tests";

  /** Bounds a test that would otherwise hang. */
  public static final int TIMEOUT_SECONDS = 60;

  private static final int UNKNOWN_FIELD_NUMBER = 9999;

  /**
   * Below the ephemeral range, so that no client socket takes a port between two binds. Each
   * Surefire fork has its own range of 500 ports.
   */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(
          12_000
              + 500 * (Integer.getInteger("lorvik.forkNumber", 0) % 40)
              + ThreadLocalRandom.current().nextInt(250));

  private RuntimeFixtures() {}

  public static InetSocketAddress findFreeAddress() {
    while (true) {
      var address = new InetSocketAddress(HOST, NEXT_PORT.incrementAndGet());
      try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
        return address;
      } catch (IOException _) {
        // The port is in use.
      }
    }
  }

  public static void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() < deadlineNanos).as(description).isTrue();
      Thread.sleep(5);
    }
  }

  public static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, SECONDS);
    assertThat(element).as("the next event").isNotNull();
    return element;
  }

  /** Returns content for any message type, since the runtime treats messages as opaque. */
  public static UnknownFieldSet encodeTexts(List<String> texts) {
    var field = UnknownFieldSet.Field.newBuilder();
    texts.forEach(text -> field.addLengthDelimited(ByteString.copyFromUtf8(text)));
    return UnknownFieldSet.newBuilder().addField(UNKNOWN_FIELD_NUMBER, field.build()).build();
  }

  public static List<String> decodeTexts(Message message) {
    return message
        .getUnknownFields()
        .getField(UNKNOWN_FIELD_NUMBER)
        .getLengthDelimitedList()
        .stream()
        .map(ByteString::toStringUtf8)
        .toList();
  }
}
