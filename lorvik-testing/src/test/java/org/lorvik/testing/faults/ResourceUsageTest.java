package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResourceUsageTest {
  @Test
  void acceptsWarmUpAndOscillation() {
    assertThat(isFlat(90, index -> 10 * Math.min(index, 30))).isTrue();
    assertThat(isFlat(90, index -> 100 * (index % 13))).isTrue();
  }

  @Test
  void rejectsSlowGrowthUnderLargeOscillation() {
    assertThat(isFlat(90, index -> 100 * (index % 10) + index / 5)).isFalse();
  }

  @Test
  void rejectsTooFewSamples() {
    assertThatIllegalStateException().isThrownBy(() -> isFlat(2, index -> index));
  }

  @Test
  void leakedFilesFailTheReport(@TempDir Path directory) throws IOException {
    ResourceUsage usage = new ResourceUsage();
    for (int index = 0; index < 30; index++) {
      Files.createFile(Files.createDirectory(directory.resolve("job-" + index)).resolve("file"));
      if (index % 10 == 0) {
        new ResourceSampler(usage).sampleDirectory("storage", directory);
      }
    }
    Report report = new Report();
    report.checkUsage(usage);
    assertThat(usage.listSeries())
        .extracting(ResourceUsage.Series::isFlat)
        .containsExactly(false, true);
    assertThat(report.printTotals()).isEqualTo(1);
  }

  private static boolean isFlat(int sampleCount, LongUnaryOperator threadCounts) {
    return new ResourceUsage.Series(
            "w0",
            ResourceUsage.Resource.THREADS,
            LongStream.range(0, sampleCount).map(threadCounts).boxed().toList())
        .isFlat();
  }
}
