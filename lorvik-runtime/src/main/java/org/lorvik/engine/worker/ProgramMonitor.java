package org.lorvik.engine.worker;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Observes the calls of one job's jar, so that one that never returns blocks no other job. */
final class ProgramMonitor implements ProgramClass.Loader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProgramMonitor.class);
  // Until then, the next job waits for this one to free its memory.
  private static final long ISOLATION_DELAY_MILLIS = 30_000;

  private final JobChannel channel;
  private final WorkerResources resources;
  private volatile @Nullable ProgramClass programClass;

  ProgramMonitor(JobChannel channel, WorkerResources resources) {
    this.channel = channel;
    this.resources = resources;
  }

  @Override
  public ProgramClass loadProgram(ProgramSpec spec, Storage storage) throws IOException {
    ProgramClass loaded = resources.programLoader().loadProgram(spec, storage);
    programClass = spec.getJarLocation().isEmpty() ? null : loaded;
    return loaded;
  }

  Optional<String> findRunningCall() {
    return Optional.ofNullable(programClass).flatMap(ProgramClass::findRunningCall);
  }

  /** Called once the job's work has ended, so that a pending timer retains no class loader. */
  void releaseProgram() {
    programClass = null;
  }

  /** Called at the job's end. Replaces the compute threads if the program ignores interrupts. */
  void scheduleIsolation() {
    if (programClass != null) {
      channel.getScheduler().scheduleCallback(ISOLATION_DELAY_MILLIS, this::isolateBlockedCall);
    }
  }

  /** Leaves the compute threads to this job and returns true, if its work is running on them. */
  boolean isolateComputeWork(String blockedCall) {
    if (!channel.isolateComputeWork()) {
      return false;
    }
    resources.executor().replaceThreads();
    LOGGER.warn(
        "{} keeps its threads and memory until {} returns", channel.getLogPrefix(), blockedCall);
    return true;
  }

  private void isolateBlockedCall() {
    Optional<String> call = findRunningCall();
    if (call.isEmpty() || !isolateComputeWork(call.get())) {
      scheduleIsolation();
    }
  }
}
