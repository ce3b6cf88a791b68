package org.lorvik.engine.log;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One shard's log segments by superstep. */
public final class MessageLog {
  private final int shard;
  private final NavigableMap<Integer, LogSegment> segments = new TreeMap<>();

  public MessageLog(int shard) {
    this.shard = shard;
  }

  public boolean hasSegment(int superstep) {
    return segments.containsKey(superstep);
  }

  public LogSegment getSegment(int superstep) {
    return Objects.requireNonNull(
        segments.get(superstep), () -> "shard " + shard + " has no log of superstep " + superstep);
  }

  /** Returns the segments up to and including {@code lastSuperstep}, in order. */
  public List<LogSegment> listSegments(int lastSuperstep) {
    return List.copyOf(segments.headMap(lastSuperstep, true).values());
  }

  /** Appends an empty segment. */
  public LogSegment addSegment(int superstep) {
    LogSegment segment = new LogSegment(shard, superstep);
    segments.put(superstep, segment);
    return segment;
  }

  /** Removes the segment of {@code superstep}, if there is one. */
  public void removeSegment(int superstep, Consumer<LogSegment> onRemoved) {
    removeSegments(segments.subMap(superstep, superstep + 1), onRemoved);
  }

  /** Removes the segments that a redo from {@code checkpointSuperstep} does not read. */
  public void removeSegmentsBelow(int checkpointSuperstep, Consumer<LogSegment> onRemoved) {
    removeSegments(segments.headMap(checkpointSuperstep), onRemoved);
  }

  public void removeSegmentsFrom(int firstSuperstep, Consumer<LogSegment> onRemoved) {
    removeSegments(segments.tailMap(firstSuperstep), onRemoved);
  }

  /** Takes the segments of {@code other}, whose supersteps this log lacks. */
  public void takeSegments(MessageLog other) {
    segments.putAll(other.segments);
    other.segments.clear();
  }

  private static void removeSegments(
      Map<Integer, LogSegment> view, Consumer<LogSegment> onRemoved) {
    view.values().forEach(onRemoved);
    view.clear();
  }
}
