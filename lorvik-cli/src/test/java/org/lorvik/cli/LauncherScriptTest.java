package org.lorvik.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs bin/lorvik in a small checkout whose {@code mvn} installs a prepared jar. */
final class LauncherScriptTest {
  @TempDir private Path directory;
  private Path checkout;
  private Path source;

  @BeforeEach
  void createCheckout() throws IOException {
    checkout = Files.createDirectory(directory.resolve("a checkout"));
    Path script = Files.createDirectory(checkout.resolve("bin")).resolve("lorvik");
    for (String name : List.of("lorvik", "jvm.options", "worker-jvm.options")) {
      Files.copy(
          Path.of("../bin", name), script.resolveSibling(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Files.createSymbolicLink(directory.resolve("link"), directory.relativize(script));
    source =
        Files.createFile(
            Files.createDirectories(checkout.resolve("lorvik-cli/src/main")).resolve("A.java"));
    Files.createFile(checkout.resolve("pom.xml"));
    Files.createFile(checkout.resolve("lorvik-cli/pom.xml"));

    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(directory.resolve("lorvik-cli.jar")), manifest)
        .close();
    Path maven =
        Files.writeString(
            directory.resolve("mvn"),
            """
            #!/bin/sh
            echo "build output"
            echo build >> builds.txt
            [ ! -e broken ] || exit 1
            mkdir -p "a checkout/lorvik-cli/target/lib"
            cp lorvik-cli.jar "a checkout/lorvik-cli/target/lib"
            """);
    Files.setPosixFilePermissions(maven, PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void buildsOnceForConcurrentCommandsAndAgainAfterAnEdit() throws Exception {
    for (Process process :
        List.of(startScript("--version"), startScript("--version"), startScript("--version"))) {
      assertThat(process.inputReader(UTF_8).readAllAsString())
          .startsWith("lorvik ")
          .hasLineCount(1);
      assertThat(process.waitFor()).isZero();
    }
    assertThat(Files.readAllLines(directory.resolve("builds.txt"))).hasSize(1);

    Files.setLastModifiedTime(source, FileTime.from(Instant.now().plusSeconds(60)));
    Process process = startScript("job", "list", "--cluster", "no such *");
    assertThat(process.errorReader(UTF_8).readAllAsString())
        .contains("build output", "no cluster at no such *");
    assertThat(process.waitFor()).isEqualTo(1);
    assertThat(Files.readAllLines(directory.resolve("builds.txt"))).hasSize(2);
  }

  @Test
  void failedBuildRunsNothingAndIsRetried() throws Exception {
    Path marker = Files.createFile(directory.resolve("broken"));
    Process process = startScript("--version");
    assertThat(process.errorReader(UTF_8).readAllAsString()).contains("the build failed");
    assertThat(process.waitFor()).isEqualTo(1);
    Files.delete(marker);
    assertThat(startScript("--version").waitFor()).isZero();
  }

  @Test
  void selectsTheInstalledNativeLibraries() throws Exception {
    ProcessBuilder builder = createScriptProcess("--version");
    builder.environment().put("JDK_JAVA_OPTIONS", "-XshowSettings:properties");
    Process process = builder.start();
    Path nativeDirectory = checkout.toRealPath().resolve("lorvik-cli/target/launcher/native");
    assertThat(process.errorReader(UTF_8).readAllAsString())
        .contains(
            "java.library.path = " + nativeDirectory,
            "org.xerial.snappy.lib.path = " + nativeDirectory);
    assertThat(process.waitFor()).isZero();
  }

  private Process startScript(String... arguments) throws IOException {
    return createScriptProcess(arguments).start();
  }

  private ProcessBuilder createScriptProcess(String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(directory.resolve("link").toString()).directory(directory.toFile());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("PATH", directory + File.pathSeparator + System.getenv("PATH"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("LORVIK_AOT", "off");
    return builder;
  }
}
