package org.lorvik.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lorvik.engine.consensus.StallDetector.Activity;
import org.lorvik.engine.consensus.StallDetector.Sample;

class StallDetectorTest {
  private final StallDetector detector = new StallDetector();

  @Test
  void distinguishesSlowDiskFromHungOne() {
    addSamples(new Sample(Activity.NONE, 0), 600);
    assertThat(detector.isDiskStalled()).isFalse();
    for (int progress = 0; progress <= 20; progress++) {
      addSamples(new Sample(Activity.DISK, progress), 9);
      assertThat(detector.isDiskStalled()).isFalse();
    }
    addSamples(new Sample(Activity.DISK, 20), 2);
    assertThat(detector.isDiskStalled()).isTrue();
    assertThat(detector.hasDiskFailed()).isFalse();
    addSamples(new Sample(Activity.DISK, 20), 15);
    assertThat(detector.hasDiskFailed()).isTrue();
  }

  @Test
  void reportsOnlyCandidateThatSendsNoRequests() {
    addSamples(new Sample(Activity.ELECTION, 0), 59);
    addSamples(new Sample(Activity.ELECTION, 2), 59);
    assertThat(detector.isElectionStalled()).isFalse();
    addSamples(new Sample(Activity.ELECTION, 2), 2);
    assertThat(detector.isElectionStalled()).isTrue();
  }

  private void addSamples(Sample sample, int seconds) {
    for (long millis = 0;
        millis < 1000L * seconds;
        millis += StallDetector.SAMPLE_INTERVAL_MILLIS) {
      detector.addSample(sample);
    }
  }
}
