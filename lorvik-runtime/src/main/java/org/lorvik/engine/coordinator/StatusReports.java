package org.lorvik.engine.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lorvik.engine.coordinator.context.ComputeCounts;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.execution.JobDriver;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.scheduler.JobScheduler;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.JobTotals;
import org.lorvik.engine.proto.PartitionStatus;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerStatus;

/** Builds what clients see from the replicated state and the leader's latest reports. */
final class StatusReports {
  private final LeaderContext context;
  private final ClusterState state;
  private final WorkerRegistry membership;
  private final Registrar registrar;
  private final JobScheduler jobs;

  StatusReports(
      LeaderContext context,
      ClusterState state,
      WorkerRegistry membership,
      Registrar registrar,
      JobScheduler jobs) {
    this.context = context;
    this.state = state;
    this.membership = membership;
    this.registrar = registrar;
    this.jobs = jobs;
  }

  /** Returns a job's status without its partitions. */
  JobStatus.Builder describeJob(ReplicatedJob job) {
    JobDriver driver = jobs.findDriver(job);
    JobTotals totals = job.getTotals();
    Stage stage = job.getStage();
    String reason = job.getState().getReason();
    return JobStatus.newBuilder()
        .setId(job.getId())
        .setSpec(job.getSpec())
        .setState(job.getState().getState())
        .setReason(reason.isEmpty() ? jobs.describeWait(job) : reason)
        .setErrorCode(job.getState().getErrorCode())
        .setSuperstep(totals.getSuperstep())
        .setCheckpointSuperstep(job.getCheckpointSuperstep())
        .putAllSummary(job.getSummary())
        .addAllTopValues(job.getTopValues())
        .setEventTotals(job.getEventTotals())
        .setIsActive(state.getAllocations().isActive(job))
        .setIsSuspended(job.isSuspended())
        .setLacksMemory(
            job.getState().getState() == JobState.PAUSED && driver != null && driver.lacksMemory())
        .setStageName(stage.getName())
        .setStageTaskCount(stage.getTaskCount())
        .setStageCompletedTaskCount(
            driver == null ? 0 : Math.min(stage.getTaskCount(), driver.getCompletedTaskCount()))
        .setVertexCount(totals.getVertexCount())
        .setEdgeCount(totals.getEdgeCount())
        .putAllTimeBreakdownMs(job.computeTimeBreakdown(context.getWallClockMillis()))
        .setSubmitTimeMs(job.getSubmitTimeMs());
  }

  List<PartitionStatus> describePartitions(ReplicatedJob job) {
    JobDriver driver = jobs.findDriver(job);
    ComputeCounts progress =
        driver == null ? new ComputeCounts(job) : driver.getJob().getComputeCounts();
    List<ShardAssignment> shards = job.getShards();
    List<Integer> finalCounts = job.getOutcome().getComputeCountsList();
    List<Integer> counts = finalCounts.isEmpty() ? progress.getTotalCounts(shards) : finalCounts;
    List<PartitionStatus> partitions = new ArrayList<>();
    for (ShardAssignment shard : shards) {
      PartitionStatus.Builder status =
          PartitionStatus.newBuilder()
              .setWorker(shard.getWorkerId())
              .setCompletedSuperstep(progress.getCompletedSuperstep(shard));
      for (int index = 0; index < shard.getPartitionCount(); index++) {
        int id = shard.getFirstPartition() + index;
        partitions.add(status.setId(id).setComputeCount(counts.get(id)).build());
      }
    }
    return partitions;
  }

  List<WorkerStatus> describeWorkers() {
    Map<Long, List<ShardAssignment>> shardsByOwner =
        state.getAllocations().listActiveJobs().stream()
            .flatMap(job -> job.getShards().stream())
            .collect(Collectors.groupingBy(ShardAssignment::getIncarnation));
    Map<String, WorkerStatus> refusedById = registrar.getRefusedWorkers();
    Stream<WorkerInfo> lostWorkers =
        state.getLostWorkers().stream().filter(worker -> !refusedById.containsKey(worker.getId()));
    Stream<WorkerStatus> admitted =
        Stream.concat(state.getWorkers().values().stream(), lostWorkers)
            .map(
                worker -> {
                  long incarnation = worker.getIncarnation();
                  ReplicatedJob job = state.getAllocations().findJobOfWorker(incarnation);
                  return WorkerStatus.newBuilder()
                      .setInfo(worker)
                      .setJobId(job != null && membership.isLive(incarnation) ? job.getId() : "")
                      .setAlive(membership.isLive(incarnation))
                      .setDraining(state.isDraining(incarnation))
                      .addAllShards(
                          state.isDraining(incarnation)
                              ? state.findNeededShards(incarnation)
                              : shardsByOwner.getOrDefault(incarnation, List.of()))
                      .setMetrics(membership.getMetrics(incarnation))
                      .build();
                });
    return Stream.concat(admitted, refusedById.values().stream()).toList();
  }
}
