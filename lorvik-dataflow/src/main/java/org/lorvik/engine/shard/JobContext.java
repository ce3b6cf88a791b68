package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.registry.ChannelKinds;
import org.lorvik.engine.checkpoint.CheckpointReader;
import org.lorvik.engine.compute.PartitionRunner;
import org.lorvik.engine.compute.ReadRetryPolicy;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.ReadAhead;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SourceTopic;
import org.lorvik.storage.RetainedHeap;
import org.lorvik.storage.Storage;

/** What the shards of one job on one worker share: the graph, the program and the threads. */
final class JobContext implements AutoCloseable {
  private static final int MAX_READ_BATCH_LENGTH = 12;
  // A read takes up to 16 bytes per edge or vertex, and all reads get half of the memory.
  private static final int MEMORY_PER_READ_ELEMENT = 32;
  private static final int EXTRA_INSTANCE_HEAP_DIVISOR = 16;

  @FunctionalInterface
  interface Loop {
    void runLoop(int count, ParallelExecutor.LoopBody body);
  }

  final Storage storage;
  final BufferManager bufferManager;
  final ParallelExecutor executor;
  final LogSink logSink;
  final LongSupplier clock;
  final ReadRetryPolicy retryPolicy;
  final boolean keepsLog;
  private final int readConcurrency;
  private final int readThreadCount;
  final RunSpec run;
  final StoredGraph graph;
  final ProgramSchema schema;
  final List<ShardChannel> channels;
  final PartitionRunner[] runners;
  final ExchangeContext exchange;
  private final BooleanSupplier hasJobEnded;
  private final ProgramClass programClass;
  private final Runnable heapRelease;

  JobContext(Configure configuration, ShardResources resources) throws IOException {
    this.storage = resources.storage();
    this.bufferManager = resources.bufferManager();
    this.executor = resources.executor();
    this.logSink = resources.logSink();
    this.clock = resources.clock();
    this.retryPolicy = resources.retryPolicy();
    this.hasJobEnded = resources.hasJobEnded();
    GraphDescriptor descriptor = GraphDescriptor.parseFrom(configuration.getGraphDescriptor());
    this.readConcurrency =
        descriptor.getManifestsList().stream()
            .mapToInt(manifest -> storage.getRequestConcurrency(manifest.getDataDirectory()))
            .max()
            .orElseThrow();
    this.keepsLog = CheckpointIntervals.keepsLog(configuration.getRun());
    this.run = configuration.getRun();
    this.graph =
        StoredGraph.open(
            storage, resources.sections(), bufferManager, configuration.getGraphDescriptor());
    this.readThreadCount = chooseReadThreadCount();
    ProgramSpec spec =
        configuration.getRun().getProgram().toBuilder()
            .addAllSourceTopics(
                descriptor.getSourceTopicsList().stream().map(SourceTopic::getName).toList())
            .build();
    this.programClass = resources.programLoader().loadProgram(spec, storage);
    programClass.abortOnJobEnd(hasJobEnded);
    List<ProgramClass.Instance> instances =
        Stream.generate(() -> createInstance(configuration))
            .limit(executor.getThreadCount())
            .toList();
    this.schema = instances.getFirst().schema();
    this.channels = ChannelKinds.bindChannels(schema, graph);
    EdgeFunctions functions =
        new EdgeFunctions(
            () -> createInstance(configuration).schema(),
            instances.size(),
            Runtime.getRuntime().maxMemory() / EXTRA_INSTANCE_HEAP_DIVISOR);
    for (ShardChannel channel : channels) {
      channel.bindEdgeFunctions(functions.createFunctions(schema, channel.getIndex()));
    }
    this.runners = new PartitionRunner[instances.size()];
    for (int index = 0; index < runners.length; index++) {
      runners[index] =
          new PartitionRunner(index, graph, instances.get(index), channels, spec.getSeed());
    }
    this.exchange =
        new ExchangeContext(
            graph, ChannelKinds.collectRequirements(schema), channels, bufferManager, executor);
    this.heapRelease =
        RetainedHeap.PROCESS.retainBytes(
            InstanceHeap.getRetainedBytes(configuration.getProgramHeap(), runners.length));
  }

