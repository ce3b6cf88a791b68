package org.lorvik.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkCommandTest {
  private final StringWriter output = new StringWriter();

  @Test
  void measuresACrashAndKeepsOnlyTheGraph(@TempDir Path directory) throws IOException {
    // The iteration count leaves the kill hundreds of supersteps to take effect.
    int exitCode =
        runCommand(
            "--vertices 5000 --edges 100000 --from-text --workers 2 --threads 1 --partitions 8"
                + " --iterations 1000 --checkpoint-interval 100 --directory "
                + directory);

    assertThat(exitCode).isZero();
    assertThat(output.toString().substring(output.toString().indexOf("# Summary")))
        .hasSizeLessThan(1500)
        .contains("edges 100000\n", "pagerank.check reference\n", "pagerank.jit cold\n")
        .containsPattern("\nimport_s [0-9.]+\n")
        .containsPattern("\npagerank.logged_bytes [1-9][0-9]*\n")
        .containsPattern("\npagerank.worst_stall_ms -?[0-9.]+\n");
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .containsExactlyInAnyOrder(
              "web-v5000-e100000-s0.text", "web-v5000-e100000-s0-p8.imported");
    }
  }

  @Test
  void refusesAnIntervalThatPrecludesTheCrashOffset() {
    assertThat(runCommand("--checkpoint-interval 10 --crash-offset 12")).isEqualTo(2);
  }

  private int runCommand(String arguments) {
    return BenchmarkCommand.runCommand(new PrintWriter(output, true), arguments.split(" "));
  }
}
