package org.lorvik.engine.worker;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerMessage;

/** One epoch's unfinished supersteps in order. There are several only in a redo. */
final class SuperstepQueue {
  @FunctionalInterface
  interface RunFactory {
    SuperstepRun createRun(RunSuperstep command, @Nullable SuperstepRun lastRun);
  }

  private final JobChannel channel;
  private final ShardExecutor executor;
  private final LogWriter logWriter;
  private final ShardLoader loader;
  private final RunFactory runFactory;
  private final Consumer<Progress.Builder> onReport;
  private final EpochReceiver receiver;
  private final EpochSteps steps;
  private final SuspendedSupersteps suspended;
  private final IndexClient indexes;
  private final long minSuperstepMillis;
  private final Queue<SuperstepRun> runs = new ArrayDeque<>();
  private @Nullable SuperstepRun lastRun;
  // The run whose computation waits for a lookup.
  private @Nullable SuperstepRun waitingRun;
  private long runStartMillis;
  private long startBusyNanos;

  SuperstepQueue(
      JobChannel channel,
      ShardExecutor executor,
      LogWriter logWriter,
      ShardLoader loader,
      RunFactory runFactory,
      Consumer<Progress.Builder> onReport,
      EpochReceiver receiver,
      EpochSteps steps,
      SuspendedSupersteps suspended,
      IndexClient indexes,
      long minSuperstepMillis) {
    this.channel = channel;
    this.executor = executor;
    this.logWriter = logWriter;
    this.loader = loader;
    this.runFactory = runFactory;
    this.onReport = onReport;
    this.receiver = receiver;
    this.steps = steps;
    this.suspended = suspended;
    this.indexes = indexes;
    this.minSuperstepMillis = minSuperstepMillis;
  }

  void addSuperstep(RunSuperstep command) {
    if (!receiver.tryAddBatch(command.getSuperstep(), command.getBatch())) {
      return;
    }
    SuperstepRun run = runFactory.createRun(command, lastRun);
    lastRun = run;
    runs.add(run);
    receiver.relayRound(run.getRound());
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Starts the next delivery or computation if it is ready. */
  void advanceSupersteps() {
    SuperstepRun first = runs.peek();
    if (first == null) {
      return;
    }
    if (first.markStarted()) {
      runStartMillis = channel.getScheduler().getMonotonicMillis();
      startBusyNanos = steps.getBusyNanos();
    }
    if (first.isDelivered() && first.getOwnTargets().isEmpty()) {
      runs.remove();
      advanceSupersteps();
    } else if (first.isDelivered() && first.hasCompleteInput(receiver) && loader.isIdle()) {
      runs.remove();
      continueComputation(first, first.prepareCompute(receiver));
    } else {
      startNextDelivery();
    }
  }

  /** Frees what a waiting computation has prepared for its early delivery. */
  void closeQueue() {
    if (waitingRun != null) {
      executor.runCleanup(waitingRun::closeNextOutput);
      waitingRun = null;
    }
  }

  private void continueComputation(SuperstepRun run, Callable<Progress.Builder> work) {
    waitingRun = null;
    steps.runStep(
        work,
        report -> {
          if (report.getReportsCount() == run.getOwnTargets().size()) {
            steps.delayAction(runStartMillis + minSuperstepMillis, () -> reportSuperstep(report));
          } else if (steps.isClosed()) {
            executor.runCleanup(run::closeNextOutput);
          } else {
            waitingRun = run;
            steps.markBusy();
            indexes.resolveIds(
                run.getOwnTargets().get(report.getReportsCount()).getId(),
                () -> continueComputation(run, work));
          }
        });
  }

  /**
   * While a redo waits for its load or input, the shards that take no part in it deliver later
   * supersteps.
   */
  private void startNextDelivery() {
    Set<ShardAssignment> redoingShards = new HashSet<>(loader.getShards());
    for (SuperstepRun run : runs) {
      List<ShardAssignment> readyShards =
          run.selectUndeliveredShards(
              shard ->
                  !redoingShards.contains(shard)
                      && suspended.canDeliver(shard, run.getRound().number()));
      if (!readyShards.isEmpty()) {
        if (!logWriter.isBacklogged()) {
          steps.runStep(run.prepareDelivery(readyShards), _ -> {});
        }
        return;
      }
      redoingShards.addAll(run.getOwnTargets());
    }
  }

  private void reportSuperstep(Progress.Builder report) {
    double busyMillis = (steps.getBusyNanos() - startBusyNanos) / 1e6;
    report.setBusyMs(busyMillis).setLogPressure(logWriter.getPressure());
    onReport.accept(report);
    steps.sendMessage(WorkerMessage.newBuilder().setSuperstepDone(report));
  }
}