  @Nullable CheckpointReader openCheckpoint(@Nullable CheckpointManifest checkpoint) {
    return checkpoint == null ? null : new CheckpointReader(storage, checkpoint);
  }

  /** Runs a parallel loop that stops early once the job has ended. */
  void runLoop(int count, ParallelExecutor.LoopBody body) {
    runLoop(executor, count, hasJobEnded, body);
  }

  /**
   * Returns a loop that mostly waits for {@code location}, and does not retain this context. Its
   * body must ignore the thread index.
   */
  Loop createStorageLoop(String location) {
    // Half of the threads can compute while the others wait for a sync. One thread stays one.
    int threadCount = executor.getThreadCount() == 1 ? 1 : 2 * executor.getThreadCount();
    return createLoopOnNewThreads(
        Math.max(storage.getRequestConcurrency(location), threadCount), hasJobEnded);
  }

  /** Like {@link #runReadLoop} over partitions, whose adjacent sections then share requests. */
  void runPartitionLoads(
      int firstPartition,
      int count,
      BooleanSupplier isLoadCancelled,
      ParallelExecutor.LoopBody body) {
    int batchLength =
        readConcurrency == 1 ? 1 : Math.clamp(count / readConcurrency, 1, MAX_READ_BATCH_LENGTH);
    runReadLoop(
        Math.ceilDiv(count, batchLength),
        isLoadCancelled,
        (threadIndex, batch) ->
            ReadAhead.loadPartitions(
                firstPartition + batch * batchLength,
                firstPartition + Math.min(count, (batch + 1) * batchLength),
                partition -> body.runIteration(threadIndex, partition - firstPartition)));
  }

  /** Like {@link #createStorageLoop} for the graph and checkpoints, and beside any other loop. */
  void runReadLoop(int count, BooleanSupplier isLoadCancelled, ParallelExecutor.LoopBody body) {
    createLoopOnNewThreads(
            readThreadCount, () -> hasJobEnded.getAsBoolean() || isLoadCancelled.getAsBoolean())
        .runLoop(count, body);
  }

  /** A section that is being read or unpacked cannot be evicted, so the memory limits the reads. */
  private int chooseReadThreadCount() {
    SectionTable edges = graph.getAdjacencyTable(EdgeDirection.OUT);
    long maxElementCount = 1;
    for (int partition = 0; partition < graph.getPartitionCount(); partition++) {
      maxElementCount =
          Math.max(
              maxElementCount,
              (long) edges.getElementCount(SectionKind.TARGETS, partition)
                  + edges.getVertexCount(partition));
    }
    return Math.clamp(
        bufferManager.getLimitBytes() / MEMORY_PER_READ_ELEMENT / maxElementCount,
        1,
        Math.max(readConcurrency, executor.getThreadCount()));
  }

  private ProgramClass.Instance createInstance(Configure configuration) {
    ProgramClass.Instance instance = programClass.createInstance();
    instance.schema().resolveVertices(configuration.getGraphDescriptor());
    return instance;
  }

  private static Loop createLoopOnNewThreads(int threadCount, BooleanSupplier shouldStop) {
    return (count, body) -> {
      try (ParallelExecutor threads = ParallelExecutor.create(threadCount)) {
        runLoop(threads, count, shouldStop, body);
      }
    };
  }

  private static void runLoop(
      ParallelExecutor threads,
      int count,
      BooleanSupplier shouldStop,
      ParallelExecutor.LoopBody body) {
    threads.runLoop(
        count,
        (threadIndex, index) -> {
          if (shouldStop.getAsBoolean()) {
            throw new CancellationException();
          }
          body.runIteration(threadIndex, index);
        });
  }

  void releaseInstances() {
    programClass.releaseClass();
    for (PartitionRunner runner : runners) {
      runner.releaseInstance();
    }
  }

  @Override
  public void close() {
    // A blocked background load retains this context.
    releaseInstances();
    heapRelease.run();
    exchange.close();
    for (PartitionRunner runner : runners) {
      runner.close();
    }
    // A ThreadLocal of the program would otherwise retain its class loader.
    executor.replaceThreads();
    programClass.closeJar();
  }
}
