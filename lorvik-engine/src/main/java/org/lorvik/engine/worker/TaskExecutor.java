package org.lorvik.engine.worker;

import java.io.IOException;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.StageRunner;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.RunTask;
import org.lorvik.engine.proto.TaskResult;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Scheduler;

/** Runs the tasks of a job's stages. The coordinator limits their number and retries them. */
final class TaskExecutor {
  private final JobChannel channel;
  private final WorkerResources resources;

  TaskExecutor(JobChannel channel, WorkerResources resources) {
    this.channel = channel;
    this.resources = resources;
  }

  void startTask(RunTask task) {
    channel.submitWork(
        Scheduler.Lane.CONCURRENT,
        () -> runTask(task),
        result -> sendResult(task, result),
        throwable ->
            sendResult(task, TaskResult.newBuilder().setFailure(describeFailure(task, throwable))));
  }

  private static Failure describeFailure(RunTask task, Throwable throwable) {
    Failure failure = Failures.classifyFailure(throwable);
    if (failure.getKind() != Failure.Kind.MEMORY_LIMIT) {
      return failure;
    }
    return failure.toBuilder()
        .setMessage(
            failure.getMessage()
                + ("; each thread of stage '%s' holds one partition and up to %d bytes of buffers,"
                        + " so raise --worker-memory, lower --threads, or import with more"
                        + " --partitions")
                    .formatted(task.getStage().getName(), task.getTaskMemoryBytes()))
        .build();
  }

  private void sendResult(RunTask task, TaskResult.Builder result) {
    channel.sendMessage(
        WorkerMessage.newBuilder().setTaskResult(result.setAttemptName(task.getAttemptName())));
  }

  private TaskResult.Builder runTask(RunTask task) throws IOException {
    TaskContext context =
        new TaskContext(
            resources.storage(),
            task.getSpec(),
            task.getRequirements(),
            new JobLocations(task.getJobDirectory(), task.getStagingDirectory()),
            task.getAttemptName(),
            task.getClusterThreadCount(),
            task.getTaskMemoryBytes(),
            task.getClusterMemoryBytes(),
            channel::isClosed);
    StageRunner runner = resources.stageRunner();
    TaskResult.Builder result = TaskResult.newBuilder();
    return task.getTaskIndex() < 0
        ? result.setPlan(runner.planNextStage(context, task.getStage(), task.getResultsList()))
        : result.setResult(runner.runTask(context, task.getStage(), task.getTaskIndex()));
  }
}
