package org.lorvik.engine.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.process.RuntimeFixtures.HOST;
import static org.lorvik.engine.process.RuntimeFixtures.SECRET;
import static org.lorvik.engine.process.RuntimeFixtures.takeNext;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.memory.NativeAllocator;
import org.lorvik.engine.protocol.Frame;

class LinkFaultTest {
  private static final String OTHER_HOST = "127.0.0.2";
  private static final LinkProxy.Filter FORWARD_ALL = (_, _) -> true;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversEachFrameOnceAcrossResetsWithoutReport(boolean usesTls) throws Exception {
    long allocatedBytes = NativeAllocator.getAllocatedBytes();
    LinkProxy.Filter resetFilter =
        (_, offset) -> {
          if (offset > LinkProtocol.MAX_GRANT_BYTES + 500_000) {
            throw new IOException("injected reset");
          }
          return true;
        };
    try (var sender = new TestWorker(new ClusterSecret(SECRET, usesTls));
        var receiver = new TestWorker(new ClusterSecret(SECRET, usesTls));
        var proxy = new LinkProxy(OTHER_HOST, receiver, resetFilter, FORWARD_ALL)) {
      List<Integer> sizes = IntStream.range(0, 160).mapToObj(index -> index * 1001).toList();
      sizes.forEach(size -> sender.endpoint.sendFrame(proxy.info, sender.createFrame(size)));

      List<Integer> receivedSizes = new ArrayList<>();
      while (receivedSizes.size() < sizes.size()) {
        receivedSizes.add(takeNext(receiver.receivedFrameSizes));
      }
      assertThat(receivedSizes).containsExactlyInAnyOrderElementsOf(sizes);
      assertThat(proxy.connectionCount).hasValueGreaterThan(3);
      assertThat(sender.unreachableIncarnations).isEmpty();
    }
    assertThat(NativeAllocator.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }

  @Test
  void deliversNewEpochAfterResetWithUnacknowledgedStaleFrame() throws Exception {
    var secret = new ClusterSecret(SECRET, false);
    var hasFirstFrame = new AtomicBoolean();
    LinkProxy.Filter resetFilter =
        (index, _) -> {
          if (index == 0 && hasFirstFrame.get()) {
            throw new IOException("injected reset");
          }
          return true;
        };
    try (var sender = new TestWorker(secret);
        var receiver = new TestWorker(secret);
        var proxy =
            new LinkProxy(
                OTHER_HOST,
                receiver,
                resetFilter,
                (index, _) -> index > 0 || !hasFirstFrame.get())) {
      Frame staleFrame = sender.createFrame(2000);
      Frame newFrame = sender.createFrame(1000);
      assertThat(staleFrame.epoch()).isLessThan(newFrame.epoch());
      sender.endpoint.sendFrame(proxy.info, staleFrame);
      assertThat(takeNext(receiver.receivedFrameSizes)).isEqualTo(2000);
      hasFirstFrame.set(true);

      sender.endpoint.discardFramesBefore(newFrame.epoch());
      sender.endpoint.sendFrame(proxy.info, newFrame);

      assertThat(takeNext(receiver.receivedFrameSizes)).isEqualTo(1000);
      assertThat(proxy.connectionCount).hasValue(2);
    }
  }

  /** The links share one test so that their timeouts of 10 s overlap. */
  @Test
  void detectsStalledLinksButNotSlowLink() throws Exception {
    var secret = new ClusterSecret(SECRET, false);
    LinkProxy.Filter stallFilter = (index, offset) -> index > 0 || offset < 10_000;
    LinkProxy.Filter slowFilter =
        (_, _) -> {
          Thread.sleep(95); // 12 s for the largest frame.
          return true;
        };
    try (var sender = new TestWorker(secret);
        var receiver = new TestWorker(secret);
        var unreachableReceiver = new TestWorker(secret);
        var stalledProxy = new LinkProxy(HOST, receiver, stallFilter, FORWARD_ALL);
        var blackholeProxy =
            new LinkProxy(
                HOST,
                unreachableReceiver,
                FORWARD_ALL,
                (_, _) -> unreachableReceiver.receivedFrameSizes.isEmpty());
        var resumedProxy = new LinkProxy(OTHER_HOST, receiver, stallFilter, FORWARD_ALL);
        var slowProxy = new LinkProxy(HOST, receiver, slowFilter, FORWARD_ALL)) {
      sendFrame(sender, stalledProxy, 1, 20_000);
      for (int index = 0; index < 32; index++) {
        sendFrame(sender, blackholeProxy, 2, Frame.MAX_PAYLOAD_BYTES);
      }
      sendFrame(sender, resumedProxy, 3, 30_000);
      sendFrame(sender, slowProxy, 4, Frame.MAX_PAYLOAD_BYTES);

      assertThat(
              List.of(
                  takeNext(sender.unreachableIncarnations),
                  takeNext(sender.unreachableIncarnations)))
          .containsExactlyInAnyOrder(1L, 2L);
      assertThat(sender.isLastFailureTimeout).isTrue();
      assertThat(
              List.of(takeNext(receiver.receivedFrameSizes), takeNext(receiver.receivedFrameSizes)))
          .containsExactlyInAnyOrder(30_000, Frame.MAX_PAYLOAD_BYTES);
      assertThat(sender.unreachableIncarnations).isEmpty();
    }
  }

  private static void sendFrame(TestWorker sender, LinkProxy proxy, long incarnation, int size) {
    sender.endpoint.sendFrame(
        proxy.info.toBuilder().setIncarnation(incarnation).build(), sender.createFrame(size));
  }
}
