package org.lorvik.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the archive that {@code mvn package} builds, and runs a job with it. */
final class DistributionTest {
  @TempDir private Path directory;

  @Test
  void runsJobWithoutWritingToTheInstallation() throws Exception {
    Optional<Path> archive;
    try (Stream<Path> files = Files.list(Path.of("../lorvik-cli/target").toAbsolutePath())) {
      archive = files.filter(file -> file.toString().endsWith(".tar.gz")).findAny();
    }
    assumeTrue(archive.isPresent(), "the archive is absent; run 'mvn verify'");
    Path home = Files.createDirectory(directory.resolve("an installation"));
    runProgram(home, "tar", "xzf", archive.orElseThrow(), "--strip-components=1");
    List<Path> installedFiles = listFiles(home);
    assertThat(installedFiles)
        .contains(
            home.resolve("systemd/lorvik-worker.service"),
            home.resolve("etc/worker.properties"),
            home.resolve("docs/install.md"),
            home.resolve("docs/openapi.yaml"),
            home.resolve("lib/plugins"));

    Path link = Files.createSymbolicLink(directory.resolve("lorvik"), home.resolve("bin/lorvik"));
    Path output = directory.resolve("output");
    runProgram(
        home,
        link,
        "run",
        "bfs",
        "--source",
        2,
        "--workers",
        1,
        "--input",
        TestGraphs.writeTriangle(directory),
        "--output",
        output);
    assertThat(new JobOutput(output).readValues()).isEqualTo(Map.of(1L, "2", 2L, "0", 3L, "1"));
    assertThat(listFiles(home)).isEqualTo(installedFiles);
  }

  private static List<Path> listFiles(Path home) throws Exception {
    try (Stream<Path> files = Files.walk(home)) {
      return files.sorted().toList();
    }
  }

  private static void runProgram(Path workingDirectory, Object... command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    String output = process.inputReader(UTF_8).readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}
