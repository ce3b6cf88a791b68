package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.WorkerMessage;
import org.slf4j.LoggerFactory;

/**
 * Repeats a worker's last heartbeat from the I/O thread while the event thread is blocked, for
 * example by a busy disk. The repetitions end after three timeouts, so a hung worker is evicted.
 */
final class HeartbeatRepeater {
  static final int TICKS_PER_TIMEOUT = 4;
  static final int MAX_REPETITION_COUNT = 3 * TICKS_PER_TIMEOUT;

  private record Heartbeat(WorkerMessage message, long sentNanos, AtomicInteger tickCount) {}

  private final LongSupplier timeoutMillis;
  private volatile @Nullable Heartbeat lastHeartbeat;

  HeartbeatRepeater(LongSupplier timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
  }

  /** Records a heartbeat of the event thread. */
  void recordHeartbeat(WorkerMessage message) {
    Heartbeat previous = lastHeartbeat;
    long nowNanos = System.nanoTime();
    lastHeartbeat = new Heartbeat(message, nowNanos, new AtomicInteger());
    long gapMillis = previous == null ? 0 : NANOSECONDS.toMillis(nowNanos - previous.sentNanos());
    if (gapMillis > timeoutMillis.getAsLong() / 2) {
      LoggerFactory.getLogger(HeartbeatRepeater.class)
          .warn("the event thread or the whole process was blocked for {} ms", gapMillis);
    }
  }

  /** Repeats overdue heartbeats on {@code channel} until it closes. */
  void startRepeating(Channel channel) {
    long intervalMillis = timeoutMillis.getAsLong() / TICKS_PER_TIMEOUT;
    long lateNanos = System.nanoTime() + MILLISECONDS.toNanos(2 * intervalMillis);
    var _ =
        channel
            .eventLoop()
            .schedule(() -> repeatIfOverdue(channel, lateNanos), intervalMillis, MILLISECONDS);
  }

  private void repeatIfOverdue(Channel channel, long lateNanos) {
    if (!channel.isActive()) {
      return;
    }
    Heartbeat heartbeat = lastHeartbeat;
    // After a pause of the whole process, the event thread sends its own heartbeat.
    if (heartbeat != null && System.nanoTime() - lateNanos < 0) {
      int tickCount = heartbeat.tickCount().getAndIncrement();
      if (tickCount > 0 && tickCount <= MAX_REPETITION_COUNT) {
        MessageCodec.sendMessage(channel, heartbeat.message().toByteArray());
      }
    }
    startRepeating(channel);
  }
}
