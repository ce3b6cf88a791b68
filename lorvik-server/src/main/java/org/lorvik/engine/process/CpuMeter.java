package org.lorvik.engine.process;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.protocol.CpuMonitor;

/** Reads this machine's CPU times from /proc/stat. See journal/machine-time.md. */
final class CpuMeter implements CpuMonitor {
  // The columns of the first line of /proc/stat. The guest times after them are counted twice.
  private static final int STEAL_COLUMN = 8;
  // User, system and interrupt time. Niced processes yield to a worker.
  private static final int[] RUNNING_COLUMNS = {1, 3, 6, 7};
  private static final double TICK_MILLIS = 10;
  // With heartbeats every 500 ms, the mean covers about 2.5 s.
  private static final double DECAY = 0.8;
  // The network stack may run outside the process. Time beyond this multiple of the process's own
  // belongs to other programs, and would not fall with the worker's share.
  private static final double MAX_PROCESS_TIME_FACTOR = 2.5;

  private record Ticks(long runningCount, long stolenCount, long totalCount, int coreCount) {}

  private final Path statFile;
  private final LongSupplier processCpuNanos;
  private @Nullable Ticks lastStealTicks;
  private double recentStolenCount;
  private double recentTotalCount;
  private @Nullable Ticks lastOccupiedTicks;
  private long lastProcessNanos;

  CpuMeter(Path statFile, LongSupplier processCpuNanos) {
    this.statFile = statFile;
    this.processCpuNanos = processCpuNanos;
  }

  /** Returns a moving average over the intervals between the calls. */
  @Override
  public int measureStealPercent() {
    Ticks ticks = readTicks();
    if (ticks != null && lastStealTicks != null) {
      recentStolenCount =
          DECAY * recentStolenCount + (ticks.stolenCount - lastStealTicks.stolenCount);
      recentTotalCount = DECAY * recentTotalCount + (ticks.totalCount - lastStealTicks.totalCount);
    }
    lastStealTicks = ticks;
    return ticks == null || recentTotalCount <= 0
        ? 0
        : Math.clamp(Math.round(100 * recentStolenCount / recentTotalCount), 0, 100);
  }

  @Override
  public double measureOccupiedMillis() {
    Ticks start = lastOccupiedTicks;
    Ticks end = readTicks();
    long processNanos = processCpuNanos.getAsLong();
    double processMillis = (double) Math.max(0, processNanos - lastProcessNanos) / 1e6;
    lastOccupiedTicks = end;
    lastProcessNanos = processNanos;
    if (start == null || end == null || end.runningCount <= start.runningCount) {
      return 0;
    }
    double runningMillis = TICK_MILLIS * (double) (end.runningCount - start.runningCount);
    double stolenMillis = TICK_MILLIS * (double) Math.max(0, end.stolenCount - start.stolenCount);
    double ownFraction = Math.min(1, MAX_PROCESS_TIME_FACTOR * processMillis / runningMillis);
    return ownFraction * (runningMillis + stolenMillis) / end.coreCount;
  }

  private @Nullable Ticks readTicks() {
    try (BufferedReader reader = Files.newBufferedReader(statFile)) {
      String line = reader.readLine();
      String[] columns = line == null ? new String[0] : line.split(" +", -1);
      if (columns.length <= STEAL_COLUMN) {
        return null;
      }
      int coreCount = 0;
      while ((line = reader.readLine()) != null && line.startsWith("cpu")) {
        coreCount++;
      }
      return new Ticks(
          Arrays.stream(RUNNING_COLUMNS).mapToLong(column -> Long.parseLong(columns[column])).sum(),
          Long.parseLong(columns[STEAL_COLUMN]),
          Arrays.stream(columns, 1, STEAL_COLUMN + 1).mapToLong(Long::parseLong).sum(),
          Math.max(1, coreCount));
    } catch (IOException | NumberFormatException _) {
      // The process may have no descriptor left, or a sandbox may hide the file.
      return null;
    }
  }
}
