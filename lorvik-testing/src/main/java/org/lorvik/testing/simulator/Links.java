package org.lorvik.testing.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The directed links between hosts. A blocked link delays its packets, as TCP retransmits them. */
final class Links {
  static final int HOST_COUNT = 16;

  private final EventQueue queue;
  private final long maxLatency;
  private final long[][] blockEndTimes = new long[HOST_COUNT][HOST_COUNT];
  private final long[][] rejectionEndTimes = new long[HOST_COUNT][HOST_COUNT];
  private final Map<Set<Integer>, FaultIntervals> faultsByHostPair = new HashMap<>();

  Links(EventQueue queue, long maxLatency) {
    this.queue = queue;
    this.maxLatency = maxLatency;
  }

  long drawLatency() {
    return queue.drawDuration(20, maxLatency);
  }

  /** Returns the time until the link carries packets again. */
  long getBlockedDuration(int source, int target) {
    return Math.max(0, blockEndTimes[source][target] - queue.getTime());
  }

  boolean canConnect(int source, int target) {
    return getBlockedDuration(source, target) + getBlockedDuration(target, source) == 0;
  }

  /** Tells {@code process} whether the target's kernel answers, which no process there affects. */
  void probeHost(
      int source, int target, long timeout, SimulatedProcess process, Consumer<Boolean> onResult) {
    boolean isReachable = canConnect(source, target);
    process.scheduleAction(
        isReachable ? drawLatency() + drawLatency() : timeout, () -> onResult.accept(isReachable));
  }

  void blockLink(int source, int target, long duration) {
    if (source != target) {
      getFaults(source, target).addInterval(queue.getTime(), duration);
      blockEndTimes[source][target] =
          Math.max(blockEndTimes[source][target], queue.getTime() + duration);
    }
  }

  /** Makes frames fail at once, as behind a firewall that answers with TCP resets. */
  void rejectFrames(int source, int target, long duration) {
    getFaults(source, target).addInterval(queue.getTime(), duration);
    rejectionEndTimes[source][target] = queue.getTime() + duration;
  }

  boolean isRejected(int source, int target) {
    return queue.getTime() < rejectionEndTimes[source][target];
  }

  /** Returns whether either direction was blocked or rejected after {@code time}. */
  boolean wasFaultyAfter(int first, int second, long time) {
    return Stream.of(blockEndTimes, rejectionEndTimes)
        .anyMatch(endTimes -> Math.max(endTimes[first][second], endTimes[second][first]) > time);
  }

  /** Returns whether any link of {@code host} has been blocked or rejected. */
  boolean hasHadFault(int host) {
    return IntStream.range(0, HOST_COUNT).anyMatch(other -> wasFaultyAfter(host, other, 0));
  }

  /** Returns the periods in which either direction was blocked or rejected. */
  FaultIntervals getFaults(int first, int second) {
    return faultsByHostPair.computeIfAbsent(
        Set.copyOf(List.of(first, second)), _ -> new FaultIntervals());
  }

  void isolateHost(int host, long duration, boolean blocksOutbound, boolean blocksInbound) {
    for (int other = 0; other < HOST_COUNT; other++) {
      blockLink(host, other, blocksOutbound ? duration : 0);
      blockLink(other, host, blocksInbound ? duration : 0);
    }
  }
}
