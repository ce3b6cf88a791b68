package org.lorvik.engine.coordinator.execution;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.rebalance.WorkerSpeeds;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.FutureShard;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.WorkerInfo;

/** The workers that own shards in one epoch, and the connections on which they were configured. */
public final class EpochOwners {
  private static final int MAX_THREADS_PER_CORE = 2;

  private final ActiveJob job;
  private final LeaderContext context;
  private final WorkerRegistry membership;
  private final JobMessages messages;
  private final JobMemory memory;
  private final WorkerSpeeds workerSpeeds;
  private final long epoch;
  private final Map<Long, Long> connectionIds = new LinkedHashMap<>();
  private final Map<Long, Double> costs = new HashMap<>();
  private final Map<Integer, Integer> firstPartitionsByShard = new HashMap<>();
  private final Map<String, Integer> threadCountsByHost = new HashMap<>();
  private long checkedVersion = -1;
  private long releasedVersion = -1;
  private final Set<Long> releasedConnectionIds = new HashSet<>();

  EpochOwners(
      ActiveJob job,
      LeaderContext context,
      WorkerRegistry membership,
      JobMessages messages,
      JobMemory memory,
      WorkerSpeeds workerSpeeds) {
    this.job = job;
    this.context = context;
    this.membership = membership;
    this.messages = messages;
    this.memory = memory;
    this.workerSpeeds = workerSpeeds;
    this.epoch = job.getEpoch();
    for (ShardAssignment shard : job.getShards()) {
      connectionIds.put(shard.getIncarnation(), membership.getConnectionId(shard.getIncarnation()));
      int first = shard.getFirstPartition();
      firstPartitionsByShard.put(shard.getId(), first);
      costs.merge(
          shard.getIncarnation(),
          (double) memory.getPartitionSizes().getCost(first, first + shard.getPartitionCount()),
          Double::sum);
    }
    for (WorkerInfo worker : membership.getLiveWorkers()) {
      threadCountsByHost.merge(worker.getHost(), worker.getThreadCount(), Integer::sum);
    }
  }

  public long getEpoch() {
    return epoch;
  }

  /** Learns an owner's speed and its partitions' costs from a normal superstep. */
  void addMeasurements(WorkerInfo owner, Progress progress) {
    double cost = costs.getOrDefault(owner.getIncarnation(), 0.0);
    workerSpeeds.addBusyTime(owner.getIncarnation(), cost, progress.getBusyMs());
    // On an oversubscribed host, a time mostly measures the wait for a core.
    if (threadCountsByHost.getOrDefault(owner.getHost(), 0)
        > MAX_THREADS_PER_CORE * owner.getCoreCount()) {
      return;
    }
    workerSpeeds.addSpeedSample(owner, cost, progress.getBusyMs());
    Map<Integer, List<Integer>> microsByFirstPartition = new HashMap<>();
    for (ShardReport report : progress.getReportsList()) {
      microsByFirstPartition.put(
          firstPartitionsByShard.get(report.getShard()), report.getComputeMicrosList());
    }
    memory
        .getPartitionCosts()
        .addSample(microsByFirstPartition, progress.getBusyMs() * owner.getThreadCount());
  }

  public Set<Long> getIncarnations() {
    return connectionIds.keySet();
  }

  /** Returns whether every owner still has its connection, so that no message was lost. */
  boolean areAllConnected() {
    if (checkedVersion != membership.getVersion()) {
      for (Map.Entry<Long, Long> owner : connectionIds.entrySet()) {
        long connectionId = membership.getConnectionId(owner.getKey());
        if (connectionId == WorkerRegistry.NO_CONNECTION || connectionId != owner.getValue()) {
          return false;
        }
      }
      checkedVersion = membership.getVersion();
    }
    return true;
  }

  /** Tells each worker without shards, once per connection, to free those of earlier epochs. */
  void releaseFormerOwners() {
    if (releasedVersion == membership.getVersion()) {
      return;
    }
    releasedVersion = membership.getVersion();
    for (WorkerInfo worker : membership.getLiveWorkers()) {
      long incarnation = worker.getIncarnation();
      if (!connectionIds.containsKey(incarnation)
          && releasedConnectionIds.add(membership.getConnectionId(incarnation))) {
        membership.sendMessage(
            incarnation, messages.createMessage().setEpoch(epoch).setReleaseShards(true).build());
      }
    }
  }

  public void broadcastMessage(CoordinatorMessage.Builder message) {
    CoordinatorMessage built = message.setEpoch(epoch).build();
    connectionIds.values().forEach(id -> context.sendToWorker(id, built));
  }

  /** Sends {@code run} to every owner, with its batch if it has one. */
  void broadcastSuperstep(RunSuperstep.Builder run, Map<Long, ByteString> batchesByIncarnation) {
    CoordinatorMessage.Builder message = messages.createMessage().setEpoch(epoch);
    CoordinatorMessage sharedMessage = message.setRunSuperstep(run).build();
    connectionIds.forEach(
        (incarnation, id) -> {
          ByteString batch = batchesByIncarnation.get(incarnation);
          context.sendToWorker(
              id,
              batch == null ? sharedMessage : message.setRunSuperstep(run.setBatch(batch)).build());
        });
  }

  void broadcastConfiguration(
      List<ShardAssignment> shards, List<FutureShard> futureShards, int roundNumber) {
    Configure.Builder configuration =
        messages
            .createConfiguration(shards)
            .setHandover(job.getReplicated().getHandover())
            .setAdvanceRound(roundNumber)
            .addAllFutureShards(futureShards);
    OwnConfigurations ownConfigurations = new OwnConfigurations(job.getReplicated());
    connectionIds.forEach(
        (incarnation, id) ->
            context.sendToWorker(
                id,
                messages
                    .createMessage()
                    .setEpoch(epoch)
                    .setOwnConfiguration(ownConfigurations.createConfiguration(incarnation))
                    .build()));
    broadcastMessage(messages.createMessage().setConfigure(configuration));
  }
}
