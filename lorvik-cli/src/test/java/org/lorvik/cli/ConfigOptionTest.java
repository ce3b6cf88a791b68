package org.lorvik.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Model.CommandSpec;

final class ConfigOptionTest {
  @TempDir private Path directory;

  @Test
  void commandLineOverridesFile() throws IOException {
    CommandSpec command =
        parseCommand(
            "worker",
            "\uFEFFcluster = /a b \r\ndata-directory=/d\r\nthreads = 2\r\nworker-memory = 1K\r\n",
            "--threads",
            "3");
    assertThat(command.findOption("--cluster").<Path>getValue()).isEqualTo(Path.of("/a b"));
    assertThat(command.findOption("--threads").<Integer>getValue()).isEqualTo(3);
    assertThat(command.findOption("--worker-memory").<Long>getValue()).isEqualTo(1024);
  }

  @Test
  void expandsVariableThatIsSetOrHasDefault() throws IOException {
    CommandSpec command =
        parseCommand(
            "worker", "cluster = c\ndata-directory = ${user.dir}/d\nid = ${LORVIK_UNSET:-w}");
    assertThat(command.findOption("--data-directory").<Path>getValue())
        .isEqualTo(Path.of("d").toAbsolutePath());
    assertThat(command.findOption("--id").<String>getValue()).isEqualTo("w");
  }

  @Test
  void unknownCoordinatorIdIsUsageError() throws IOException {
    String cluster = directory.resolve("cluster.json").toString();
    Files.writeString(
        Path.of(cluster),
        """
        {"format_version": 1, "secret": "s", "storage": "file:/storage", "coordinators": [
          {"id": "c0", "host": "127.0.0.1", "worker_port": 1, "raft_port": 2, "http_port": 3}]}
        """);
    assertThat(
            Main.executeCommand(
                "coordinator",
                "--cluster",
                cluster,
                "--id",
                "c7",
                "--data-directory",
                directory.toString()))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          thread = 2              | unknown key 'thread'
          threads = many          | 'many' is not an integer
          data-directory =        | data-directory needs a value
          data-directory = /d # x | trailing comment
          data-directory = "/d"   | without quotes
          id = ${LORVIK_UNSET}    | 'LORVIK_UNSET', which is not set
          id = w-${env:user.dir}  | 'user.dir', which is not set
          id = ${NO_A:-${NO_B}}   | 'NO_B', which is not set
          data-directory = ~/d    | starts with ~
          host = 127.0.0.1:7410   | is not a host name
          threads = 2             | --data-directory
          """)
  void refusesBadFile(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseCommand("worker", "cluster = c\n" + line))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void ignoresUnsetVariableInUnusedDefault() {
    String text = "cluster = c\ndata-directory = ${user.dir:-${LORVIK_UNSET}}/d";
    assertThatCode(() -> parseCommand("worker", text)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "worker"})
  void sampleAndReferenceHaveEveryOption(String role) throws IOException {
    String sample =
        Files.readString(Path.of("../distribution/etc", role + ".properties"))
            .replaceAll("(?m)^#(?=\\w)", "");
    String reference = Files.readString(Path.of("../docs/configuration.md"));
    parseCommand(role, sample).options().stream()
        .map(option -> option.longestName().substring(2))
        .filter(key -> !key.matches("help|version|config"))
        .forEach(
            key -> {
              assertThat(sample).contains("\n" + key + " = ");
              assertThat(reference).contains("| `" + key + "` |");
            });
  }

  private CommandSpec parseCommand(String role, String content, String... options)
      throws IOException {
    Path file = Files.writeString(directory.resolve("file.properties"), content);
    String[] arguments =
        Stream.concat(Stream.of(role, "--config", file.toString()), Stream.of(options))
            .toArray(String[]::new);
    return Main.createCommandLine(arguments).parseArgs(arguments).subcommand().commandSpec();
  }
}
