package org.lorvik.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.lorvik.client.JobEvent;

final class JobProgressTest {
  @Test
  void showsRateEtaAndRecovery() {
    JobProgress progress = new JobProgress(40);
    applyEvent(progress, "{type: state_changed, state: RUNNING, reason: null}");
    applyEvent(
        progress,
        "{type: superstep_completed, superstep: 9, duration_ms: 100, active_vertex_count: 5}");
    applyEvent(
        progress,
        "{type: superstep_completed, superstep: 10, duration_ms: 300, active_vertex_count: 5}");
    assertThat(progress.formatLine(true))
        .isEqualTo("RUNNING [#####---------------] superstep 10/40, 5.00 supersteps/s, ETA 6.0 s");

    applyEvent(progress, "{type: state_changed, state: RECOVERING, reason: null}");
    assertThat(
            applyEvent(
                progress,
                "{type: recovery_started, checkpoint_superstep: null, target_superstep: 10,"
                    + " assignments: {w0: [1], w2: [2]}}"))
        .contains("Recovering from the input to superstep 10 on 2 workers");
    assertThat(progress.formatLine(false))
        .startsWith("RECOVERING superstep 10/40, redo from the input");
  }

  @Test
  void showsActiveVerticesWithoutIterationCount() {
    JobProgress progress = new JobProgress(0);
    applyEvent(progress, "{type: state_changed, state: RUNNING, reason: null}");
    applyEvent(
        progress,
        "{type: superstep_completed, superstep: 3, duration_ms: 2000, active_vertex_count: 17}");
    assertThat(progress.formatLine(true))
        .isEqualTo("RUNNING superstep 3, 0.50 supersteps/s, 17 active vertices");
  }

  @Test
  void iterationCountIsUnknownWithTolerance() {
    assertThat(JobProgress.getIterationCount(Map.of("iterations", "300"))).isEqualTo(300);
    assertThat(JobProgress.getIterationCount(Map.of("iterations", "300", "tolerance", "0.001")))
        .isZero();
  }

  private static Optional<String> applyEvent(JobProgress progress, String json) {
    return progress.applyEvent(new JobEvent(JsonParser.parseString(json).getAsJsonObject()));
  }
}
