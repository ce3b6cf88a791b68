package org.lorvik.engine.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/** Uses Gson's jar as a sample of compiled code. */
final class JarClassLoaderTest {
  private final Path jar =
      Path.of(JsonParser.class.getProtectionDomain().getCodeSource().getLocation().getPath());
  private final JarClassLoader loader = new JarClassLoader(Files.readAllBytes(jar));

  JarClassLoaderTest() throws IOException {}

  @Test
  void classesWithLoopChecksPassVerification() throws Exception {
    try (ZipFile file = new ZipFile(jar.toFile())) {
      for (var entry :
          file.stream().filter(each -> each.getName().matches("com/.*class")).toList()) {
        String name = entry.getName().replace(".class", "").replace('/', '.');
        assertThat(Class.forName(name, true, loader).getClassLoader()).isSameAs(loader);
      }
    }
  }

  @Test
  void loopsThrowAfterTheLimit() throws Exception {
    Class<?> parser = loader.loadClass(JsonParser.class.getName());
    var parseString = parser.getMethod("parseString", String.class);
    assertThat(parseString.invoke(null, "[1, [2]]")).hasToString("[1,[2]]");

    ProgramWatchdog watchdog = ProgramWatchdog.limitDuration(parser, 1);
    assertThatThrownBy(
            () -> {
              while (true) {
                parseString.invoke(null, "[1, [2]]");
              }
            })
        .cause()
        .isInstanceOf(CancellationException.class)
        .hasMessageContaining("limit of 1 s");
    assertThatThrownBy(watchdog::close).isInstanceOf(CancellationException.class);
  }
}
