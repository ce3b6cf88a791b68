package org.lorvik.benchmarks.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.InProcessCommand.runInProcess;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.testing.cluster.JobOutput;
import picocli.CommandLine;

@Execution(ExecutionMode.CONCURRENT)
class SlicedCheckCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"id", "clustered"})
  void acceptsOnlyTheCorrectRanksWithAnySliceCount(String vertexOrder) throws IOException {
    runLorvik("generate web --vertices 30000 --edges 200000 --output @/edges");
    runLorvik(
        "import --partitions 5 --input @/edges --output @/graph --vertex-order " + vertexOrder);
    runLorvik("run pagerank --iterations 200 --input @/graph --output @/ranks");
    String hash = checkSlices(1).lines().findFirst().orElseThrow();
    assertThat(checkSlices(3)).startsWith(hash).contains("sample_count 10000");
    assertThat(runCheck("--slice-count 4", 1)).contains("slice-0-of-4");
    assertThat(runCheck("--slice-count 4 --slice 4", 2)).contains("--slice from 0");

    // Exchanging the ranks of vertices 0 and 1 keeps the sum.
    Path file = new JobOutput(directory.resolve("ranks")).listPartFiles().getFirst();
    List<String> lines = Files.readAllLines(file);
    lines.add(0, lines.remove(1));
    Files.write(file, lines);
    writeSlices(1);
    assertThat(runCheck("--slice-count 1", 1)).contains("vertex at index 0").doesNotContain(hash);

    lines.set(0, "0\t0.5");
    Files.write(file, lines);
    writeSlices(1);
    assertThat(runCheck("--slice-count 1", 1)).contains("the ranks sum to");

    Files.delete(file);
    writeSlices(1);
    assertThat(runCheck("--slice-count 1", 1)).contains("expected 30000 and 200000");
  }

  private String checkSlices(int sliceCount) {
    writeSlices(sliceCount);
    return runCheck("--slice-count " + sliceCount, 0);
  }

  private void writeSlices(int sliceCount) {
    for (String step : List.of("--distribute --slice ", "--slice ")) {
      IntStream.range(0, sliceCount)
          .forEach(index -> runCheck("--slice-count " + sliceCount + " " + step + index, 0));
    }
  }

  private String runCheck(String options, int expectedExitCode) {
    StringWriter text = new StringWriter();
    int exitCode =
        new CommandLine(new SlicedCheckCommand())
            .setOut(new PrintWriter(text))
            .setErr(new PrintWriter(text))
            .execute(splitCommand("--output @/ranks --graph @/graph --directory @ " + options));
    assertThat(exitCode).as(text.toString()).isEqualTo(expectedExitCode);
    return text.toString();
  }

  private void runLorvik(String command) {
    runInProcess(List.of(splitCommand(command + " --workers 1"))).requireSuccess();
  }

  /** Splits at spaces, and replaces {@code @} with the test's directory. */
  private String[] splitCommand(String command) {
    return command.replace("@", directory.toString()).split(" ");
  }
}
