package org.lorvik.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.ClusterFile;
import picocli.CommandLine;

/** Checks argument handling, which needs no cluster. */
final class CommandLineTest {
  private final StringWriter stdout = new StringWriter();
  private final StringWriter stderr = new StringWriter();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          job                                            | Missing required subcommand
          job status --cluster c                         | JOB
          run pagerank --input i                         | --output
          run IO                                         | give an ALGORITHM
          run unknown IO                                 | unknown algorithm
          run sssp IO                                    | requires --source
          run wcc IO --source 1                          | --source does not apply to wcc
          run wcc IO --input-option a=1 --input-option a=2 | sets a to both
          run cdlp IO --tolerance 1e-3                   | --tolerance does not apply to cdlp
          run pagerank IO --tolerance NaN                | --tolerance
          run pagerank IO --iterations -1                | --iterations
          run bfs IO --source 1 --iterations 0           | --iterations must be positive
          run pagerank IO --param a=b                    | --param a does not apply to pagerank
          run pagerank IO --damping 0 --param damping=1  | repeats --damping
          run bfs IO --param source=1 --param source=2   | --param sets source to both
          run wcc IO --output-format xml                 | --output-format
          run wcc IO --top 1001                          | --top must be at most 1000
          run --jar a.jar IO                             | both --jar and --class
          run pagerank IO --detach                       | --detach requires --cluster
          run pagerank IO --cluster c --workers 2        | do not apply with --cluster
          run pagerank IO --workers 0                    | --workers
          run pagerank IO --workers 2 --min-workers 3    | --min-workers 3 exceeds --workers 2
          run pagerank IO --worker-memory 99999999999T   | --worker-memory
          run pagerank IO --recovery-strategy none       | --recovery-strategy
          import --input i --output unknown:///o         | unknown: is read-only
          generate ring --vertices 1 --edges 1 --output o | web, rmat, hub, grid
          cluster start --directory c --coordinators 2   | 1, 3 or 5
          graph contract g --output o                    | exactly one of --by and --mapping
          graph contract g --by host --mapping m --output o | exactly one of --by and --mapping
          graph contract g --by site --output o          | host, domain
          graph update g --output o                      | --add-edges or --remove-edges
          graph update g --add-edges a --duplicate-weight sum --output o | requires --drop-duplicate-edges
          graph export g --output-format json --output o | tsv, csv, parquet
          """)
  void badUsageExitsWithTwo(String arguments, String expectedMessage) {
    assertThat(executeCommand(arguments.replace("IO", "--input i --output o").split(" ", -1)))
        .isEqualTo(2);
    assertThat(stderr.toString()).contains(expectedMessage).doesNotContain("Exception");
    assertThat(stdout.toString()).isEmpty();
  }

  @Test
  void everyCommandHasHelp() {
    assertHasHelp(Main.createCommandLine(), List.of());
  }

  @Test
  void iterationsAreParameterOrSuperstepLimit() throws IOException {
    JsonObject pageRank =
        createRunSpec("pagerank --iterations 7 --recovery-strategy global-rollback --format csv");
    assertThat(pageRank.getAsJsonObject("program").get("parameters"))
        .hasToString("{\"iterations\":\"7\"}");
    assertThat(pageRank.getAsJsonObject("input").get("options"))
        .hasToString("{\"format\":\"csv\"}");
    assertThat(pageRank.get("recovery_strategy").getAsString()).isEqualTo("GLOBAL_ROLLBACK");
    assertThat(pageRank.has("superstep_limit")).isFalse();

    JsonObject search = createRunSpec("bfs --source -9223372036854775808,4 --iterations 7");
    assertThat(search.getAsJsonObject("program").get("parameters"))
        .hasToString("{\"source\":\"-9223372036854775808,4\"}");
    assertThat(search.get("superstep_limit").getAsInt()).isEqualTo(7);
  }

  @Test
  void launcherCommandHasHelp() {
    assertThat(executeCommand("create-aot-cache", "--help")).isZero();
    assertThat(stdout.toString()).contains("ahead-of-time cache");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a:7400    | 7400  | 'a:7400' is not a host name
          a, b, c   | 7400  | ' b' is not a host name
          http://a  | 7400  | 'http://a' is not a host name
          a,,c      | 7400  | '' is not a host name
          ::1,a_b.c | 7400  | 1, 3 or 5 hosts
          a_b       | 7400  | TLS cannot use the host name 'a_b'
          a.b.      | 7400  | TLS cannot use the host name 'a.b.'
          a,a,a     | 65530 | --base-port must be at most 65527
          """)
  void initRefusesBadAddresses(
      String hosts, int basePort, String expectedMessage, @TempDir Path directory) {
    Path file = directory.resolve("file.json");
    String[] arguments = {
      "cluster",
      "init",
      "--file=" + file,
      "--hosts=" + hosts,
      "--base-port=" + basePort,
      "--storage=/s"
    };
    assertThat(executeCommand(arguments)).isEqualTo(2);
    assertThat(stderr.toString()).contains(expectedMessage);
    assertThat(file).doesNotExist();
  }

  @Test
  void initWritesPrivateFileOnce(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("file.json");
    String[] arguments = {
      "cluster", "init", "--file", file.toString(), "--hosts", "a,b,a", "--storage", "/s"
    };
    assertThat(executeCommand(arguments)).isZero();
    ClusterFile cluster = ClusterFile.readFile(file);
    assertThat(cluster.coordinators())
        .extracting(ClusterFile.Coordinator::httpPort)
        .containsExactly(7400, 7400, 7403);
    assertThat(cluster.tls()).isTrue();
    assertThat(cluster.plainFrames()).isFalse();
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(executeCommand(arguments)).isEqualTo(1);
    assertThat(ClusterFile.readFile(file)).isEqualTo(cluster);
  }

  @Test
  void startKeepsClusterFileOfOtherHosts(@TempDir Path directory) {
    String storage = "--storage=" + directory.resolve("storage");
    Path file = directory.resolve(ClusterFile.FILE_NAME);
    executeCommand("cluster", "init", "--file=" + file, "--hosts=127.0.0.2", storage);
    ClusterFile cluster = ClusterFile.readFile(file);
    assertThat(executeCommand("cluster", "start", "--directory=" + directory, storage))
        .isEqualTo(1);
    assertThat(stderr.toString()).contains("a cluster on other hosts");
    assertThat(ClusterFile.readFile(file)).isEqualTo(cluster);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "text",
        "{\"format_version\": 2, \"secret\": \"hidden\"}",
        "{\"format_version\": 1, \"secret\": \"hidden\"}"
      })
  void reportsInvalidClusterFileWithoutItsSecret(String content, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("file.json"), content);
    assertThat(executeCommand("job", "list", "--cluster", file.toString())).isEqualTo(1);
    assertThat(stderr.toString())
        .startsWith("lorvik: invalid cluster file " + file)
        .doesNotContain("hidden")
        .hasLineCount(1);
  }

  private void assertHasHelp(CommandLine command, List<String> names) {
    assertThat(
            executeCommand(
                Stream.concat(names.stream(), Stream.of("--help")).toArray(String[]::new)))
        .isZero();
    assertThat(stdout.toString()).contains(command.getCommandSpec().qualifiedName());
    assertThat(command.getCommandSpec().args())
        .allMatch(argument -> argument.description().length > 0);
    command
        .getSubcommands()
        .forEach(
            (name, subcommand) ->
                assertHasHelp(subcommand, Stream.concat(names.stream(), Stream.of(name)).toList()));
  }

  private static JsonObject createRunSpec(String arguments) throws IOException {
    RunCommand command = new RunCommand();
    new CommandLine(command).parseArgs((arguments + " --input i --output o").split(" ", -1));
    return JsonParser.parseString(command.createRequest().toJson())
        .getAsJsonObject()
        .getAsJsonObject("run");
  }

  private int executeCommand(String... arguments) {
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(stdout))
        .setErr(new PrintWriter(stderr))
        .execute(arguments);
  }
}
