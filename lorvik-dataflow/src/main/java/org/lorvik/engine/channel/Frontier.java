package org.lorvik.engine.channel;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lorvik.engine.proto.ShardReport;

/** The vertices of the whole graph that called sendToNeighbors on one channel in one superstep. */
public final class Frontier {
  private final List<ShardReport> reports;
  private final int channel;
  private final long graphSize;

  public Frontier(List<ShardReport> reports, int channel, long graphSize) {
    this.reports = reports;
    this.channel = channel;
    this.graphSize = graphSize;
  }

  /** Returns the number of senders plus their out-degrees. */
  public long getSize() {
    long size = 0;
    for (ShardReport report : reports) {
      size += report.getFrontierSizes(channel);
    }
    return size;
  }

  /** Returns the number of vertices plus edges of the graph. */
  public long getGraphSize() {
    return graphSize;
  }

  /**
   * Returns whether all senders sent the same value, if the kind's outboxes report their values.
   */
  public boolean hasCommonValue() {
    Set<Long> values = new HashSet<>();
    for (ShardReport report : reports) {
      if ((report.getMixedChannels() >>> channel & 1) != 0) {
        return false;
      } else if (report.getFrontierSizes(channel) > 0) {
        values.add(report.getCommonValues(channel));
      }
    }
    return values.size() == 1;
  }
}
