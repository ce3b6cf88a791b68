package org.lorvik.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.compute.ReadRetryPolicy;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.IndexLookup;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.engine.proto.WriteOutput;
import org.lorvik.engine.shard.LogSink;
import org.lorvik.engine.shard.OutputStager;
import org.lorvik.engine.shard.ShardResources;
import org.lorvik.engine.shard.ShardSet;
import org.lorvik.engine.shard.ShardSupersteps;
import org.lorvik.engine.shard.UndeliveredMessages;

/**
 * Workers with one shard each, whose operations run one after another. A worker's index is its
 * shard's id. With one thread, payloads arrive in the order in which they must be read.
 */
final class InProcessCluster implements AutoCloseable {
  private final PreparedJob job;
  private final BufferManager bufferManager = BufferManager.getProcessManager();
  private final ParallelExecutor executor = ParallelExecutor.create(1);
  private final Configure.Builder configuration = Configure.newBuilder();
  private final List<ShardSet> workers = new ArrayList<>();
  // By source shard, then by subscribing shard.
  private final List<Map<Integer, List<Chunk>>> subscriptions = new ArrayList<>();

  InProcessCluster(PreparedJob job, int workerCount) {
    this.job = job;
    configuration.setRun(job.run()).setGraphDescriptor(job.graph().getGraphDescriptor());
    for (int worker = 0; worker < workerCount; worker++) {
      int firstPartition = worker * job.getPartitionCount() / workerCount;
      int endPartition = (worker + 1) * job.getPartitionCount() / workerCount;
      configuration.addShards(
          ShardAssignment.newBuilder()
              .setId(worker)
              .setFirstPartition(firstPartition)
              .setPartitionCount(endPartition - firstPartition));
      workers.add(createWorker());
      subscriptions.add(new HashMap<>());
    }
  }

  void startWorkers() throws IOException {
    for (int worker = 0; worker < workers.size(); worker++) {
      loadShard(worker);
    }
  }

  /** Runs the superstep after {@code previous} on every worker. */
  List<ShardReport> runSuperstep(@Nullable SuperstepRecord previous) {
    return runSuperstep(previous, configuration.getShardsList());
  }

  /**
   * Replaces a worker by one that restores the last checkpoint and redoes the later {@code records}
   * from the other workers' logs. Returns its last report.
   */
  ShardReport recoverWorker(int worker, List<SuperstepRecord> records) throws IOException {
    workers.set(worker, createWorker()).close();
    loadShard(worker);
    List<ShardReport> reports = List.of();
    int first =
        configuration.hasCheckpoint() ? configuration.getCheckpoint().getSuperstep() + 1 : 0;
    for (int superstep = first; superstep < records.size(); superstep++) {
      reports =
          runSuperstep(
              superstep == 0 ? null : records.get(superstep - 1),
              List.of(configuration.getShards(worker)));
    }
    return reports.getFirst();
  }

  void takeCheckpoint(int superstep, String directory) throws IOException {
    TakeCheckpoint request =
        TakeCheckpoint.newBuilder().setSuperstep(superstep).setDirectory(directory).build();
    CheckpointManifest.Builder manifest =
        CheckpointManifest.newBuilder().setSuperstep(superstep).setDirectory(directory);
    for (ShardSet worker : workers) {
      try (ShardSnapshot snapshot =
          worker.getSupersteps().takeSnapshots(request, /* hasCopy= */ true).getFirst()) {
        manifest.addAllBlocks(ShardSnapshot.writeFile(List.of(snapshot), job.storage(), request));
      }
      worker.releaseLog(superstep);
    }
    configuration.setCheckpoint(manifest);
  }

  void writeOutput(String directory) {
    WriteOutput command = WriteOutput.newBuilder().setDirectory(directory).build();
    Map<Integer, List<NativeBuffer>> rows = new HashMap<>();
    List<OutputStager> stagers = new ArrayList<>();
    try {
      for (ShardSet worker : workers) {
        stagers.add(
            worker.startOutput(
                command,
                configuration.getShardsList(),
                (_, target, _, payload) -> {
                  if (UndeliveredMessages.isTargetList(payload)) {
                    workers.get(target.getId()).checkTargets(List.of(payload));
                  } else {
                    getBuffers(rows, target.getId()).add(payload);
                  }
                }));
      }
      rows.forEach((worker, payloads) -> payloads.forEach(stagers.get(worker)::addRows));
      rows.clear();
      stagers.forEach(stager -> stager.writeCompleteFiles(_ -> {}));
    } finally {
      rows.values().forEach(InProcessCluster::closeBuffers);
      stagers.forEach(OutputStager::close);
    }
  }

