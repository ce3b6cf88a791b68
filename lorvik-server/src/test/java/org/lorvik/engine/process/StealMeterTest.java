package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StealMeterTest {
  @TempDir Path directory;

  @Test
  void followsRecentShareOfStolenTicks() throws IOException {
    Path file = directory.resolve("stat");
    StealMeter meter = new StealMeter(file);
    Files.writeString(file, "cpu  100 0 0 0 0 0 0 9000 0 0\ncpu0 1 2 3\n");
    assertThat(meter.measureStealPercent()).isZero();
    Files.writeString(file, "cpu  120 0 5 15 0 0 0 9060 20 0\n");
    assertThat(meter.measureStealPercent()).isEqualTo(60);
    Files.writeString(file, "cpu  220 0 5 15 0 0 0 9060 20 0\n");
    assertThat(meter.measureStealPercent()).isEqualTo(27);
  }

  @Test
  void reportsZeroForMissingOrMalformedFile() throws IOException {
    Path file = directory.resolve("stat");
    StealMeter meter = new StealMeter(file);
    assertThat(meter.measureStealPercent()).isZero();
    for (String text : new String[] {"", "cpu 1 2 3 4", "cpu a b c d e f g h i"}) {
      Files.writeString(file, text);
      assertThat(meter.measureStealPercent()).isZero();
    }
  }
}
