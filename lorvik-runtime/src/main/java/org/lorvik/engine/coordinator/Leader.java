package org.lorvik.engine.coordinator;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.CoordinatorNetwork;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.Storage;

/** One leadership: dispatches the workers' messages and drives the jobs. */
final class Leader {
  final LeaderContext context;
  final Membership membership;
  final HistoryArchive archive;
  final Registrar registrar;
  private final JobScheduler jobs;

  Leader(
      CoordinatorConfig config,
      ClusterState state,
      Scheduler scheduler,
      CoordinatorNetwork network,
      Storage storage,
      long term) {
    this.context =
        new LeaderContext(config, state, scheduler, network, storage, term, this::handleChange);
    this.membership = new Membership(context);
    this.archive = new HistoryArchive(context);
    this.jobs = new JobScheduler(context, membership);
    this.registrar = new Registrar(context, membership);
    new StorageSweeper(context, membership).scheduleSweep();
  }

  void endLeadership() {
    context.endLeadership();
    jobs.closeMasters();
  }

  /** Returns the driver of {@code job}, if that has started and not ended. */
  @Nullable JobDriver findDriver(ReplicatedJob job) {
    return job.hasEnded() ? null : jobs.findDriver(job.getData().getNumber());
  }

  void handleMessage(long connectionId, WorkerMessage message) {
    WorkerInfo worker = membership.findWorker(connectionId);
    JobDriver driver = jobs.findDriver(message.getJobNumber());
    if (message.hasRegister()) {
      registrar.registerWorker(connectionId, message.getRegister());
    } else if (worker == null) {
      return;
    } else if (message.hasHeartbeat()) {
      membership.acknowledgeHeartbeat(connectionId, message);
      return;
    } else if (message.hasKeepalive()) {
      membership.hostDetector.recordMessage(worker.getIncarnation(), /* sendsKeepalives= */ true);
      return;
    } else if (message.hasLeave()) {
      membership.handleLeaveRequest(worker.getIncarnation());
    } else if (message.hasHostProbed()) {
      membership.hostDetector.recordProbeResult(worker, message.getHostProbed());
    } else if (driver != null) {
      driver.handleMessage(worker, message);
    }
    advanceJobs();
  }

  void handleClosedConnection(long connectionId) {
    registrar.removeConnection(connectionId);
    membership.detachConnection(connectionId);
    advanceJobs();
  }

  private void handleChange() {
    archive.advanceArchive();
    advanceJobs();
  }

  void advanceJobs() {
    jobs.advanceJobs();
  }
}
