package org.lorvik.testing.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.lorvik.cli.cluster.JavaCommands;

/** A {@code lorvik} command in its own JVM, on this JVM's class path. Closing it kills it. */
public final class RunningCommand implements AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(5);

  private final List<String> arguments;
  private final Path stdoutFile = Files.createTempFile("lorvik-command-", ".out");
  private final Path stderrFile = Files.createTempFile("lorvik-command-", ".err");
  private final Process process;

  private RunningCommand(List<String> arguments, Map<String, String> environment)
      throws IOException {
    this.arguments = arguments;
    // A background build ignores SIGINT, and a child would inherit that.
    List<String> command = new ArrayList<>(List.of("env", "--default-signal=INT"));
    command.addAll(JavaCommands.createCliCommand(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(stdoutFile.toFile())
            .redirectError(stderrFile.toFile());
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().putAll(environment);
    this.process = builder.start();
  }

  /** Starts a command. Arguments are converted to strings, and collections are flattened. */
  public static RunningCommand startCommand(Object... arguments) throws IOException {
    return startWithEnvironment(Map.of(), arguments);
  }

  public static RunningCommand startWithEnvironment(
      Map<String, String> environment, Object... arguments) throws IOException {
    return new RunningCommand(flattenArguments(Arrays.asList(arguments)).toList(), environment);
  }

  /** Runs a command to its end. */
  public static CommandResult runCommand(Object... arguments)
      throws IOException, InterruptedException {
    try (RunningCommand command = startCommand(arguments)) {
      return command.awaitExit();
    }
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Waits until the command has written {@code text} to stderr, and returns all of stderr. */
  public String awaitStderr(String text) throws InterruptedException {
    Polling.waitUntil(
        "lorvik " + arguments + " prints '" + text + "'",
        () -> !process.isAlive() || Files.readString(stderrFile).contains(text));
    try {
      String stderr = Files.readString(stderrFile);
      if (!stderr.contains(text)) {
        throw new AssertionError(
            "lorvik " + arguments + " exited without '" + text + "':\n" + stderr);
      }
      return stderr;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public CommandResult awaitExit() throws IOException, InterruptedException {
    if (!process.waitFor(EXIT_TIMEOUT)) {
      throw new AssertionError(
          "lorvik "
              + arguments
              + " did not exit within "
              + EXIT_TIMEOUT
              + ":\n"
              + Files.readString(stderrFile));
    }
    return new CommandResult(
        arguments, process.exitValue(), Files.readString(stdoutFile), Files.readString(stderrFile));
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    Files.delete(stdoutFile);
    Files.delete(stderrFile);
  }

  static Stream<String> flattenArguments(Object argument) {
    return argument instanceof Collection<?> elements
        ? elements.stream().flatMap(RunningCommand::flattenArguments)
        : Stream.of(argument.toString());
  }
}
