package org.lorvik.engine.coordinator.membership;

/**
 * The steal time of one worker's machine in about the last minute. See journal/first-placement.md.
 */
final class StealHistory {
  private static final double TIME_CONSTANT_MILLIS = 40_000;
  // A sample covers only the last few seconds, also after a longer silence.
  private static final long MAX_SAMPLE_MILLIS = 2500;

  private double meanSquare;
  private long lastSampleMillis;

  StealHistory(long nowMillis) {
    lastSampleMillis = nowMillis;
  }

  void addSample(int stealPercent, long nowMillis) {
    long sampleMillis = Math.clamp(nowMillis - lastSampleMillis, 0, MAX_SAMPLE_MILLIS);
    double fraction = Math.clamp(stealPercent, 0, 100) / 100.0;
    meanSquare += (fraction * fraction - meanSquare) * (double) sampleMillis / TIME_CONSTANT_MILLIS;
    lastSampleMillis = nowMillis;
  }

  /** Returns the root mean square of the stolen fraction, which weights bursts above their mean. */
  double getStealFraction() {
    return Math.sqrt(meanSquare);
  }
}
