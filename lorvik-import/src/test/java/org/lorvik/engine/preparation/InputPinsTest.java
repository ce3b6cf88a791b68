package org.lorvik.engine.preparation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.proto.ContractSpec;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputColumn;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.engine.proto.TableSpec;
import org.lorvik.engine.proto.UpdateSpec;

class InputPinsTest {
  private static final GraphRequirements REQUIREMENTS =
      TestCluster.requireLayouts(TestCluster.ALL_KEYS.subList(4, 5)).toBuilder()
          .addInputColumns(InputColumn.newBuilder().setName("value"))
          .build();

  private final TestCluster cluster = new TestCluster();
  private TaskContext context;
  private int attemptCount;

  @ParameterizedTest
  @CsvSource({
    "run, edges, 1 2",
    "run, vertices, 9",
    "run, sources, 2",
    "run, values, 2 7",
    "contract, labels, 3 30",
    "update, added, 5 6",
    "update, removed, 2 3"
  })
  void restartNamesAChangedFile(String action, String directory, String row) throws IOException {
    startJob(action);
    Stage restart = createRestart(runToLastStage(Stage.getDefaultInstance()));
    var _ = runToLastStage(restart);

    writeText("mem:/" + directory + "/b", row);
    assertRestartFails(restart, "mem:/" + directory + "/b");
    cluster.files.deleteRecursively("mem:/" + directory + "/a");
    assertRestartFails(restart, "mem:/" + directory + "/a");
    cluster.files.deleteRecursively("mem:/" + directory + "/b");
    writeText("mem:/" + directory + "/a", row + "\n");
    assertRestartFails(restart, "mem:/" + directory + "/a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stored", "contract", "update"})
  void restartNamesAReplacedGraph(String action) throws IOException {
    startJob(action);
    Stage restart = createRestart(planStage(Stage.getDefaultInstance(), List.of()).getStage());
    cluster.files.deleteRecursively("mem:/graph");
    cluster.importGraph(cluster.writeInput("1 3\n3 2\n"));

    assertRestartFails(restart, "mem:/graph/graph.manifest");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mem:/added", "mem:/removed"})
  void restartNamesAFileInAFormerlyEmptyChangeList(String directory) throws IOException {
    startJob("update");
    cluster.files.deleteRecursively(directory);
    cluster.files.writeFile(directory + "/_SUCCESS", new byte[0]);
    Stage restart = createRestart(runToLastStage(Stage.getDefaultInstance()));
    var _ = runToLastStage(restart);

    writeText(directory + "/b", "1 2");
    assertRestartFails(restart, directory + "/b");
  }

  @Test
  void longListingIsStoredOutsideTheStage() throws IOException {
    startJob("run");
    for (int index = 0; index < 2000; index++) {
      writeText("mem:/edges/part-" + index, "1 2");
    }
    Stage restart = createRestart(runToLastStage(Stage.getDefaultInstance()));
    cluster.files.deleteRecursively("mem:/edges/part-7");

    assertThat(restart.getSerializedSize()).isLessThan(1000);
    assertRestartFails(restart, "mem:/edges/part-7");
  }

  @Test
  void upgradeComparesTheListingOfTheRestartStage() throws IOException {
    startJob("run");
    Stage reading =
        convertToEarlierRelease(planStage(Stage.getDefaultInstance(), List.of()).getStage());
    Stage later =
        Stage.newBuilder()
            .setTaskCount(1)
            .setState(
                PreparationState.newBuilder()
                    .setFormatVersion(4)
                    .setPhase(PreparationPhase.WRITE_ADJACENCY)
                    .build()
                    .toByteString())
            .build();
    Stage linked = later.toBuilder().setRestartStage(reading).build();

    assertThat(planStage(linked, List.of()).getStage().getName()).isEqualTo("read input");
    assertThatThrownBy(() -> planStage(later, List.of())).hasMessageContaining("earlier release");
    writeText("mem:/edges/b", "3 4");
    assertRestartFails(reading, "mem:/edges/b");
    assertRestartFails(linked, "mem:/edges/b");
  }

  /** The routed rows of format version 5 have a count after their source. */
  @Test
  void upgradeRepeatsAnImportOfFormatVersion5() throws IOException {
    startJob("run");
    Stage reading = planStage(Stage.getDefaultInstance(), List.of()).getStage();
    PreparationState state =
        PreparationState.parseFrom(reading.getState()).toBuilder().setFormatVersion(5).build();
    Stage earlier = reading.toBuilder().setState(state.toByteString()).build();

    assertThat(cluster.runTask(createAttempt(), earlier, 0).size()).isZero();
    assertThat(planStage(earlier, List.of()).getStage().getName()).isEqualTo("read input");
  }

  @Test
  void upgradeKeepsAnImportedGraph() throws IOException {
    startJob("run");
    Stage earlier = convertToEarlierRelease(runToLastStage(Stage.getDefaultInstance()));
    cluster.files.deleteRecursively("mem:/edges");

    Stage restart = createRestart(runToLastStage(earlier));

    assertThat(runToLastStage(restart).getName()).isEqualTo(earlier.getName());
    assertThatThrownBy(() -> runToLastStage(restart.toBuilder().clearState().build()))
        .hasMessageContaining("earlier release");
  }

  private void startJob(String action) throws IOException {
    cluster.importGraph(cluster.writeInput("1 2\n2 3\n"));
    writeText("mem:/edges/a", "1 2\n2 3");
    writeText("mem:/vertices/a", "4");
    writeText("mem:/sources/a", "1");
    writeText("mem:/values/a", "1 5");
    writeText("mem:/labels/a", "1 10\n2 20\n3 20");
    writeText("mem:/added/a", "3 4");
    writeText("mem:/removed/a", "1 2");
    JobSpec.Builder spec = JobSpec.newBuilder().setOutputLocation("mem:/output");
    switch (action) {
      case "contract" ->
          spec.setContractGraph(
              ContractSpec.newBuilder()
                  .setLocation("mem:/graph")
                  .setMapping(createTable("labels")));
      case "update" ->
          spec.setUpdateGraph(
              UpdateSpec.newBuilder()
                  .setLocation("mem:/graph")
                  .setAddEdges(createTable("added"))
                  .setRemoveEdges(createTable("removed")));
      default -> {
        RunSpec.Builder run = spec.getRunBuilder();
        run.setInput(
            action.equals("stored")
                ? TestCluster.createInput("mem:/graph")
                : TestCluster.createInput("mem:/edges").setVertexFileLocation("mem:/vertices"));
        run.getProgramBuilder()
            .setSourceFile(createTable("sources"))
            .setVertexValues(createTable("values"));
      }
    }
    context = cluster.createContext(spec, REQUIREMENTS, cluster.taskMemoryBytes);
  }

  /** Runs the stages after {@code finished}, which has no results, and returns the last. */
  private Stage runToLastStage(Stage finished) throws IOException {
    Stage stage = finished;
    StagePlan plan = planStage(stage, List.of());
    while (plan.hasStage()) {
      stage = plan.getStage();
      ByteString[] results = new ByteString[stage.getTaskCount()];
      for (int index = 0; index < results.length; index++) {
        results[index] = cluster.runTask(createAttempt(), stage, index);
      }
      plan = planStage(stage, List.of(results));
    }
    return stage;
  }

  private StagePlan planStage(Stage finished, List<ByteString> results) throws IOException {
    return cluster.planNextStage(createAttempt(), finished, results);
  }

  private TaskContext createAttempt() {
    return SequentialStageDriver.createAttempt(context, Integer.toString(attemptCount++));
  }

  private void assertRestartFails(Stage restart, String changedLocation) {
    assertThatThrownBy(() -> runToLastStage(restart))
        .isInstanceOf(JobFailedException.class)
        .hasMessageStartingWith(changedLocation + ": the file changed during the job");
  }

  private void writeText(String location, String rows) throws IOException {
    cluster.files.writeFile(location, (rows + "\n").getBytes(UTF_8));
  }

  private static Stage createRestart(Stage failed) {
    return Stage.newBuilder()
        .setPinnedInputs(failed.getPinnedInputs())
        .setState(failed.getState())
        .build();
  }

  private static Stage convertToEarlierRelease(Stage stage) throws IOException {
    PreparationState state =
        PreparationState.parseFrom(stage.getState()).toBuilder().setFormatVersion(4).build();
    return stage.toBuilder().clearPinnedInputs().setState(state.toByteString()).build();
  }

  private static TableSpec createTable(String directory) {
    return TableSpec.newBuilder().setLocation("mem:/" + directory).build();
  }
}
