package org.lorvik.engine.worker;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.ProgramHeap;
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
  private final BooleanSupplier hasCallOfEndedJob;
  private volatile ProgramHeap heap = ProgramHeap.getDefaultInstance();
  private volatile @Nullable ProgramClass programClass;

  ProgramMonitor(JobChannel channel, WorkerResources resources, BooleanSupplier hasCallOfEndedJob) {
    this.channel = channel;
    this.resources = resources;
    this.hasCallOfEndedJob = hasCallOfEndedJob;
  }

  void setProgramHeap(ProgramHeap newHeap) {
    heap = newHeap;
  }

  @Override
  public ProgramClass loadProgram(ProgramSpec spec, Storage storage) throws IOException {
    // A blocked call may retain an ended job's program, and a full heap would end this process.
    if (hasCallOfEndedJob.getAsBoolean()
        && !heap.equals(ProgramHeap.getDefaultInstance())
        && !resources.fitsFreeHeap().test(heap)) {
      channel.markMemoryShortage();
      String message =
          "an ended job keeps its memory in a blocked call: %s exceeds the free heap"
              .formatted(spec.getClassName());
      throw Failures.reclassifyFailure(
          Failure.newBuilder().setMessage(message).build(), Failure.Kind.WORKER_FAULT);
    }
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
