package org.lorvik.engine.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ProgramThreadsTest {
  /** Ignores the first interrupt, and returns with the second one set. */
  public static final class Sleeper implements Runnable {
    @Override
    public void run() {
      try {
        Thread.sleep(Long.MAX_VALUE);
      } catch (InterruptedException _) {
        try {
          Thread.sleep(Long.MAX_VALUE);
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
        }
      }
    }
  }

  @Test
  @Timeout(60)
  void watchdogInterruptsOnlyCodeOfJar(@TempDir Path directory) throws Exception {
    try (JarClassLoader loader = new JarClassLoader(createJar(), directory)) {
      Class<?> type = loader.loadClass(Sleeper.class.getName());
      FutureTask<Boolean> isInterrupted =
          new FutureTask<>(
              () -> {
                try (var _ = new ContextLoaderScope(type)) {
                  ((Runnable) type.getConstructor().newInstance()).run();
                }
                return Thread.interrupted();
              });
      Thread.ofPlatform().daemon().start(isInterrupted);

      var _ =
          new ProgramWatchdog(
              type,
              () -> loader.findRunningCall().orElse("").contains("Sleeper.run("),
              "the job has ended");

      assertThat(isInterrupted.get()).isFalse();
      assertThat(loader.findRunningCall()).isEmpty();
    }
  }

  private static InputStream createJar() throws IOException {
    String name = Sleeper.class.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes);
        InputStream input = Sleeper.class.getResourceAsStream("/" + name)) {
      jar.putNextEntry(new JarEntry(name));
      input.transferTo(jar);
    }
    return new ByteArrayInputStream(bytes.toByteArray());
  }
}
