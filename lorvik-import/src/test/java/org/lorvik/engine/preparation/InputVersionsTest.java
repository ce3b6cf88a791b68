package org.lorvik.engine.preparation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.storage.CorruptFileException;

class InputVersionsTest {
  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @CsvSource({
    "1 2, 1 2;3 4",
    "1 2;3 4, 1 2",
    "source target;x y, source target;x y;y z",
    "1 2, not an edge list"
  })
  void replacedFileIsNamed(String oldLines, String newLines) throws IOException {
    InputSpec input = cluster.writeInput(oldLines.replace(';', '\n') + "\n");
    cluster.stageListener = _ -> cluster.writeInput(newLines.replace(';', '\n') + "\n");

    assertImportFails(input, input.getLocation());
  }

  @Test
  void deletedFileOfDirectoryIsNamed() throws IOException {
    writeText("mem:/in/a", "1 2\n");
    writeText("mem:/in/b", "2 3\n");
    cluster.stageListener = _ -> cluster.files.deleteRecursively("mem:/in/b");

    assertImportFails(TestCluster.createInput("mem:/in").build(), "mem:/in/b");
  }

  @ParameterizedTest
  @CsvSource({"in/b, 1 2", "in/empty, 1 2", "in/b, http://a http://b", "vertices/b, 1 2"})
  void fileThatAppearsDuringTheImportIsNamed(String path, String edge) throws IOException {
    writeText("mem:/in/a", edge + "\n");
    writeText("mem:/in/empty", "");
    writeText("mem:/vertices/a", "");
    cluster.stageListener = _ -> writeText("mem:/" + path, "3 4\n");

    assertImportFails(
        TestCluster.createInput("mem:/in").setVertexFileLocation("mem:/vertices").build(),
        "mem:/" + path);
  }

  @ParameterizedTest
  @CsvSource({"true, night!=3", "false, night=1"})
  void fileMayAppearInDeltaTableOrRejectedPartition(boolean isTable, String filter)
      throws IOException {
    writeText("mem:/in/night=1/a", "1 2\n");
    String commit = "mem:/in/_delta_log/%020d.json";
    String action = "{\"add\":{\"path\":\"night=%d/a\"}}";
    if (isTable) {
      writeText(commit.formatted(0), action.formatted(1));
    }
    cluster.stageListener =
        _ -> {
          writeText("mem:/in/night=2/a", "2 3\n");
          if (isTable) {
            writeText(commit.formatted(1), action.formatted(2));
          }
        };

    assertThat(
            prepareGraph(TestCluster.createInput("mem:/in").putOptions("filter", filter).build())
                .getEdgeCount())
        .isOne();
  }

  @Test
  void replacedVertexFileIsNamed() throws IOException {
    writeText("mem:/vertices", "1\n2\n");
    cluster.stageListener = _ -> writeText("mem:/vertices", "1\n2\n3\n");

    assertImportFails(
        cluster.writeInput("1 2\n").toBuilder().setVertexFileLocation("mem:/vertices").build(),
        "mem:/vertices");
  }

  @Test
  void replacedBvGraphPropertiesAreNamed() throws IOException {
    writeText("mem:/web.graph", "bits");
    writeText("mem:/web.properties", "nodes=1\n");
    cluster.stageListener = _ -> writeText("mem:/web.properties", "nodes=10\n");

    assertImportFails(TestCluster.createInput("mem:/web.graph").build(), "mem:/web.properties");
  }

  @Test
  void fileOutsideTheInputMayChange() throws IOException {
    writeText("mem:/in/a.txt", "1 2\n");
    writeText("mem:/in/log", "first\n");
    cluster.stageListener = _ -> writeText("mem:/in/log", "first\nsecond\n");

    assertThat(prepareGraph(TestCluster.createInput("mem:/in/*.txt").build()).getEdgeCount())
        .isOne();
  }

  @Test
  void storedGraphReplacedUnderJobIsNamed() throws IOException {
    PreparedGraph graph = prepareGraph(cluster.importGraph(cluster.writeInput("1 2\n2 3\n")));
    cluster.files.deleteRecursively("mem:/graph");
    prepareGraph(cluster.importGraph(cluster.writeInput("1 3\n2 1\n")));

    assertThatThrownBy(() -> cluster.openGraph(graph))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("mem:/graph/");
  }

  private PreparedGraph prepareGraph(InputSpec input) throws IOException {
    return cluster.prepareGraph(input, TestCluster.requireLayouts(List.of()));
  }

  private void writeText(String location, String text) throws IOException {
    cluster.files.writeFile(location, text.getBytes(UTF_8));
  }

  private void assertImportFails(InputSpec input, String changedLocation) {
    assertThatThrownBy(() -> cluster.importGraph(input))
        .isInstanceOf(JobFailedException.class)
        .hasMessageStartingWith(changedLocation + ": the file changed during the import");
  }
}
