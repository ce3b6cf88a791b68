package org.lorvik.engine.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.GraphPreparation;
import org.lorvik.engine.preparation.SequentialStageDriver;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.InMemoryStorage;

/** Stored graphs of one path, without layouts. */
public final class PathGraphs {
  public static final int VERTEX_COUNT = 201;

  private PathGraphs() {}

  /** Returns the descriptor of a new graph in {@code storage}. */
  public static ByteString importGraph(InMemoryStorage storage, int partitionCount)
      throws IOException {
    storage.writeFile(
        "mem:/edges.txt",
        IntStream.range(1, VERTEX_COUNT)
            .mapToObj(id -> (id - 1) + " " + id + "\n")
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
            GraphRequirements.getDefaultInstance(),
            JobLocations.forJob("mem:/cluster", "job", "mem:/output"),
            "attempt",
            1,
            1 << 20,
            1 << 30,
            () -> false);
    return new SequentialStageDriver(new GraphPreparation(), Runnable::run)
        .runStages(context)
        .getGraph()
        .getGraphDescriptor();
  }
}
