package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.PreparedGraph;

class DeclaredCountTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void checksTheEdgeCountOfAFileThatSeveralTasksRead() throws IOException {
    List<Integer> taskCounts = new ArrayList<>();
    cluster.stageListener = stage -> taskCounts.add(stage.getTaskCount());

    assertThat(prepareGraph(200_000).getEdgeCount()).isEqualTo(200_000);
    assertThat(taskCounts.stream().filter(count -> count > 0).findFirst().orElseThrow())
        .isGreaterThan(1);
    assertThatThrownBy(() -> prepareGraph(199_999))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("declares 200000 edges, but has 199999");
  }

  private PreparedGraph prepareGraph(int lineCount) throws IOException {
    return cluster.prepareGraph(
        cluster.writeInput("p sp 20 200000\n" + "a 10 20 1\n".repeat(lineCount)),
        GraphRequirements.getDefaultInstance());
  }
}
