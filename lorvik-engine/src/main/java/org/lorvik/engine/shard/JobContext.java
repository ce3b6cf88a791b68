package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.CheckpointReader;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.ParallelExecutor;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionRunner;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.compute.ReadRetryPolicy;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.storage.Storage;

/** What the shards of one job on one worker share: the graph, the program and the threads. */
final class JobContext implements AutoCloseable {
  final Storage storage;
  final BufferPool pool;
  final ParallelExecutor executor;
  final LongSupplier clock;
  private final ReadRetryPolicy retryPolicy;
  final boolean keepsLog;
  private final String inputLocation;
  final RunSpec run;
  final StoredGraph graph;
  final ProgramSchema schema;
  final List<BoundChannel> channels;
  final PartitionRunner[] runners;
  final ExchangeContext exchange;
  private final BooleanSupplier isCancelled;

  JobContext(
      Configure configuration,
      Storage storage,
      BufferPool pool,
      ParallelExecutor executor,
      LongSupplier clock,
      ReadRetryPolicy retryPolicy,
      BooleanSupplier hasJobEnded,
      BooleanSupplier isShardObsolete)
      throws IOException {
    this.storage = storage;
    this.pool = pool;
    this.executor = executor;
    this.clock = clock;
    this.retryPolicy = retryPolicy;
    this.isCancelled = () -> hasJobEnded.getAsBoolean() || isShardObsolete.getAsBoolean();
    this.inputLocation = configuration.getRun().getInput().getLocation();
    this.keepsLog = configuration.getRun().getCheckpointInterval() > 0;
    this.run = configuration.getRun();
    this.graph = StoredGraph.open(storage, configuration.getGraphDescriptor());
    ProgramSpec spec = configuration.getRun().getProgram();
    ProgramClass programClass = ProgramClass.load(spec, storage);
    programClass.abortOnJobEnd(hasJobEnded);
    this.schema = programClass.createInstance().schema();
    this.channels = BoundChannel.bindChannels(schema, graph);
    this.runners = new PartitionRunner[executor.getThreadCount()];
    for (int index = 0; index < runners.length; index++) {
      ProgramClass.Instance instance = programClass.createInstance();
      instance.schema().resolveVertices(configuration.getGraphDescriptor());
      runners[index] = new PartitionRunner(graph, instance, channels, spec.getSeed());
    }
    this.exchange = new ExchangeContext(graph, channels, pool, executor);
  }

  PartitionTopology loadTopology(int partition) throws IOException {
    long firstVertexIndex = exchange.getFirstKeys(KeySpace.INDEX)[partition];
    return new PartitionTopology(graph, partition, firstVertexIndex, channels, retryPolicy);
  }

  @Nullable CheckpointReader openCheckpoint(@Nullable CheckpointManifest checkpoint) {
    return checkpoint == null ? null : new CheckpointReader(storage, checkpoint);
  }

  String getStateLocation(@Nullable CheckpointManifest checkpoint) {
    return checkpoint == null ? inputLocation : checkpoint.getDirectory();
  }

  /** Returns the state that {@code reader} holds, or the initial state without one. */
  Partition restorePartition(PartitionTopology topology, @Nullable CheckpointReader reader)
      throws IOException {
    Partition partition = new Partition(topology, schema, channels, pool);
    try {
      if (reader != null) {
        reader.restorePartition(partition);
      }
      return partition;
    } catch (IOException | RuntimeException exception) {
      partition.close();
      throw exception;
    }
  }

  /**
   * Loads {@code shards} into {@code loaded} on threads of its own, so a superstep may run
   * meanwhile.
   */
  void readPartitions(
      List<ShardAssignment> shards,
      @Nullable CheckpointManifest checkpoint,
      LoadedPartitions loaded,
      BooleanSupplier isObsolete) {
    int[] ids =
        shards.stream()
            .flatMapToInt(
                shard ->
                    IntStream.range(
                        shard.getFirstPartition(),
                        shard.getFirstPartition() + shard.getPartitionCount()))
            .toArray();
    CheckpointReader reader = openCheckpoint(checkpoint);
    int threadCount =
        Math.max(
            executor.getThreadCount(), storage.getRequestConcurrency(getStateLocation(checkpoint)));
    try (ParallelExecutor threads = ParallelExecutor.create(threadCount)) {
      threads.runLoop(
          ids.length,
          (_, index) -> {
            if (isObsolete.getAsBoolean()) {
              return;
            }
            PartitionTopology topology = loadTopology(ids[index]);
            try {
              loaded.addPartition(
                  restorePartition(topology, reader),
                  checkpoint == null ? -1 : checkpoint.getSuperstep());
            } catch (IOException | RuntimeException exception) {
              topology.close();
              throw exception;
            }
          });
    }
  }

  /** Runs a parallel loop that stops early once the job has ended or its shard is obsolete. */
  void runLoop(int count, ParallelExecutor.LoopBody body) {
    runLoop(executor, count, body);
  }

  /** Runs a loop that mostly waits for {@code location}. It must ignore its thread index. */
  void runStorageLoop(String location, int count, ParallelExecutor.LoopBody body) {
    int concurrency = storage.getRequestConcurrency(location);
    if (concurrency <= executor.getThreadCount()) {
      runLoop(count, body);
      return;
    }
    try (ParallelExecutor threads = ParallelExecutor.create(concurrency)) {
      runLoop(threads, count, body);
    }
  }

  private void runLoop(ParallelExecutor threads, int count, ParallelExecutor.LoopBody body) {
    threads.runLoop(
        count,
        (threadIndex, index) -> {
          if (isCancelled.getAsBoolean()) {
            throw new CancellationException();
          }
          body.runIteration(threadIndex, index);
        });
  }

  @Override
  public void close() {
    exchange.close();
    for (PartitionRunner runner : runners) {
      runner.close();
    }
  }
}
