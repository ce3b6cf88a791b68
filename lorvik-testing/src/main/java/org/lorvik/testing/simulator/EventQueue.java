package org.lorvik.testing.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** The simulated clock, its events and the only source of randomness. Times are in microseconds. */
final class EventQueue {
  static final long MILLISECOND = 1000;
  static final long SECOND = 1_000_000;

  private record Event(long time, long sequenceNumber, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time
          ? Long.compare(time, other.time)
          : Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }

  final SplittableRandom random;
  private final Queue<Event> events = new PriorityQueue<>();
  private final boolean printsTrace;
  private long time;
  private long eventCount;
  private long historyHash;

  EventQueue(long seed, boolean printsTrace) {
    this.random = new SplittableRandom(seed);
    this.printsTrace = printsTrace;
  }

  long getTime() {
    return time;
  }

  /** Returns a hash of the time and order of every event so far. */
  long getHistoryHash() {
    return historyHash;
  }

  void scheduleEvent(long delay, Runnable action) {
    events.add(new Event(time + delay, eventCount++, action));
  }

  void runNextEvent() {
    Event event = events.remove();
    time = event.time();
    historyHash = (historyHash * 31 + time) * 31 + event.sequenceNumber();
    event.action().run();
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a log-uniform value, so that every order of magnitude is equally likely. */
  long drawDuration(long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  /** Returns up to {@code count} different elements. */
  <T> List<T> drawSample(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.clamp(count, 0, shuffled.size()));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void printTrace(Supplier<String> line) {
    if (printsTrace) {
      System.out.printf("%10.6f %s%n", (double) time / SECOND, line.get().replaceAll("\\s+", " "));
    }
  }
}
