package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.WorkerMessage;

class HeartbeatRepeaterTest {
  private static final long TIMEOUT_MILLIS = 4000;

  private final HeartbeatRepeater repeater = new HeartbeatRepeater(() -> TIMEOUT_MILLIS);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @BeforeEach
  void startRepeating() {
    channel.freezeTime();
    repeater.startRepeating(channel);
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void repeatsNothingWhileEventThreadRuns() {
    for (int tick = 0; tick < 100; tick++) {
      repeater.recordHeartbeat(WorkerMessage.getDefaultInstance());
      advanceOneTick();
    }

    assertThat(channel.outboundMessages()).isEmpty();
  }

  @Test
  void stopsRepeatingForHungEventThread() {
    repeater.recordHeartbeat(WorkerMessage.getDefaultInstance());
    for (int tick = 0; tick < 100; tick++) {
      advanceOneTick();
    }

    assertThat(channel.outboundMessages()).hasSize(HeartbeatRepeater.MAX_REPETITION_COUNT);
  }

  private void advanceOneTick() {
    channel.advanceTimeBy(TIMEOUT_MILLIS / HeartbeatRepeater.TICKS_PER_TIMEOUT, MILLISECONDS);
    channel.runPendingTasks();
  }
}
