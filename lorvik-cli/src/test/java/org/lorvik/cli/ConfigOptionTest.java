package org.lorvik.cli;

import static org.assertj.core.api.Assertions.assertThat;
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
          threads = 2             | --data-directory
          """)
  void refusesBadFile(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseCommand("worker", "cluster = c\n" + line))
        .hasMessageContaining(expectedMessage);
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
