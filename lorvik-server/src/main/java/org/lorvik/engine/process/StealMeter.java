package org.lorvik.engine.process;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Measures the recent share of this machine's CPU time that its hypervisor has withheld. */
final class StealMeter {
  // The columns of the first line of /proc/stat. The guest times after them are counted twice.
  private static final int STEAL_COLUMN = 8;
  // With heartbeats every 500 ms, the mean covers about 2.5 s.
  private static final double DECAY = 0.8;

  private record Ticks(long stolenCount, long totalCount) {}

  private final Path statFile;
  private @Nullable Ticks lastTicks;
  private double recentStolenCount;
  private double recentTotalCount;

  StealMeter(Path statFile) {
    this.statFile = statFile;
  }

  /** Returns a moving average over the intervals between the calls, or 0 if it is unknown. */
  int measureStealPercent() {
    Ticks ticks = readTicks();
    if (ticks != null && lastTicks != null) {
      recentStolenCount = DECAY * recentStolenCount + (ticks.stolenCount - lastTicks.stolenCount);
      recentTotalCount = DECAY * recentTotalCount + (ticks.totalCount - lastTicks.totalCount);
    }
    lastTicks = ticks;
    return ticks == null || recentTotalCount <= 0
        ? 0
        : Math.clamp(Math.round(100 * recentStolenCount / recentTotalCount), 0, 100);
  }

  private @Nullable Ticks readTicks() {
    try (BufferedReader reader = Files.newBufferedReader(statFile)) {
      String line = reader.readLine();
      String[] columns = line == null ? new String[0] : line.split(" +", -1);
      return columns.length <= STEAL_COLUMN
          ? null
          : new Ticks(
              Long.parseLong(columns[STEAL_COLUMN]),
              Arrays.stream(columns, 1, STEAL_COLUMN + 1).mapToLong(Long::parseLong).sum());
    } catch (IOException | NumberFormatException _) {
      // The process may have no descriptor left, or a sandbox may hide the file.
      return null;
    }
  }
}
