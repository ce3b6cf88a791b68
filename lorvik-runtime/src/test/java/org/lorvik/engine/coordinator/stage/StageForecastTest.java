package org.lorvik.engine.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.coordinator.stage.StageForecast.RunningAttempt;

class StageForecastTest {
  private static final long SLOW = 1;
  private static final long FAST = 2;
  private static final Map<Long, Integer> THREAD_COUNTS = Map.of(SLOW, 2, FAST, 2, 3L, 2);

  private final TaskDurations durations = new TaskDurations();

  @Test
  void slowWorkerGetsTheFirstTasksOfALaterStageButNotTheLast() {
    recordStage(1000, 4000);

    assertThat(createForecast(List.of(), 20).delaysStage(SLOW, 0)).isFalse();
    assertThat(createForecast(List.of(), 8).delaysStage(SLOW, 0)).isTrue();
    assertThat(createForecast(List.of(), 1).delaysStage(FAST, 0)).isFalse();
  }

  @Test
  void overdueAttemptsLetTheSlowWorkerRunTheLastTask() {
    recordStage(1000, 4000);
    durations.recordDuration(FAST, 1000);
    List<RunningAttempt> attempts =
        List.of(new RunningAttempt(FAST, 9000, 0), new RunningAttempt(3, 9000, 0));

    assertThat(createForecast(attempts, 1).delaysStage(SLOW, 0)).isFalse();
  }

  @Test
  void slowdownDecaysWhileItsWorkerGetsNoTask() {
    recordStage(1000, 4000);
    for (int stage = 0; stage < 6; stage++) {
      durations.recordDuration(FAST, 1000);
      durations.startStage();
    }

    assertThat(durations.estimateSlowdown(SLOW)).isBetween(1.0, 1.5);
  }

  @Test
  void firstSampleOfAWorkerIsItsSlowdown() {
    durations.recordDuration(FAST, 1000);
    durations.recordDuration(FAST, 1000);
    durations.recordDuration(SLOW, 2000);

    assertThat(durations.estimateSlowdown(SLOW)).isBetween(1.99, 2.01);
  }

  @Test
  void shortTasksLeaveTheSlowdownsUnchanged() {
    recordStage(10, 40);

    assertThat(durations.estimateSlowdown(SLOW)).isEqualTo(1);
  }

  @Test
  void fastestWorkerOfAnIdleClusterGetsATask() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 1000; iteration++) {
      Map<Long, Integer> threadCounts = new HashMap<>();
      for (long incarnation = random.nextInt(1, 8); incarnation > 0; incarnation--) {
        threadCounts.put(incarnation, random.nextInt(1, 5));
        durations.recordDuration(incarnation, random.nextInt(1 << random.nextInt(20)));
      }
      if (random.nextBoolean()) {
        durations.startStage();
      }
      StageForecast forecast =
          new StageForecast(durations, threadCounts, List.of(), 1 << random.nextInt(14));
      long fastest =
          threadCounts.keySet().stream()
              .min(Comparator.comparingDouble(forecast::getTaskMillis))
              .orElseThrow();

      assertThat(forecast.delaysStage(fastest, 0)).isFalse();
    }
  }

  private void recordStage(long fastMillis, long slowMillis) {
    for (int sample = 0; sample < 8; sample++) {
      for (long incarnation = 1; incarnation <= 3; incarnation++) {
        durations.recordDuration(incarnation, incarnation == SLOW ? slowMillis : fastMillis);
      }
    }
    durations.startStage();
  }

  private StageForecast createForecast(List<RunningAttempt> attempts, int waitingTaskCount) {
    return new StageForecast(durations, THREAD_COUNTS, attempts, waitingTaskCount);
  }
}
