package org.lorvik.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ProductVersionTest {
  @Test
  void equalsMavenProjectVersion() {
    assertThat(Path.of("pom.xml"))
        .content()
        .contains("<version>" + ProductVersion.CURRENT + "</version>");
  }
}
