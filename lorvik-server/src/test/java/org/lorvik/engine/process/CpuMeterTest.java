package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuMeterTest {
  @TempDir Path directory;
  private long processMillis;

  @Test
  void followsRecentShareOfStolenTicks() throws IOException {
    Path file = directory.resolve("stat");
    CpuMeter meter = new CpuMeter(file, () -> processMillis * 1_000_000);
    Files.writeString(file, "cpu  100 0 0 0 0 0 0 9000 0 0\ncpu0 1 2 3\n");
    assertThat(meter.measureStealPercent()).isZero();
    Files.writeString(file, "cpu  120 0 5 15 0 0 0 9060 20 0\n");
    assertThat(meter.measureStealPercent()).isEqualTo(60);
    Files.writeString(file, "cpu  220 0 5 15 0 0 0 9060 20 0\n");
    assertThat(meter.measureStealPercent()).isEqualTo(27);
  }

  @ParameterizedTest
  @CsvSource({"600, 700", "200, 350", "0, 0"})
  void attributesMachineTimeUpToMultipleOfProcessTime(long ownMillis, double expectedMillis)
      throws IOException {
    Path file = directory.resolve("stat");
    CpuMeter meter = new CpuMeter(file, () -> processMillis * 1_000_000);
    Files.writeString(file, "cpu  100 0 0 0 0 0 0 9000 0 0\ncpu0 1\ncpu1 1\nintr 1\n");
    assertThat(meter.measureOccupiedMillis()).isZero();
    processMillis = ownMillis;
    Files.writeString(file, "cpu  160 7 30 50 3 4 6 9040 0 0\ncpu0 1\ncpu1 1\nintr 1\n");
    assertThat(meter.measureOccupiedMillis()).isEqualTo(expectedMillis);
    assertThat(meter.measureOccupiedMillis()).isZero();
  }

  @Test
  void reportsZeroForMissingOrMalformedFile() throws IOException {
    Path file = directory.resolve("stat");
    CpuMeter meter = new CpuMeter(file, () -> processMillis * 1_000_000);
    assertThat(meter.measureStealPercent()).isZero();
    for (String text : new String[] {"", "cpu 1 2 3 4", "cpu a b c d e f g h i"}) {
      Files.writeString(file, text);
      assertThat(meter.measureStealPercent()).isZero();
      assertThat(meter.measureOccupiedMillis()).isZero();
    }
  }
}
