package org.lorvik.testing.simulator;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.lorvik.engine.job.StageRunner;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.GraphPreparation;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;

/** Runs the production stages with at most the cluster's {@code maxTaskMemoryBytes}. */
record SimulatedStageRunner(Cluster cluster, BufferManager bufferManager) implements StageRunner {
  @Override
  public ByteString runTask(TaskContext context, Stage stage, int taskIndex) throws IOException {
    cluster.taskListener.accept(stage.getName());
    if (cluster.injectedTaskResult != null) {
      return cluster.injectedTaskResult;
    }
    return new GraphPreparation(bufferManager)
        .runTask(context.limitMemory(cluster.maxTaskMemoryBytes), stage, taskIndex);
  }

  @Override
  public StagePlan planNextStage(TaskContext context, Stage stage, List<ByteString> results)
      throws IOException {
    return new GraphPreparation(bufferManager)
        .planNextStage(context.limitMemory(cluster.maxTaskMemoryBytes), stage, results);
  }
}
