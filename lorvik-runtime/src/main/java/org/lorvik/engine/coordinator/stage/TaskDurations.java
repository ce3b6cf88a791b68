package org.lorvik.engine.coordinator.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Estimates the duration of the current stage's tasks on each worker: a base duration times the
 * worker's slowdown. A slowdown carries over to the next stage. See journal/stage-scheduling.md.
 */
final class TaskDurations {
  /** Shorter tasks mostly measure latencies, and leave the slowdowns unchanged. */
  private static final double MIN_BASE_MILLIS = 100;

  // Tasks differ in size, so one sample has a limited effect.
  private static final double MIN_SLOWDOWN = 0.5;
  private static final double MAX_SLOWDOWN = 5;

  /** Scales the logarithm of an unused worker's slowdown per stage, so that it gets tasks again. */
  private static final double DECAY_FACTOR = 0.8;

  private final Map<Long, Double> priorLogSlowdowns = new HashMap<>();
  private final Map<Long, List<Long>> samplesByIncarnation = new HashMap<>();

  /** The stage's durations, each divided by its worker's slowdown at the stage's start. */
  private final List<Double> sortedBaseMillis = new ArrayList<>();

  void recordDuration(long incarnation, long durationMillis) {
    samplesByIncarnation.computeIfAbsent(incarnation, _ -> new ArrayList<>()).add(durationMillis);
    double baseMillis = durationMillis / Math.exp(priorLogSlowdowns.getOrDefault(incarnation, 0.0));
    int index = Collections.binarySearch(sortedBaseMillis, baseMillis);
    sortedBaseMillis.add(index < 0 ? ~index : index, baseMillis);
  }

  void startStage() {
    if (hasUsableSamples()) {
      Map<Long, Double> measured = new HashMap<>();
      for (long incarnation : samplesByIncarnation.keySet()) {
        measured.put(incarnation, Math.log(estimateSlowdown(incarnation)));
      }
      priorLogSlowdowns.replaceAll((_, logSlowdown) -> logSlowdown * DECAY_FACTOR);
      priorLogSlowdowns.putAll(measured);
    }
    samplesByIncarnation.clear();
    sortedBaseMillis.clear();
  }

  /** Returns the duration at a slowdown of 1, once a task of the stage has completed. */
  OptionalDouble estimateBaseMillis() {
    return sortedBaseMillis.isEmpty()
        ? OptionalDouble.empty()
        : OptionalDouble.of(sortedBaseMillis.get(sortedBaseMillis.size() / 2));
  }

  /** Returns the geometric mean of the stage's samples and of the slowdown at its start, if any. */
  double estimateSlowdown(long incarnation) {
    double logSum = priorLogSlowdowns.getOrDefault(incarnation, 0.0);
    List<Long> samples =
        hasUsableSamples() ? samplesByIncarnation.getOrDefault(incarnation, List.of()) : List.of();
    double baseMillis = estimateBaseMillis().orElse(0);
    for (long millis : samples) {
      logSum += Math.log(Math.clamp(millis / baseMillis, MIN_SLOWDOWN, MAX_SLOWDOWN));
    }
    int count = samples.size() + (priorLogSlowdowns.containsKey(incarnation) ? 1 : 0);
    return Math.exp(logSum / Math.max(1, count));
  }

  private boolean hasUsableSamples() {
    return estimateBaseMillis().orElse(0) >= MIN_BASE_MILLIS;
  }
}
