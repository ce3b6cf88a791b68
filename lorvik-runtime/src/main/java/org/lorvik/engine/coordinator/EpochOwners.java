package org.lorvik.engine.coordinator;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.FutureShard;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.WorkerInfo;

/** The workers that own shards in one epoch, and the connections on which they were configured. */
final class EpochOwners {
  private static final int MAX_THREADS_PER_CORE = 2;

  private final ActiveJob job;
  private final long epoch;
  private final Map<Long, Long> connectionIds = new LinkedHashMap<>();
  private final Map<Long, Double> costs = new HashMap<>();
  private final Map<Integer, Integer> firstPartitionsByShard = new HashMap<>();
  private final Map<String, Integer> threadCountsByHost = new HashMap<>();
  private long checkedVersion = -1;

  EpochOwners(ActiveJob job) {
    this.job = job;
    this.epoch = job.data.getEpoch();
    for (ShardAssignment shard : job.data.getShardsList()) {
      connectionIds.put(
          shard.getIncarnation(), job.membership.getConnectionId(shard.getIncarnation()));
      int first = shard.getFirstPartition();
      firstPartitionsByShard.put(shard.getId(), first);
      costs.merge(
          shard.getIncarnation(),
          (double) job.getPartitionSizes().getCost(first, first + shard.getPartitionCount()),
          Double::sum);
    }
    for (WorkerInfo worker : job.membership.getLiveWorkers()) {
      threadCountsByHost.merge(worker.getHost(), worker.getThreadCount(), Integer::sum);
    }
  }

  long getEpoch() {
    return epoch;
  }

  /** Learns an owner's speed and its partitions' costs from a normal superstep. */
  void addMeasurements(WorkerInfo owner, Progress progress) {
    double cost = costs.getOrDefault(owner.getIncarnation(), 0.0);
    job.speeds.addBusyTime(owner.getIncarnation(), cost, progress.getBusyMs());
    // On an oversubscribed host, a time mostly measures the wait for a core.
    if (threadCountsByHost.getOrDefault(owner.getHost(), 0)
        > MAX_THREADS_PER_CORE * owner.getCoreCount()) {
      return;
    }
    job.speeds.addSpeedSample(owner, cost, progress.getBusyMs());
    Map<Integer, List<Integer>> microsByFirstPartition = new HashMap<>();
    for (ShardReport report : progress.getReportsList()) {
      microsByFirstPartition.put(
          firstPartitionsByShard.get(report.getShard()), report.getComputeMicrosList());
    }
    job.getPartitionCosts()
        .addSample(microsByFirstPartition, progress.getBusyMs() * owner.getThreadCount());
  }

  Set<Long> getIncarnations() {
    return connectionIds.keySet();
  }

  /** Returns whether every owner still has its connection, so that no message was lost. */
  boolean areAllConnected() {
    if (checkedVersion != job.membership.getVersion()) {
      for (Map.Entry<Long, Long> owner : connectionIds.entrySet()) {
        long connectionId = job.membership.getConnectionId(owner.getKey());
        if (connectionId == Membership.NO_CONNECTION || connectionId != owner.getValue()) {
          return false;
        }
      }
      checkedVersion = job.membership.getVersion();
    }
    return true;
  }

  void broadcastMessage(CoordinatorMessage.Builder message) {
    CoordinatorMessage built = message.setEpoch(epoch).build();
    connectionIds.values().forEach(id -> job.context.network.sendToWorker(id, built));
  }

  /** Sends {@code run} to every owner, with its batch if it has one. */
  void broadcastSuperstep(RunSuperstep.Builder run, Map<Long, ByteString> batchesByIncarnation) {
    CoordinatorMessage.Builder message = job.createMessage().setEpoch(epoch);
    CoordinatorMessage sharedMessage = message.setRunSuperstep(run).build();
    connectionIds.forEach(
        (incarnation, id) -> {
          ByteString batch = batchesByIncarnation.get(incarnation);
          job.context.network.sendToWorker(
              id,
              batch == null ? sharedMessage : message.setRunSuperstep(run.setBatch(batch)).build());
        });
  }

  void broadcastConfiguration(List<FutureShard> futureShards, int advanceRound) {
    Configure.Builder configuration =
        job.createConfiguration(job.data.getShardsList())
            .setAdvanceRound(advanceRound)
            .setAdopters(job.data.getAdopters())
            .addAllFutureShards(futureShards);
    if (job.data.hasPeerCheckpoint()) {
      configuration.setPeerCheckpoint(PeerCheckpoints.describeForWorkers(job.replicated));
    }
    broadcastMessage(job.createMessage().setConfigure(configuration));
  }
}
