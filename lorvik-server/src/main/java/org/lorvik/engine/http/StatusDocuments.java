package org.lorvik.engine.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.engine.job.JobSpecs;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.PartitionStatus;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.TimeCategory;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMetrics;
import org.lorvik.engine.proto.WorkerStatus;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.protocol.ProductVersion;

/** Converts the coordinator's job and worker status to the API's documents. */
final class StatusDocuments {
  /** Orders w2 before w10. */
  private static final Comparator<String> ID_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /** Consecutive partitions that have the same worker and progress. */
  record PartitionRange(int first, int count, String worker, int completedSuperstep) {}

  private StatusDocuments() {}

  static List<PartitionRange> convertRanges(List<PartitionStatus> partitions) {
    List<PartitionRange> ranges = new ArrayList<>();
    for (PartitionStatus partition : partitions) {
      PartitionRange last = ranges.isEmpty() ? null : ranges.getLast();
      int count =
          last != null
                  && last.first() + last.count() == partition.getId()
                  && last.worker().equals(partition.getWorker())
                  && last.completedSuperstep() == partition.getCompletedSuperstep()
              ? ranges.removeLast().count()
              : 0;
      ranges.add(
          new PartitionRange(
              partition.getId() - count,
              count + 1,
              partition.getWorker(),
              partition.getCompletedSuperstep()));
    }
    return ranges;
  }

  static JobStatus convertJob(org.lorvik.engine.proto.JobStatus job) {
    JobSpec spec = job.getSpec();
    JobState state = convertState(job.getState());
    long queuedMs = job.getTimeBreakdownMsOrDefault(TimeCategory.TIME_QUEUED_VALUE, 0);
    long totalMs = job.getTimeBreakdownMsMap().values().stream().mapToLong(Long::longValue).sum();
    boolean mayBeQueued = state == JobState.QUEUED || job.getErrorCode() == ErrorCode.SUSPENDED;
    boolean hasStarted = totalMs > queuedMs || !(mayBeQueued || state.isTerminal());
    return new JobStatus(
        job.getId(),
        convertText(spec.getName()),
        state,
        convertText(job.getReason()),
        convertErrorCode(job.getState(), job.getErrorCode()),
        job.getLacksMemory(),
        job.getIsSuspended(),
        spec.getPriority(),
        spec.getMaxWorkers() == 0 ? null : spec.getMaxWorkers(),
        job.getSuperstep(),
        convertCheckpoint(job.getCheckpointSuperstep()),
        JobSpecs.getActionName(spec),
        convertText(spec.getRun().getProgram().getClassName()),
        new TreeMap<>(spec.getRun().getProgram().getParametersMap()),
        convertText(JobSpecs.getInput(spec).getLocation()),
        spec.getOutputLocation(),
        JobOptions.listOptions(spec),
        job.getSubmitTimeMs(),
        hasStarted ? job.getSubmitTimeMs() + queuedMs : null,
        state.isTerminal() ? job.getSubmitTimeMs() + totalMs : null,
        convertBreakdown(job.getTimeBreakdownMsMap()),
        job.getEventTotals().getSpilledBytes(),
        job.getEventTotals().getPeakSpilledBytes(),
        Math.round(job.getEventTotals().getSpillWaitMs()),
        getGraphCount(job, "vertex_count", job.getVertexCount()),
        getGraphCount(job, "edge_count", job.getEdgeCount()),
        job.getStageName().isEmpty()
            ? null
            : new JobStatus.Stage(
                job.getStageName(), job.getStageTaskCount(), job.getStageCompletedTaskCount()),
        new TreeMap<>(job.getSummaryMap()),
        job.getTopValuesList().stream()
            .map(row -> new JobStatus.Row(row.getId(), row.getValue()))
            .toList(),
        job.getPartitionsList().stream()
            .map(
                partition ->
                    new JobStatus.Partition(
                        partition.getId(),
                        convertText(partition.getWorker()),
                        partition.getCompletedSuperstep(),
                        partition.getComputeCount()))
            .toList());
  }

  static ClusterStatus convertCluster(List<WorkerStatus> workers, List<MemberStatus> members) {
    return new ClusterStatus(
        members.stream()
            .map(
                member ->
                    new ClusterStatus.Coordinator(
                        member.id(),
                        member.pid() == 0 ? null : member.pid(),
                        member.isLeader() ? "leader" : "follower",
                        member.isAlive(),
                        convertText(member.version())))
            .toList(),
        workers.stream()
            .map(StatusDocuments::convertWorker)
            .sorted(Comparator.comparing(ClusterStatus.Worker::id, ID_ORDER))
            .toList(),
        System.currentTimeMillis());
  }

  static JobState convertState(org.lorvik.engine.proto.JobState state) {
    return JobState.valueOf(state.name());
  }

  /** Returns null unless {@code state} is PAUSED or FAILED. Earlier releases stored no code. */
  static @Nullable String convertErrorCode(org.lorvik.engine.proto.JobState state, ErrorCode code) {
    return switch (state) {
      case PAUSED, FAILED -> code == ErrorCode.NO_ERROR_CODE ? "UNKNOWN" : code.name();
      default -> null;
    };
  }

  static @Nullable String convertText(String text) {
    return text.isEmpty() ? null : text;
  }

  static @Nullable Integer convertCheckpoint(int superstep) {
    return superstep < 0 ? null : superstep;
  }

  /** Returns the shards' partition ids in ascending order. */
  static List<Integer> expandShards(List<ShardAssignment> shards) {
    return shards.stream()
        .flatMapToInt(
            shard ->
                IntStream.range(
                    shard.getFirstPartition(),
                    shard.getFirstPartition() + shard.getPartitionCount()))
        .sorted()
        .distinct()
        .boxed()
        .toList();
  }

  /** An import or a generator loads no graph, and reports the counts in its summary. */
  private static long getGraphCount(
      org.lorvik.engine.proto.JobStatus job, String summaryKey, long loadedCount) {
    return !job.getSpec().hasRun() && job.containsSummary(summaryKey)
        ? Long.parseLong(job.getSummaryOrThrow(summaryKey))
        : loadedCount;
  }

  private static Map<String, Long> convertBreakdown(Map<Integer, Long> millisByCategory) {
    Map<String, Long> breakdown = new LinkedHashMap<>();
    for (TimeCategory category :
        EnumSet.range(TimeCategory.TIME_QUEUED, TimeCategory.TIME_NO_LEADER)) {
      breakdown.put(
          category.name().substring("TIME_".length()).toLowerCase(Locale.ROOT),
          millisByCategory.getOrDefault(category.getNumber(), 0L));
    }
    return breakdown;
  }

  private static ClusterStatus.Worker convertWorker(WorkerStatus worker) {
    WorkerInfo info = worker.getInfo();
    Map<String, Long> metrics = new LinkedHashMap<>();
    for (var field : WorkerMetrics.getDescriptor().getFields()) {
      if (worker.getMetrics().getField(field) instanceof Number value) {
        metrics.put(field.getName(), Math.round(value.doubleValue()));
      }
    }
    return new ClusterStatus.Worker(
        info.getId(),
        info.getPid(),
        worker.getAlive(),
        worker.getDraining(),
        info.getHost(),
        info.getPort(),
        convertText(info.getFailureDomain()),
        info.getDataDirectory(),
        info.getThreadCount(),
        info.getMemoryBytes(),
        metrics,
        expandShards(worker.getShardsList()),
        convertText(worker.getJobId()),
        ProductVersion.resolveVersion(info.getVersion()),
        convertText(worker.getRefusal()));
  }
}
