package org.lorvik.testing.simulator;

import java.util.function.IntSupplier;
import org.lorvik.engine.protocol.CpuMonitor;
import org.lorvik.engine.protocol.Scheduler;

/** A machine whose cores are occupied only by its steal time. */
final class SimulatedCpuMonitor implements CpuMonitor {
  private final Scheduler clock;
  private final IntSupplier stealPercent;
  private long lastMillis;

  SimulatedCpuMonitor(Scheduler clock, IntSupplier stealPercent) {
    this.clock = clock;
    this.stealPercent = stealPercent;
    this.lastMillis = clock.getMonotonicMillis();
  }

  @Override
  public int measureStealPercent() {
    return stealPercent.getAsInt();
  }

  @Override
  public double measureOccupiedMillis() {
    long elapsedMillis = clock.getMonotonicMillis() - lastMillis;
    lastMillis += elapsedMillis;
    return (double) elapsedMillis * stealPercent.getAsInt() / 100;
  }
}
