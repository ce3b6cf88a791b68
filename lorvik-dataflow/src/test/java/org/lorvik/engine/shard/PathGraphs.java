package org.lorvik.engine.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lorvik.engine.compute.ReadRetryPolicy;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.GraphPreparation;
import org.lorvik.engine.preparation.SequentialStageDriver;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.InMemoryStorage;

/** Stored graphs of one path. */
public final class PathGraphs {
  public static final int VERTEX_COUNT = 201;

  private PathGraphs() {}

  /** Returns the descriptor of a new graph in {@code storage}. */
  public static ByteString importGraph(InMemoryStorage storage, int partitionCount)
      throws IOException {
    return importGraph(storage, partitionCount, "%d %d\n", GraphRequirements.getDefaultInstance());
  }

  /** Returns the descriptor of a graph whose edges are written with {@code lineFormat}. */
  static ByteString importGraph(
      InMemoryStorage storage,
      int partitionCount,
      String lineFormat,
      GraphRequirements requirements)
      throws IOException {
    storage.writeFile(
        "mem:/edges.txt",
        IntStream.range(1, VERTEX_COUNT)
            .mapToObj(id -> lineFormat.formatted(id - 1, id))
            .collect(Collectors.joining())
            .getBytes(UTF_8));
    JobSpec.Builder spec = JobSpec.newBuilder().setOutputLocation("mem:/output");
    spec.getRunBuilder()
        .getInputBuilder()
        .setLocation("mem:/edges.txt")
        .setPartitionCount(partitionCount);
    TaskContext context =
        new TaskContext(
            storage,
            spec.build(),
            requirements,
            JobLocations.forJob("mem:/cluster", "job", "mem:/output"),
            "attempt",
            1,
            1 << 20,
            () -> false);
    return new SequentialStageDriver(new GraphPreparation(new BufferManager()), Runnable::run)
        .runStages(context)
        .getGraph()
        .getGraphDescriptor();
  }

  static ShardSet createShardSet(
      InMemoryStorage storage, BufferManager bufferManager, ParallelExecutor executor) {
    return new ShardSet(
        new ShardResources(
            storage,
            storage::readImmutableRange,
            bufferManager,
            executor,
            LogSink.IN_MEMORY,
            () -> 0,
            ReadRetryPolicy.NONE,
            () -> false,
            ProgramClass::load));
  }
}
