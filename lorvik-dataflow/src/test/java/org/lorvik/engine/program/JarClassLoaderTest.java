package org.lorvik.engine.program;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.CancellationException;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses Gson's jar as a sample of compiled code. */
final class JarClassLoaderTest {
  private final Path jar =
      Path.of(JsonParser.class.getProtectionDomain().getCodeSource().getLocation().getPath());
  private final JarClassLoader loader = createLoader(Files.readAllBytes(jar));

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
  void detectsLaterDamageOfTheCopy(@TempDir Path directory) throws IOException {
    byte[] content = createJar(Map.of("resource", "marker"), Deflater.NO_COMPRESSION);
    try (var damaged = new JarClassLoader(new ByteArrayInputStream(content), directory)) {
      overwriteCopy(directory, new String(content, ISO_8859_1).replace("marker", "marked"));

      assertThatThrownBy(
              () -> requireNonNull(damaged.getResourceAsStream("resource")).readNBytes(6))
          .hasMessageContaining("entry resource has a wrong CRC");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void reportsDamageBeforeTheEntrysEnd(int offset, @TempDir Path directory) throws IOException {
    String text = " ".repeat(offset) + "marker" + " ".repeat(50_000);
    byte[] content = createJar(Map.of("resource", text), Deflater.NO_COMPRESSION);
    List<IOException> reports = new ArrayList<>();
    try (var damaged =
            new JarClassLoader(new ByteArrayInputStream(content), directory, reports::add);
        var scanner =
            new Scanner(requireNonNull(damaged.getResourceAsStream("resource")), ISO_8859_1)) {
      overwriteCopy(directory, new String(content, ISO_8859_1).replace("marker", "marked"));

      assertThatThrownBy(scanner::next).hasMessageContaining("entry resource has a wrong CRC");
      assertThat(reports).hasSize(1);
    }
  }

  @Test
  void readsEntriesAroundMultiplesOfBlockSize() throws IOException {
    Random random = new Random(1);
    for (int index = 1; index < 12; index++) {
      byte[] expected = new byte[index / 3 * VerifiedJar.BLOCK_BYTES + index % 3 - 1];
      random.nextBytes(expected);
      byte[] content =
          createJar(
              Map.of(
                  "META-INF/MANIFEST.MF",
                  "Multi-Release: true\n",
                  "name",
                  "base",
                  "META-INF/versions/17/name",
                  new String(expected, ISO_8859_1)),
              Deflater.BEST_SPEED);
      try (var resources = createLoader(content);
          var input = requireNonNull(resources.getResourceAsStream("name"))) {
        var actual = new ByteArrayOutputStream();
        for (int value = input.read(); value >= 0; value = input.read()) {
          actual.write(value);
          actual.write(input.readNBytes(random.nextInt(10_000)));
          assertThat(input.available()).isEqualTo(expected.length - actual.size());
        }
        assertThat(actual.toByteArray()).isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readAfterCloseReportsNoDamage(boolean closesJar, @TempDir Path directory)
      throws IOException {
    byte[] content = createJar(Map.of("name", "value"), Deflater.BEST_SPEED);
    List<IOException> reports = new ArrayList<>();
    var resources = new JarClassLoader(new ByteArrayInputStream(content), directory, reports::add);
    var input = requireNonNull(resources.getResourceAsStream("name"));
    (closesJar ? resources : input).close();

    assertThatThrownBy(input::read).isInstanceOf(IOException.class);
    assertThat(reports).isEmpty();
    resources.close();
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

  @Test
  void selectsTheEntriesOfAMultiReleaseJar() throws IOException {
    byte[] content =
        createJar(
            Map.of(
                "META-INF/MANIFEST.MF",
                "Manifest-Version: 1.0\nMulti-Release: true\n",
                "name",
                "base",
                "META-INF/versions/17/name",
                "17",
                "META-INF/versions/99/name",
                "99"),
            Deflater.NO_COMPRESSION);

    try (JarClassLoader versioned = createLoader(content)) {
      assertThat(versioned.getResourceAsStream("name")).hasContent("17");
      assertThat(versioned.getResource("name").openStream()).hasContent("17");
    }
  }

  @Test
  void refusesAnEntryWithAWrongCrc() throws IOException {
    byte[] content =
        new String(createJar(Map.of("name", "correct"), Deflater.NO_COMPRESSION), ISO_8859_1)
            .replace("correct", "altered")
            .getBytes(ISO_8859_1);

    assertThatThrownBy(() -> createLoader(content)).hasMessageContaining("the jar is damaged");
  }

  @Test
  void unreadEntriesTakeNoHeap() throws IOException {
    int entryBytes = 32 << 20;
    byte[] content = createJar(Map.of("name", "0".repeat(entryBytes)), Deflater.BEST_SPEED);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    try (var _ = createLoader(content)) {
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(entryBytes / 4);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "a b+c", "100%", "%41", "a#b?c", "größe"})
  @SuppressWarnings("deprecation") // Libraries resolve relative URLs with this constructor.
  void urlReadsTheEntryOfItsPath(String name) throws IOException {
    byte[] content =
        createJar(
            Map.of(name + "/first", "1", name + "/second", "2", "third", "3"),
            Deflater.NO_COMPRESSION);

    try (JarClassLoader resources = createLoader(content)) {
      URL url = resources.getResource(name + "/first");
      assertThat(url.openStream()).hasContent("1");
      assertThat(new URL(url, "second").openStream()).hasContent("2");
      assertThat(new URL(url, "../third").openStream()).hasContent("3");
      assertThatThrownBy(new URL(url, "absent")::openStream)
          .isInstanceOf(FileNotFoundException.class);
    }
  }

  @Test
  void copiesTheJarToTheGivenDirectory(@TempDir Path root) throws IOException {
    Path directory = root.resolve("deleted");
    var content =
        new ByteArrayInputStream(Files.readAllBytes(jar)) {
          @Override
          public synchronized long transferTo(OutputStream output) throws IOException {
            assertThat(directory).isNotEmptyDirectory();
            return super.transferTo(output);
          }
        };

    try (var _ = new JarClassLoader(content, directory)) {
      assertThat(directory).isEmptyDirectory();
    }
  }

  private static void overwriteCopy(Path directory, String text) throws IOException {
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath())) {
            Files.writeString(descriptor, text, ISO_8859_1);
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
  }

  private static JarClassLoader createLoader(byte[] content) throws IOException {
    return new JarClassLoader(
        new ByteArrayInputStream(content), Path.of(System.getProperty("java.io.tmpdir")));
  }

  private static byte[] createJar(Map<String, String> entries, int level) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      output.setLevel(level);
      for (Map.Entry<String, String> entry : entries.entrySet()) {
        output.putNextEntry(new ZipEntry(entry.getKey()));
        output.write(entry.getValue().getBytes(ISO_8859_1));
      }
    }
    return bytes.toByteArray();
  }
}
