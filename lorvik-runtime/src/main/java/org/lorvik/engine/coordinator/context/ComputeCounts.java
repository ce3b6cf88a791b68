package org.lorvik.engine.coordinator.context;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.metadata.SavedShards;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;

/** What the workers have reported about each partition's progress. */
public final class ComputeCounts {
  private final ReplicatedJob job;
  private final Map<Integer, ShardReport> lastReports = new HashMap<>();

  public ComputeCounts(ReplicatedJob job) {
    this.job = job;
  }

  public void addReport(ShardReport report) {
    if (report.getComputeCountsCount() > 0) {
      lastReports.put(report.getShard(), report);
    }
  }

  /** Returns the last committed superstep that the shard has completed. */
  public int getCompletedSuperstep(ShardAssignment shard) {
    if (!job.getRecoveringShards().contains(shard)) {
      return job.getCommittedSuperstep();
    }
    ShardReport report = lastReports.get(shard.getId());
    return report == null
        ? getRestoredSuperstep(shard)
        : Math.min(report.getSuperstep(), job.getCommittedSuperstep());
  }

  /** Returns, for each partition, the count of the retired shards plus that of {@code shards}. */
  public List<Integer> getTotalCounts(List<ShardAssignment> shards) {
    int[] counts =
        new int[job.getShards().stream().mapToInt(ShardAssignment::getPartitionCount).sum()];
    for (int partition = 0; partition < job.getRetiredComputeCounts().size(); partition++) {
      counts[partition] = job.getRetiredComputeCounts().get(partition);
    }
    for (ShardAssignment shard : shards) {
      List<Integer> reportedCounts = getReportedCounts(shard);
      // Reports to an earlier leader are known only through the records that they led to.
      int recordedCount = Math.max(0, getCompletedSuperstep(shard) - getRestoredSuperstep(shard));
      for (int index = 0; index < shard.getPartitionCount(); index++) {
        counts[shard.getFirstPartition() + index] +=
            reportedCounts.isEmpty()
                ? recordedCount
                : reportedCounts.get(Math.min(index, reportedCounts.size() - 1));
      }
    }
    return Arrays.stream(counts).boxed().toList();
  }

  /** A save may include a superstep that its shard has not reported. */
  private List<Integer> getReportedCounts(ShardAssignment shard) {
    ShardReport report = lastReports.getOrDefault(shard.getId(), ShardReport.getDefaultInstance());
    return SavedShards.findSave(job, shard)
        .map(SavedShard::getComputeCountsList)
        .filter(counts -> !counts.isEmpty())
        .orElse(report.getComputeCountsList());
  }

  private int getRestoredSuperstep(ShardAssignment shard) {
    return Objects.requireNonNull(job.getRestoredSupersteps().get(shard.getId()));
  }
}
