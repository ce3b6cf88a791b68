package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.PreparationResult;

/** The tasks of one {@link DerivationStageKind}, and the planning step that follows them. */
public interface DerivationStage {
  /** Adds the task's results to {@code task.output}. */
  void runTask(DerivationTask task) throws IOException;

  NextStep finishStage(DerivationTask planner, PreparationResult results) throws IOException;
}
