package org.lorvik.formats.input.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.storage.FileStorage;

class UnfinishedWritesTest {
  @TempDir private Path root;

  @ParameterizedTest
  @CsvSource({
    "_temporary/0/_temporary/attempt_1_m_1_0/part-1, Hadoop or Spark",
    ".spark-staging-5e1c/part-1, Spark",
    "__magic/job-1/task_1.pendingset, S3A",
    "__magic_job-1/job-1/00/tasks/attempt_1/__base/part-1.pending, S3A",
    ".part-1.inprogress.5e1c, Flink",
    "_part-1_tmp_5e1c0000-0000-4000-8000-000000000000, Flink",
    "_part-1.in-progress, Flink",
    "_part-1.pending, Flink",
    ".staging_1767225600000/task-1-attempt-0/part-1, Flink",
    ".hive-staging_hive_1/-ext-10000/part-1, Hive",
    ".hive-staging_hive_1/_task_tmp.-ext-10000/_tmp.part-1, Hive",
    "_impala_insert_staging/5e_1c/.5e-1c_9_dir/part-1, Impala",
    "beam-temp-part-5e1c/5e1c.part, Beam",
    ".temp-beam-5e1c/5e1c, Beam",
    ".temp5e1c0000-0000-4000-8000-000000000000/5e1c, Beam",
    ".distcp.tmp.attempt_1_m_0_0.17, DistCp"
  })
  void refusesMarkUnlessOlderThanSuccessMarker(String path, String writerName) throws IOException {
    writeText("in/part-0", "1 2\n", 1);
    writeText("in/" + path, "3 4\n", 3);
    for (String input : List.of("in", "in/*", "i*/part-*")) {
      Files.deleteIfExists(root.resolve("in/_SUCCESS"));
      assertThatThrownBy(() -> readEdges(input, ""))
          .hasMessageContainingAll(writerName, "not finished");
      writeText("in/_SUCCESS", "", 2);
      assertThatThrownBy(() -> readEdges(input, "")).hasMessageContaining("not finished");
      assertThatThrownBy(() -> readEdges(input, "vertices")).hasMessageContaining("not finished");
      writeText("in/_SUCCESS", "", 4);
      assertThat(readEdges(input, "")).containsExactly("1>2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-1._COPYING_", "part-1.____distcpSplit____0.4"})
  void refusesPartialCopyBesideNewerSuccessMarker(String name) throws IOException {
    writeText("in/" + name, "1 2\n", 1);
    writeText("in/_SUCCESS", "", 2);
    for (String input : List.of("in", "in/" + name)) {
      assertThatThrownBy(() -> readEdges(input, "")).hasMessageContaining("not finished");
    }
  }

  @Test
  void refusesAppendThatHasStagedNoFile() throws IOException {
    writeText("in/part-0", "1 2\n", 1);
    writeText("in/_SUCCESS", "", 2);
    Files.createDirectories(root.resolve("in/_temporary/0"));
    assertThatThrownBy(() -> readEdges("in", "")).hasMessageContaining("not finished");
  }

  @ParameterizedTest
  @CsvSource({
    "in, filter=day=1",
    "in/day=1, ''",
    "in/day=1/h=1, ''",
    "in/day=1/*/part-*, ''",
    "in/day=1*, ''"
  })
  void refusesAppendAtTableRootOnlyIfItAffectsTheInput(String input, String options)
      throws IOException {
    writeText("in/day=1/h=1/part-0", "1 2\n", 1);
    writeText("in/_SUCCESS", "", 2);
    writeText("in/_temporary/0/task_1/day=2/h=1/part-1", "3 4\n", 3);
    assertThat(readEdges(input, options)).containsExactly("1>2");

    for (String path : List.of("in/_temporary/0/task_1/day=1/h=1/part-1", "in/day=1/h=1/part-1")) {
      writeText(path, "5 6\n", 3);
      assertThatThrownBy(() -> readEdges(input, options))
          .hasMessageContaining("in/_temporary belongs");
      Files.delete(root.resolve(path));
    }
  }

  @ParameterizedTest
  @CsvSource({"in, 2", "in, 3", "in/day=1, 2", "in/day=1, 3"})
  void refusesAppendThatStartedInTheSecondOfSuccessMarker(String input, int publishSeconds)
      throws IOException {
    writeText("in/day=1/part-0", "1 2\n", 1);
    writeText("in/_SUCCESS", "", 2);
    Files.setLastModifiedTime(
        Files.createDirectories(root.resolve("in/_temporary/0")), FileTime.fromMillis(2000));
    writeText("in/day=1/part-1", "3 4\n", publishSeconds);
    assertThatThrownBy(() -> readEdges(input, "")).hasMessageContaining("not finished");

    for (String path : List.of("in/_SUCCESS", "in/_temporary/0")) {
      Files.setLastModifiedTime(root.resolve(path), FileTime.fromMillis(3004));
    }
    assertThat(readEdges(input, "")).containsExactly("1>2", "3>4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".staging_1767225600000/task-1",
        ".hive-staging_hive_1/-ext-10000",
        ".hive-staging_hive_1/-ext-10000/_temporary/0/task_1",
        "_impala_insert_staging/5e_1c/.5e-1c_9_dir"
      })
  void refusesBatchOnlyIfItHasStagedFileOfInput(String directory) throws IOException {
    writeText("in/day=1/part-0", "1 2\n", 1);
    writeText("in/" + directory + "/_SUCCESS", "", 2);
    writeText("in/" + directory + "/._SUCCESS.crc", "crc", 2);
    assertThat(readEdges("in", "")).containsExactly("1>2");
    writeText("in/" + directory + "/day=2/part-1", "3 4\n", 2);
    assertThat(readEdges("in/day=1", "")).containsExactly("1>2");
    writeText("in/" + directory + "/day=1/part-1", "3 4\n", 2);
    assertThatThrownBy(() -> readEdges("in/day=1", "")).hasMessageContaining("not finished");
  }

  @ParameterizedTest
  @CsvSource({
    "base_0000002, true",
    "base_0000002_v0000017, true",
    "delta_0000001_0000001_0000, true",
    "delta_12345678_12345678_0000, true",
    "delete_delta_0000001_0000004, true",
    "base_20260115, false",
    "base_12345678, true",
    "delta_12345678_12345680, true",
    "delta_9999999_10000001, true",
    "delete_delta_20260101_20260131, true",
    "base_15012026, false",
    "base_1767225600, false",
    "delta_20260101_20260131, false"
  })
  void refusesHiveTransactionUnlessNamed(String name, boolean isTransaction) throws IOException {
    writeText("in/day=1/" + name + "/0.txt", "1 2\n", 1);
    for (String input : List.of("in", "in/day=1", "in/*/*/0*")) {
      if (isTransaction) {
        assertThatThrownBy(() -> readEdges(input, "")).hasMessageContaining("Hive transactional");
      } else {
        assertThat(readEdges(input, "")).containsExactly("1>2");
      }
    }
    for (String input : List.of("in/day=1/" + name, "in/*/{" + name + ",other}")) {
      assertThat(readEdges(input, "")).containsExactly("1>2");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "base_20260101, 000000_0",
    "base_1767225600, 000001_0_copy_1.gz",
    "delta_20260101_20260131, bucket_00000",
    "delta_20260101_20260131, _orc_acid_version"
  })
  void refusesDatedDirectoryWithHiveFile(String directory, String name) throws IOException {
    writeText("in/" + directory + "/" + name, "1 2\n", 1);
    assertThatThrownBy(() -> readEdges("in", "")).hasMessageContaining("Hive transactional");
  }

  @Test
  void ignoresChecksumOfDeletedMark() throws IOException {
    writeText("in/part-0", "1 2\n", 1);
    writeText("in/..part-1.inprogress.crc", "", 1);
    writeText("in/..distcp.tmp.attempt_1.crc", "", 1);
    assertThat(readEdges("in", "")).containsExactly("1>2");
  }

  private void writeText(String relativePath, String text, int timeSeconds) throws IOException {
    Path path = root.resolve(relativePath);
    Files.createDirectories(path.getParent());
    Files.setLastModifiedTime(
        Files.writeString(path, text), FileTime.fromMillis(timeSeconds * 1000L));
  }

  private List<String> readEdges(String input, String options) throws IOException {
    return RecordedGraph.readInput(
            new FileStorage(), "file:" + root + "/" + input, options, 1 << 20)
        .edges;
  }
}
