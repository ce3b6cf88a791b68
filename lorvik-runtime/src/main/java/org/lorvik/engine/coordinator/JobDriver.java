package org.lorvik.engine.coordinator;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;

/** Takes a started job through its phases: stages, supersteps, and publication or cleanup. */
final class JobDriver {
  private final ActiveJob job;
  private final OutputClaimer claimer;
  private final JobFinisher finisher;
  private @Nullable JobMaster master;
  private @Nullable StageDriver stages;
  private @Nullable EpochDriver epochs;
  private long lastUnblockedMillis;

  JobDriver(ActiveJob job) {
    this.job = job;
    this.lastUnblockedMillis = job.context.getNowMillis();
    this.claimer = new OutputClaimer(job);
    this.finisher = new JobFinisher(job);
    if (job.data.getState().getState() == JobState.QUEUED) {
      job.proposeState(JobState.LOADING, "");
    }
    if (job.data.getSpec().hasRun()) {
      loadProgram();
    } else {
      stages = new StageDriver(job, GraphRequirements.getDefaultInstance());
    }
  }

  ActiveJob getJob() {
    return job;
  }

  int getCompletedTaskCount() {
    return stages == null ? 0 : stages.getCompletedTaskCount();
  }

  /** Starts whatever the current state allows. Safe to call at any time. */
  void advanceJob() {
    boolean canProceed = claimer.advanceClaim();
    if (job.data.hasOutcome()) {
      closeMaster();
      if (canProceed) {
        finisher.advanceCleanup();
      }
    } else if (canProceed && !job.isOutcomeProposed() && stages != null) {
      int liveCount = job.membership.getLiveCount();
      int minWorkers = job.replicated.getMinWorkerCount();
      if (liveCount < minWorkers) {
        job.proposeState(
            JobState.PAUSED,
            "%d workers are alive, but the job needs at least %d".formatted(liveCount, minWorkers));
      } else if (!job.isActive()) {
        String activeId =
            Objects.requireNonNull(job.context.state.getActiveJob()).getData().getId();
        job.proposeState(
            JobState.PAUSED,
            "waiting for " + activeId + ", which started while this job lacked workers or memory");
      } else if (epochs != null && job.data.hasGraph()) {
        epochs.advanceEpochs();
      } else {
        stages.advanceStages();
      }
    }
    if (job.isActive() && !isBlocked()) {
      lastUnblockedMillis = job.context.getNowMillis();
    }
  }

  /** Returns whether the job waits for more workers or more memory. */
  boolean isBlocked() {
    return !job.isOutcomeProposed()
        && (job.membership.getLiveCount() < job.replicated.getMinWorkerCount()
            || job.lacksMemory());
  }

  long getBlockedMillis() {
    return isBlocked() ? job.context.getNowMillis() - lastUnblockedMillis : 0;
  }

  /** Returns whether another job can use the workers without any loss to this one. */
  boolean canYieldWorkers() {
    return (stages == null || !stages.hasRunningAttempt())
        && (epochs == null || epochs.canEndEpoch());
  }

  void yieldWorkers() {
    if (epochs != null) {
      epochs.endEpoch();
    }
  }

  void handleMessage(WorkerInfo worker, WorkerMessage message) {
    if (message.hasJobEnded()) {
      finisher.confirmStopped(worker.getIncarnation());
    } else if (job.isOutcomeProposed()) {
      return;
    } else if (message.hasTaskResult() && stages != null) {
      stages.handleResult(message.getTaskResult());
    } else if (epochs != null) {
      epochs.handleMessage(worker, message);
    }
  }

  /** Ends the program's code. Called when the leadership ends, or the job's outcome is decided. */
  void closeMaster() {
    if (master != null) {
      master.close();
    }
  }

  private void loadProgram() {
    JobMaster newMaster =
        job.context
            .config
            .masterFactory()
            .createMaster(job.getRun().getProgram(), job.context.storage);
    master = newMaster;
    job.context.runWithRetries(
        newMaster::loadProgram,
        requirements -> {
          stages = new StageDriver(job, requirements);
          epochs = new EpochDriver(job, newMaster);
        },
        (failure, isRetried) -> {
          if (!isRetried) {
            job.failJob(failure.getMessage());
          } else if (!job.isOutcomeProposed()) {
            job.proposeState(JobState.PAUSED, "cannot read the program: " + failure.getMessage());
          }
          return !job.isOutcomeProposed();
        });
  }
}
