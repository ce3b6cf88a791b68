package org.lorvik.engine.coordinator;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.Storage;

/** One leadership: dispatches the workers' messages and drives the active job. */
final class Leader {
  final LeaderContext context;
  final Membership membership;
  final HistoryArchive archive;
  private final Registrar registrar;
  private @Nullable JobDriver driver;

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
    this.registrar = new Registrar(context, membership);
    new StorageSweeper(context, membership).scheduleSweep();
  }

  void endLeadership() {
    context.endLeadership();
    if (driver != null) {
      driver.closeMaster();
    }
  }

  /** Returns the driver of {@code job}, if that is the active job. */
  @Nullable JobDriver findDriver(ReplicatedJob job) {
    return driver != null && driver.getJob().replicated.equals(job) && !job.hasEnded()
        ? driver
        : null;
  }

  void handleMessage(long connectionId, WorkerMessage message) {
    WorkerInfo worker = membership.findWorker(connectionId);
    if (message.hasRegister()) {
      registrar.registerWorker(connectionId, message.getRegister());
    } else if (worker == null) {
      return;
    } else if (message.hasHeartbeat()) {
      membership.recordHeartbeat(connectionId, message.getHeartbeat());
      context.network.sendToWorker(
          connectionId,
          CoordinatorMessage.newBuilder().setTerm(context.term).setHeartbeat(true).build());
      return;
    } else if (driver != null && message.getJobNumber() == driver.getJob().data.getNumber()) {
      driver.handleMessage(worker, message);
    }
    advanceJobs();
  }

  void handleClosedConnection(long connectionId) {
    registrar.forgetConnection(connectionId);
    membership.detachConnection(connectionId);
    advanceJobs();
  }

  private void handleChange() {
    archive.advanceArchive();
    advanceJobs();
  }

  void advanceJobs() {
    ReplicatedJob job = context.state.getActiveJob();
    if (driver != null && !driver.getJob().replicated.equals(job)) {
      // Workers that were disconnected when the job's outcome was decided learn of it here.
      CoordinatorMessage message = driver.getJob().createMessage().setEndJob(true).build();
      membership
          .getLiveWorkers()
          .forEach(worker -> membership.sendMessage(worker.getIncarnation(), message));
      driver.closeMaster();
      driver = null;
    }
    if (job != null && !context.state.getClusterName().isEmpty()) {
      if (driver == null) {
        driver = new JobDriver(new ActiveJob(context, membership, job));
      }
      driver.advanceJob();
    }
  }
}
