package org.lorvik.engine.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One shard's log segments by superstep. A segment is a base segment, which decodes on its own, or
 * holds differences from the last base segment before it.
 */
public final class MessageLog {
  private record Entry(LogSegment segment, int baseSuperstep) {}

  private final int shard;
  private final NavigableMap<Integer, Entry> entries = new TreeMap<>();
  private boolean needsBaseSegment = true;

  public MessageLog(int shard) {
    this.shard = shard;
  }

  public boolean hasSegment(int superstep) {
    return entries.containsKey(superstep);
  }

  public LogSegment getSegment(int superstep) {
    return getEntry(superstep).segment();
  }

  /** Returns the base segment of a superstep, which may be that superstep's own. */
  public LogSegment getBaseSegment(int superstep) {
    return getSegment(getEntry(superstep).baseSuperstep());
  }

  /** Makes the next segment a base segment, so that a checkpoint releases all earlier ones. */
  public void requestBaseSegment() {
    needsBaseSegment = true;
  }

  /** Appends an empty segment. */
  public LogSegment addSegment(int superstep) {
    int baseSuperstep =
        needsBaseSegment ? superstep : entries.lastEntry().getValue().baseSuperstep();
    needsBaseSegment = false;
    LogSegment segment = new LogSegment(shard, superstep);
    entries.put(superstep, new Entry(segment, baseSuperstep));
    return segment;
  }

  /** Removes the segments that a redo from {@code checkpointSuperstep} does not read. */
  public void removeSegmentsBelow(int checkpointSuperstep, Consumer<LogSegment> onRemoved) {
    Map.Entry<Integer, Entry> firstKept = entries.ceilingEntry(checkpointSuperstep);
    needsBaseSegment |= firstKept == null;
    List<Integer> supersteps = new ArrayList<>(entries.headMap(checkpointSuperstep).keySet());
    for (int superstep : supersteps) {
      if (firstKept == null || superstep != firstKept.getValue().baseSuperstep()) {
        onRemoved.accept(getSegment(superstep));
        entries.remove(superstep);
      }
    }
  }

  private Entry getEntry(int superstep) {
    return Objects.requireNonNull(
        entries.get(superstep), () -> "shard " + shard + " has no log of superstep " + superstep);
  }
}
