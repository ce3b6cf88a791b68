package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lorvik.engine.proto.Allocation;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.ShardAssignment;

/** Checks that jobs use only their own workers, and that an unload loses no superstep. */
final class SharingChecker {
  private final Cluster cluster;
  // By job id, the compute counts of the jobs whose partitions are unloaded.
  private final Map<String, List<Integer>> unloadedCountsById = new HashMap<>();

  SharingChecker(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Called once {@code command} has committed. */
  void observeCommand(Command command) {
    if (command.hasAllocateWorkers()) {
      checkAllocations(cluster.log.takeSnapshot());
    } else if (command.hasUnloadPartitions() || command.hasStartEpoch()) {
      ClusterSnapshot state = cluster.log.takeSnapshot();
      state.getJobsList().stream()
          .filter(job -> job.getId().equals(command.getJobId()) && !job.hasOutcome())
          .forEach(job -> checkPlacement(state, job, command));
    }
  }

  /** Called with the state of the leader that sends {@code message} to {@code incarnation}. */
  static void checkMessage(ClusterSnapshot state, long incarnation, CoordinatorMessage message) {
    JobData job =
        state.getJobsList().stream()
            .filter(each -> each.getNumber() == message.getJobNumber())
            .findAny()
            .orElseThrow();
    checkThat(
        hasWorker(state, job, incarnation),
        Invariant.DISJOINT_WORKERS,
        () ->
            job.getId() + " sent " + message.getTypeCase() + " to a worker that it does not have");
  }

  private void checkPlacement(ClusterSnapshot state, JobData job, Command command) {
    if (command.hasUnloadPartitions()) {
      int lastSuperstep = job.getArchivedRecordCount() + job.getRecordsCount() - 1;
      checkThat(
          (job.hasCheckpoint() ? job.getCheckpoint().getSuperstep() : -1) == lastSuperstep
              && job.getRecoveringShardsCount() == 0,
          Invariant.CONFINED_RECOVERY,
          () -> job.getId() + " was unloaded without a checkpoint of superstep " + lastSuperstep);
      unloadedCountsById.put(job.getId(), command.getUnloadPartitions().getComputeCountsList());
      return;
    }
    List<Integer> unloadedCounts = unloadedCountsById.remove(job.getId());
    checkThat(
        unloadedCounts == null
            || (!command.getStartEpoch().getIsRecovery()
                && unloadedCounts.equals(job.getRetiredComputeCountsList())),
        Invariant.CONFINED_RECOVERY,
        () -> job.getId() + " resumed with a recovery, or with other compute counts");
    checkThat(
        job.getShardsList().stream()
            .map(ShardAssignment::getIncarnation)
            .allMatch(owner -> !cluster.members.contains(owner) || hasWorker(state, job, owner)),
        Invariant.DISJOINT_WORKERS,
        () -> job.getId() + " has a shard on a worker that it does not have");
  }

  private void checkAllocations(ClusterSnapshot state) {
    Set<Long> allocated = new HashSet<>();
    for (Allocation allocation : state.getAllocationsList()) {
      List<Long> workers =
          allocation.getIncarnationsList().stream().filter(cluster.members::contains).toList();
      checkThat(
          workers.stream().allMatch(allocated::add),
          Invariant.DISJOINT_WORKERS,
          () -> allocation.getJobId() + " shares a worker with another active job");
      long count = workers.stream().filter(each -> !cluster.drainedMembers.contains(each)).count();
      checkThat(
          state.getJobsList().stream()
              .filter(job -> job.getId().equals(allocation.getJobId()))
              .map(job -> job.getSpec().getMaxWorkers())
              .allMatch(limit -> limit == 0 || count <= limit),
          Invariant.DISJOINT_WORKERS,
          () -> allocation.getJobId() + " has " + count + " workers, which exceeds its limit");
    }
  }

  private static boolean hasWorker(ClusterSnapshot state, JobData job, long incarnation) {
    return state.getActiveJobId().equals(job.getId())
        || state.getAllocationsList().stream()
            .filter(allocation -> allocation.getJobId().equals(job.getId()))
            .anyMatch(allocation -> allocation.getIncarnationsList().contains(incarnation));
  }
}
