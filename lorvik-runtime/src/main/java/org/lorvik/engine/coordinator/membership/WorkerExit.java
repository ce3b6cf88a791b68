package org.lorvik.engine.coordinator.membership;

import org.lorvik.engine.proto.ProcessExit;
import org.lorvik.engine.proto.WorkerInfo;

/** The end of a process that was not draining. Each leader numbers these from 1. */
public final class WorkerExit {
  public enum Cause {
    UNKNOWN,
    /** An exit call, a heap overflow, a native crash or the kernel's OOM killer. */
    INTERNAL,
    EXTERNAL
  }

  static final long NO_JOB = 0;

  public final long number;
  public final WorkerInfo worker;
  public final long timeMillis;
  // The job whose list of workers had this one, or NO_JOB.
  final long jobNumber;
  private Cause cause = Cause.UNKNOWN;

  WorkerExit(long number, WorkerInfo worker, long timeMillis, long jobNumber) {
    this.number = number;
    this.jobNumber = jobNumber;
    this.worker = worker;
    this.timeMillis = timeMillis;
  }

  public Cause getCause() {
    return cause;
  }

  /** Takes the cause from the first {@code report} that describes this exit. */
  void applyReport(String workerId, ProcessExit report) {
    if (cause == Cause.UNKNOWN
        && worker.getId().equals(workerId)
        && worker.getPid() == report.getPid()
        && worker.getStartTicks() == report.getStartTicks()) {
      cause = report.getIsInternal() ? Cause.INTERNAL : Cause.EXTERNAL;
    }
  }
}
