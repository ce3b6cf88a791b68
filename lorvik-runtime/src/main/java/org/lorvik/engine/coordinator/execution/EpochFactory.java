package org.lorvik.engine.coordinator.execution;

import org.lorvik.engine.coordinator.checkpoint.BarrierRequests;
import org.lorvik.engine.coordinator.checkpoint.CheckpointScheduler;
import org.lorvik.engine.coordinator.checkpoint.CheckpointTrigger;
import org.lorvik.engine.coordinator.checkpoint.RedoPredictor;
import org.lorvik.engine.coordinator.commit.StagedFiles;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.rebalance.HostSpeeds;
import org.lorvik.engine.coordinator.rebalance.MoveCosts;
import org.lorvik.engine.coordinator.rebalance.MoveScheduler;
import org.lorvik.engine.coordinator.rebalance.PreloadTracker;
import org.lorvik.engine.coordinator.rebalance.PreparePhase;
import org.lorvik.engine.coordinator.rebalance.RecoveryRebalancer;
import org.lorvik.engine.coordinator.rebalance.ShardPlanner;
import org.lorvik.engine.coordinator.rebalance.WorkerSpeeds;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.program.JobMaster;

/** Creates the parts of a job's epochs, and owns the measurements that outlive each epoch. */
final class EpochFactory {
  private final ActiveJob job;
  private final LeaderContext context;
  private final ClusterState cluster;
  private final WorkerRegistry membership;
  private final JobFailureHandler failures;
  private final JobMessages messages;
  private final JobMemory memory;
  private final WorkerSpeeds workerSpeeds;
  private final RedoPredictor redo;
  private final MoveCosts moveCosts = new MoveCosts();
  private final StagedFiles stagedFiles = new StagedFiles();
  private final CheckpointTrigger peerTrigger = new CheckpointTrigger();
  private final CheckpointTrigger storageTrigger = new CheckpointTrigger();
  private final BarrierRequests requests;

  EpochFactory(
      ActiveJob job,
      LeaderContext context,
      ClusterState cluster,
      WorkerRegistry membership,
      JobFailureHandler failures,
      JobMessages messages,
      JobMemory memory,
      HostSpeeds hostSpeeds) {
    this.job = job;
    this.context = context;
    this.cluster = cluster;
    this.membership = membership;
    this.failures = failures;
    this.messages = messages;
    this.memory = memory;
    this.workerSpeeds = new WorkerSpeeds(hostSpeeds);
    this.redo = new RedoPredictor(job.getRun(), job.getReplicated().getCheckpointSuperstep());
    this.requests = new BarrierRequests(job, context, cluster, membership, memory, storageTrigger);
  }

  BarrierRequests getRequests() {
    return requests;
  }

  RecordSequence createRecordSequence(JobMaster master) {
    return new RecordSequence(job, context, moveCosts, master, failures::handleError);
  }

  /** Returns a planner for the workers that are live now. */
  ShardPlanner createPlanner() {
    return new ShardPlanner(job, membership, memory, workerSpeeds, moveCosts, storageTrigger);
  }

  MoveScheduler createMoveScheduler() {
    return new MoveScheduler(
        job,
        context,
        cluster,
        membership,
        failures,
        memory,
        workerSpeeds,
        moveCosts,
        this::createPlanner,
        messages,
        new PreparePhase(job, context, membership, messages, workerSpeeds),
        new PreloadTracker(job, membership, messages));
  }

  EpochOwners createOwners() {
    return new EpochOwners(job, context, membership, messages, memory, workerSpeeds);
  }

  EpochBarrier createBarrier(
      RecordSequence records,
      EpochOwners owners,
      MoveScheduler moves,
      int firstNewShardId,
      long startNanos) {
    CheckpointScheduler checkpoints =
        new CheckpointScheduler(
            job,
            context,
            membership,
            failures.getHealth().getIoStalls(),
            messages,
            redo,
            peerTrigger,
            storageTrigger,
            owners,
            moves);
    return new EpochBarrier(
        job,
        context,
        messages,
        workerSpeeds,
        stagedFiles,
        records,
        owners,
        moves,
        checkpoints,
        requests,
        new RecoveryRebalancer(job, membership, this::createPlanner),
        Math.min(
            memory.computeMaxRedoWindow(), EpochBarrier.computeWindowLength(job.getReplicated())),
        firstNewShardId,
        startNanos);
  }
}
