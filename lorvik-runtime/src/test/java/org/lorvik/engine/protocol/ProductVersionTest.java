package org.lorvik.engine.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ProductVersionTest {
  @Test
  void equalsMavenProjectVersion() {
    assertThat(Path.of("pom.xml"))
        .content()
        .contains("<version>" + ProductVersion.CURRENT.split("\\+")[0] + "</version>");
  }

  @Test
  void endsWithHashOfSources() throws Exception {
    Process process = new ProcessBuilder("../scripts/compute-build-id").start();
    String buildId = process.inputReader(UTF_8).readLine();
    assertThat(buildId).matches("[0-9a-f]{12}");
    assertThat(ProductVersion.CURRENT).endsWith("+" + buildId);
  }
}
