package org.lorvik.engine.job;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;

/**
 * Generates, imports or prepares a graph as a chain of stages. Both methods run on workers, on one
 * thread per call, and may run again or concurrently under another attempt name.
 *
 * <p>A {@link JobFailedException} fails the job. A missing, truncated or corrupt file restarts the
 * chain once. Any other IOException is retried.
 */
public interface StageRunner {
  /** Runs one task and returns a small result for {@link #planNextStage}. */
  ByteString runTask(TaskContext context, Stage stage, int taskIndex) throws IOException;

  /**
   * Returns what follows {@code finishedStage}, which is the default instance at the start.
   *
   * @param results one per task, in task order
   */
  StagePlan planNextStage(TaskContext context, Stage finishedStage, List<ByteString> results)
      throws IOException;
}
