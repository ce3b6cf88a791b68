package org.lorvik.engine.worker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.StagedFile;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.proto.WriteOutput;
import org.lorvik.engine.protocol.Frame;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.OutputStager;
import org.lorvik.engine.shard.ShardSet;
import org.lorvik.engine.shard.UndeliveredMessages;

/**
 * One worker's part of the output in one epoch: a round that sends each row to its file's writer,
 * and the writes. Those run outside the compute executor, so that a recovery never waits for them.
 */
final class EpochOutput {
  private final JobChannel channel;
  private final BufferManager bufferManager;
  private final ShardSet shardSet;
  private final EpochPeers peers;
  private final EpochReceiver receiver;
  private final EpochSteps steps;
  private final Round round;
  private @Nullable OutputStager stager;
  private boolean hasAllRows;
  private boolean isCheckingTargets;
  private boolean isAccessingStorage;

  EpochOutput(
      JobChannel channel,
      BufferManager bufferManager,
      ShardSet shardSet,
      EpochPeers peers,
      EpochReceiver receiver,
      EpochSteps steps) {
    this.channel = channel;
    this.bufferManager = bufferManager;
    this.shardSet = shardSet;
    this.peers = peers;
    this.receiver = receiver;
    this.steps = steps;
    this.round = peers.planRound(Frame.OUTPUT_ROUND, peers.getShards(), peers.getShards());
  }

  void startOutput(WriteOutput command) {
    receiver.relayRound(round);
    steps.runStep(
        () -> sendRows(command),
        newStager -> {
          if (steps.isClosed()) {
            newStager.close();
          } else {
            stager = newStager;
          }
        });
  }

  /** Writes the files that have their rows, and after the last one reports the output. */
  void advanceOutput() {
    OutputStager current = stager;
    if (current == null) {
      return;
    }
    if (!hasAllRows && steps.canStartStep() && receiver.hasCompleteInput(round)) {
      hasAllRows = true;
      readInput(current);
    }
    if (isAccessingStorage) {
      return;
    }
    if (current.countCompleteFiles() > 0) {
      accessStorage(
          () -> {
            current.writeCompleteFiles(this::reportFile);
            return true;
          },
          _ -> advanceOutput(),
          1);
    } else if (hasAllRows && !isCheckingTargets) {
      accessStorage(
          current::describeOutput,
          manifest -> {
            stager = null;
            steps.sendMessage(WorkerMessage.newBuilder().setOutputWritten(manifest));
          },
          1);
    }
  }

  void closeOutput() {
    BatchEntry.closeEntries(receiver.takeInput(round));
    if (stager != null) {
      stager.close();
      stager = null;
    }
  }

  private void readInput(OutputStager current) {
    List<NativeBuffer> targetLists = new ArrayList<>();
    for (BatchEntry entry : receiver.takeInput(round)) {
      NativeBuffer payload = requireNonNull(entry.payload());
      if (entry.outputKey() == UndeliveredMessages.TARGET_LIST_MARKER) {
        targetLists.add(payload);
      } else {
        current.addRows(Math.toIntExact(entry.outputKey()), payload);
      }
    }
    isCheckingTargets = !targetLists.isEmpty();
    if (isCheckingTargets) {
      steps.runStep(
          () -> {
            shardSet.checkTargets(targetLists);
            return true;
          },
          _ -> isCheckingTargets = false);
    }
  }

  private OutputStager sendRows(WriteOutput command) {
    try (RoundOutput output = new RoundOutput(peers, bufferManager, round)) {
      OutputStager newStager = shardSet.startOutput(command, peers.getShards(), output);
      try {
        output.sendBatches(peers.getOwnShards());
        return newStager;
      } catch (RuntimeException exception) {
        newStager.close();
        throw exception;
      }
    }
  }

  /** Runs on a writing thread. */
  private void reportFile(StagedFile file) {
    channel
        .getScheduler()
        .scheduleCallback(
            0, () -> steps.sendMessage(WorkerMessage.newBuilder().setFileStaged(file)));
  }

  private <T> void accessStorage(Callable<T> work, Consumer<T> onSuccess, int attemptCount) {
    if (steps.isClosed()) {
      return;
    }
    isAccessingStorage = true;
    channel.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        work,
        result -> {
          isAccessingStorage = false;
          onSuccess.accept(result);
        },
        throwable ->
            steps.scheduleRetry(
                throwable, attemptCount, () -> accessStorage(work, onSuccess, attemptCount + 1)));
  }
}
