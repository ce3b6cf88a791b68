package org.lorvik.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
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
        .contains("edges 100000\n", "pagerank.check reference\n", "pagerank.jit cold\n")
        .containsPattern("\nimport_s [0-9.]+\n")
        .containsPattern("\npagerank.logged_bytes [1-9][0-9]*\n")
        .containsPattern("\npagerank.crash.planned.worst_stall_ms -?[0-9.]+\n");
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

  @Test
  void computesStallsFromRecordedEvents(@TempDir Path directory) throws IOException {
    Path failureFree = writeEvents(directory.resolve("normal.json"), superstep -> 100, Map.of());
    // A nested crash delays superstep 6, and a move delays superstep 15.
    Path faulty =
        writeEvents(
            directory.resolve("planned.1.json"),
            superstep ->
                superstep == 6
                    ? 900
                    : superstep == 15 ? 350 : superstep > 6 && superstep < 15 ? 125 : 100,
            Map.of(
                5,
                """
                {"type":"worker_lost","time_ms":540,"partitions":[1]}
                {"type":"recovery_started","time_ms":550,"checkpoint_superstep":2,"target_superstep":5,"predicted_ms":1}
                {"type":"worker_lost","time_ms":600,"partitions":[1,2]}
                {"type":"recovery_started","time_ms":610,"checkpoint_superstep":2,"target_superstep":5,"predicted_ms":650}
                {"type":"recovery_completed","time_ms":1310,"reload_ms":200,"redo_ms":500}
                """,
                14,
                """
                {"type":"partitions_moved","time_ms":2500}
                """));
    Path plot = directory.resolve("plot.svg");

    assertThat(runCommand("--plot %s --events %s %s".formatted(plot, failureFree, faulty)))
        .isZero();
    assertThat(output.toString())
        .contains("lost_workers=2, crash_offset=3,")
        .contains(
            "planned.crashes 1\n",
            "planned.worst_stall_ms 850\n",
            "planned.worst_stall_supersteps 8.5\n",
            "planned.median_detection_ms 40\n",
            "planned.median_predicted_ms 650\n",
            "planned.median_actual_ms 700\n",
            "planned.median_lost_s 1.25\n",
            "planned.median_degraded_ratio 1.25\n",
            "planned.median_restored_ratio 1\n",
            "planned.median_move_stall_ms 250\n");
    assertThat(plot).content().contains("planned: stall 850 ms").endsWith("</svg>\n");

    Files.writeString(faulty, "superstep 1\n");
    assertThat(runCommand("--events %s %s".formatted(failureFree, faulty))).isEqualTo(1);
  }

  @Test
  void separatesCrashFromTheMovesAfterIt(@TempDir Path directory) throws IOException {
    Path failureFree = writeEvents(directory.resolve("normal.json"), superstep -> 100, Map.of());
    Path faulty =
        writeEvents(
            directory.resolve("planned.1.json"),
            superstep -> superstep == 6 ? 300 : superstep == 8 ? 900 : 100,
            Map.of(
                5,
                """
                {"type":"worker_lost","time_ms":540,"partitions":[1]}
                {"type":"recovery_started","time_ms":550,"checkpoint_superstep":2,"target_superstep":5,"predicted_ms":1}
                {"type":"recovery_completed","time_ms":700,"reload_ms":50,"redo_ms":100}
                """,
                7,
                """
                {"type":"partitions_moved","time_ms":1000}
                {"type":"partitions_moved","time_ms":1100}
                """));

    assertThat(runCommand("--events %s %s".formatted(failureFree, faulty))).isZero();
    assertThat(output.toString())
        .contains("planned.worst_stall_ms 200\n")
        .containsOnlyOnce("move_stall_ms=800");
  }

  @Test
  void checksAScoreboardRowWithUrls(@TempDir Path directory) {
    assertThat(
            runCommand(
                "scoreboard --edges 20000 --workers 1 --rows url.wcc --directory " + directory))
        .isZero();
    assertThat(output.toString())
        .contains("check=reference")
        .containsPattern("\ntotal.current.job_s [0-9.]+\n");
  }

  @Test
  void computesGoodputAgainstTheMedianUnloggedJob(@TempDir Path directory) throws IOException {
    for (int duration : new int[] {90, 100, 400}) {
      writeEvents(
          directory.resolve("current.unlogged." + duration + ".json"), _ -> duration, Map.of());
    }
    writeEvents(directory.resolve("current.default.1.json"), _ -> 110, Map.of());
    writeEvents(directory.resolve("current.faulted.1.json"), _ -> 125, Map.of());

    assertThat(runCommand("goodput --directory " + directory)).isZero();
    assertThat(output.toString())
        .contains("current.default.overhead_percent 10\n", "current.faulted.goodput_percent 80\n");
  }

  @Test
  void reportsGoodputByScheduleAndStallsByCause(@TempDir Path directory) throws IOException {
    writeEvents(directory.resolve("current.unlogged.1.json"), _ -> 100, Map.of());
    writeEvents(directory.resolve("current.default.1.json"), _ -> 100, Map.of());
    writeLoss(directory.resolve("current.faulted.1.json"), "no heartbeat", 500);
    writeLoss(directory.resolve("current.faulted_15000ms.1.json"), "no heartbeat", 2000);
    writeLoss(directory.resolve("current.faulted_15000ms.2.json"), "the process has exited", 2000);

    assertThat(runCommand("goodput --directory " + directory)).isZero();
    assertThat(output.toString())
        .contains(
            "current.faulted.goodput_percent 80\n",
            "current.faulted_15000ms.goodput_percent 50\n",
            "current.default.lost_workers 0\n",
            "current.dead_machine.median_stall_ms 1250\n",
            "current.dead_machine.worst_stall_ms 2000\n",
            "current.killed_process.median_stall_supersteps 20\n");
  }

  private static void writeLoss(Path file, String cause, int stallMillis) throws IOException {
    String events =
        """
        {"type":"worker_lost","time_ms":950,"partitions":[1],"cause":"%s"}
        {"type":"recovery_started","time_ms":960,"target_superstep":9,"predicted_ms":1}
        {"type":"recovery_completed","time_ms":970,"reload_ms":1,"redo_ms":1}
        """
            .formatted(cause);
    writeEvents(file, superstep -> superstep == 10 ? 100 + stallMillis : 100, Map.of(9, events));
  }

  /** Writes supersteps 0 to 20, each followed by its entry of {@code otherEvents}. */
  private static Path writeEvents(
      Path file, IntUnaryOperator durations, Map<Integer, String> otherEvents) throws IOException {
    StringBuilder lines = new StringBuilder();
    int timeMillis = 0;
    for (int superstep = 0; superstep <= 20; superstep++) {
      int duration = superstep == 0 ? 0 : durations.applyAsInt(superstep);
      timeMillis += duration;
      lines.append(
          """
          {"type":"superstep_completed","time_ms":%d,"superstep":%d,"duration_ms":%d,"log_bytes":0,"network_bytes":0}
          """
              .formatted(timeMillis, superstep, duration));
      lines.append(otherEvents.getOrDefault(superstep, ""));
    }
    return Files.writeString(file, lines);
  }

  private int runCommand(String arguments) {
    return BenchmarkCommand.runCommand(new PrintWriter(output, true), arguments.split(" "));
  }
}