  @Override
  public void close() {
    workers.forEach(ShardSet::close);
    subscriptions.forEach(byShard -> byShard.values().forEach(InProcessCluster::closeChunks));
    bufferManager.freeUnusedBuffers();
    executor.close();
  }

  private ShardSet createWorker() {
    return new ShardSet(
        new ShardResources(
            job.storage(),
            job.storage()::readImmutableRange,
            bufferManager,
            executor,
            LogSink.IN_MEMORY,
            () -> 0,
            ReadRetryPolicy.NONE,
            () -> false,
            ProgramClass::load));
  }

  private void loadShard(int worker) throws IOException {
    ShardSet shards = workers.get(worker);
    List<ShardAssignment> ownShards = List.of(configuration.getShards(worker));
    shards.configureShards(configuration.build(), ownShards, Map.of());
    subscriptions.forEach(byShard -> closeChunks(getBuffers(byShard, worker)));
    shards.sendSubscriptions(
        worker,
        configuration.getShardsList(),
        (_, source, _, payload) ->
            getBuffers(subscriptions.get(source.getId()), worker)
                .add(Chunk.takePayload(payload.sealContent())));
  }

  private List<ShardReport> runSuperstep(
      @Nullable SuperstepRecord previous, List<ShardAssignment> targets) {
    Map<Integer, List<Chunk>> inputs = new HashMap<>();
    try {
      for (int worker = 0; previous != null && worker < workers.size(); worker++) {
        Delivery delivery =
            new Delivery(
                previous.getDenseChannels(),
                targets,
                subscriptions.get(worker),
                (_, target, _, payload) ->
                    getBuffers(inputs, target.getId()).add(Chunk.takePayload(payload)));
        workers
            .get(worker)
            .getSupersteps()
            .deliverOutboxes(worker, previous.getSuperstep(), delivery);
      }
      List<ShardReport> reports = new ArrayList<>();
      for (ShardAssignment target : targets) {
        int id = target.getId();
        ShardSupersteps supersteps = workers.get(id).getSupersteps();
        supersteps.startSuperstep(id, previous, getBuffers(inputs, id), null);
        reports.add(finishSuperstep(id));
      }
      return reports;
    } finally {
      inputs.values().forEach(InProcessCluster::closeChunks);
    }
  }

  private ShardReport finishSuperstep(int worker) {
    ShardSupersteps supersteps = workers.get(worker).getSupersteps();
    List<ShardReport> reports = supersteps.continueSupersteps(List.of(worker), () -> false);
    if (!reports.isEmpty()) {
      return reports.getFirst();
    }
    List<ShardSet> targets = new ArrayList<>();
    List<NativeBuffer> responses = new ArrayList<>();
    try {
      IndexLookup lookup =
          supersteps.requestIndexes(
              worker,
              configuration.getShardsList(),
              (_, target, _, payload) -> {
                responses.add(payload);
                payload.unpin();
                targets.add(workers.get(target.getId()));
              });
      for (int index = 0; index < targets.size(); index++) {
        NativeBuffer request = responses.get(index);
        targets
            .get(index)
            .serveIndexRequests(configuration.build(), List.of(request), _ -> request.unpin());
      }
      supersteps.applyIndexes(worker, lookup, responses::get);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      closeBuffers(responses);
    }
    return finishSuperstep(worker);
  }

  private static <T> List<T> getBuffers(Map<Integer, List<T>> byShard, int shard) {
    return byShard.computeIfAbsent(shard, _ -> new ArrayList<>());
  }

  private static void closeChunks(List<Chunk> chunks) {
    chunks.forEach(Chunk::closePayload);
    chunks.clear();
  }

  private static void closeBuffers(List<NativeBuffer> buffers) {
    buffers.forEach(NativeBuffer::close);
    buffers.clear();
  }
}
