package org.lorvik.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import org.lorvik.cli.Main;

/**
 * Runs a {@code lorvik} command on the calling thread, which saves the start of a JVM. Tests of
 * signals, the environment or a process's whole output use {@link RunningCommand}.
 */
public final class InProcessCommand {
  private static final ScopedValue<OutputStream> STDOUT = ScopedValue.newInstance();
  private static final ScopedValue<OutputStream> STDERR = ScopedValue.newInstance();

  static {
    System.setOut(createScopedStream(STDOUT, System.out));
    System.setErr(createScopedStream(STDERR, System.err));
  }

  private InProcessCommand() {}

  /** Arguments are converted to strings, and collections are flattened. */
  public static CommandResult runInProcess(Object... arguments) {
    List<String> words = RunningCommand.flattenArguments(List.of(arguments)).toList();
    var stdout = new ByteArrayOutputStream();
    var stderr = new ByteArrayOutputStream();
    int exitCode =
        ScopedValue.where(STDOUT, stdout)
            .where(STDERR, stderr)
            .call(() -> Main.executeCommand(words.toArray(String[]::new)));
    return new CommandResult(words, exitCode, stdout.toString(UTF_8), stderr.toString(UTF_8));
  }

  private static PrintStream createScopedStream(
      ScopedValue<OutputStream> target, OutputStream fallback) {
    OutputStream stream =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            target.orElse(fallback).write(value);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            target.orElse(fallback).write(bytes, offset, length);
          }

          @Override
          public void flush() throws IOException {
            target.orElse(fallback).flush();
          }
        };
    return new PrintStream(stream, true, UTF_8);
  }
}
