package org.lorvik.engine.preparation;

import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.StagePlan;

/** The outcome of a planning step. */
sealed interface NextStep {
  /** Another stage, whose temporary directories are not assigned yet. */
  record RunStage(PreparationState.Builder state) implements NextStep {}

  /** The prepared graph or the output manifest. */
  record Finish(StagePlan plan) implements NextStep {}
}
