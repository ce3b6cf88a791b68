package org.lorvik.engine.worker;

import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.protocol.CpuMonitor;
import org.lorvik.engine.protocol.Scheduler;

/** Measures the work of each superstep of one epoch, without the waits for other workers. */
final class BusyMeter {
  // The kernel's ticks cannot resolve shorter supersteps, and reading them would delay those.
  private static final long MIN_MACHINE_INTERVAL_MILLIS = 50;

  private final Scheduler scheduler;
  private final EpochSteps steps;
  private final CpuMonitor cpuMonitor;
  private long startMillis;
  private long startBusyNanos;
  private boolean measuresMachine;

  BusyMeter(Scheduler scheduler, EpochSteps steps, CpuMonitor cpuMonitor) {
    this.scheduler = scheduler;
    this.steps = steps;
    this.cpuMonitor = cpuMonitor;
    this.startMillis = scheduler.getMonotonicMillis();
  }

  void startSuperstep() {
    long nowMillis = scheduler.getMonotonicMillis();
    // All workers have about the same interval, whatever their shares.
    measuresMachine = nowMillis - startMillis >= MIN_MACHINE_INTERVAL_MILLIS;
    startMillis = nowMillis;
    startBusyNanos = steps.getBusyNanos();
    if (measuresMachine) {
      cpuMonitor.measureOccupiedMillis();
    }
  }

  long getStartMillis() {
    return startMillis;
  }

  void addMeasurements(Progress.Builder report) {
    report.setBusyMs((steps.getBusyNanos() - startBusyNanos) / 1e6);
    if (measuresMachine) {
      long elapsedMillis = scheduler.getMonotonicMillis() - startMillis;
      report.setMachineMs(Math.min((double) elapsedMillis, cpuMonitor.measureOccupiedMillis()));
    }
  }
}
