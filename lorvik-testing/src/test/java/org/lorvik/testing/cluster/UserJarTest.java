package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ships a program that is not on the cluster's class path. */
final class UserJarTest {
  @TempDir private Path directory;

  @Test
  void runsUploadedProgramWithParameters() throws Exception {
    Path source =
        Files.writeString(
            directory.resolve("Scale.java"),
            """
            package example;
            import org.lorvik.api.*;
            public final class Scale implements VertexProgram {
              private final LongProperty product;
              private final long factor;
              public Scale(Schema schema, Parameters parameters) {
                product = schema.addLongProperty("product");
                factor = parameters.getLong("factor");
              }
              public void computeVertex(Vertex vertex) {
                vertex.setValue(product, vertex.getId() * factor);
                vertex.voteToHalt();
              }
            }
            """);
    String jar = directory + "/program.jar";
    runTool(
        "javac",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        directory.toString(),
        source.toString());
    runTool("jar", "cf", jar, "-C", directory.toString(), "example");
    try (TestCluster cluster = TestCluster.startCluster(directory.resolve("cluster"), 2)) {
      JobOutput output =
          cluster.runJob(
              TestGraphs.writeTriangle(directory),
              directory.resolve("output"),
              "--jar",
              jar,
              "--class",
              "example.Scale",
              "--param",
              "factor=7");
      assertThat(output.readValues()).isEqualTo(Map.of(1L, "7", 2L, "14", 3L, "21"));
    }
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
