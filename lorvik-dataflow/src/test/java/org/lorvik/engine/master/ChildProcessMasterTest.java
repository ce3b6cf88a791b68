package org.lorvik.engine.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.spi.ToolProvider;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

@Timeout(120)
final class ChildProcessMasterTest {
  private static final String SOURCE =
      """
      package example;
      import java.nio.file.*;
      import java.util.*;
      import org.lorvik.api.*;
      public final class Faulty implements VertexProgram {
        private static final List<long[]> ARRAYS = new LinkedList<>();
        private static final byte[] TABLE = new byte[Integer.getInteger("table", 0) << 20];
        private final byte[] scratch = new byte[Integer.getInteger("scratch", 0) << 20];
        static { runDefect("initializer"); }
        public Faulty(Schema schema, Parameters parameters) {
          schema.addLongProperty("value");
          runDefect("constructor");
        }
        public void computeVertex(Vertex vertex) {}
        public void computeMaster(Master master) {
          System.out.println();
          master.setSummary("pid", ProcessHandle.current().pid() + runDefect("master"));
        }
        private static String runDefect(String phase) {
          switch (System.getProperty(phase, "")) {
            case "exit" -> System.exit(7);
            case "recurse" -> runDefect(phase);
            case "allocate" -> { while (true) ARRAYS.add(new long[100]); }
            case "throw" -> throw new IllegalStateException("x".repeat(1 << 20));
            case "summarize" -> { return "x".repeat(1 << 20); }
            case "block" -> {
              try {
                Files.createFile(Path.of(System.getProperty("marker")));
                Thread.currentThread().join();
              } catch (Exception exception) {}
            }
          }
          return "";
        }
      }
      """;
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @TempDir private static Path directory;

  @BeforeAll
  static void buildJar() throws IOException {
    Path source = Files.writeString(directory.resolve("Faulty.java"), SOURCE);
    runTool("javac", "-cp", CLASS_PATH, "-d", directory.toString(), source.toString());
    runTool("jar", "cf", directory + "/program.jar", "-C", directory.toString(), "example");
  }

  @ParameterizedTest
  @CsvSource({
    "initializer=exit, 3 times in a row in the constructor of example.Faulty: it exited with code"
        + " 7",
    "initializer=recurse, the constructor of example.Faulty threw java.lang.StackOverflowError",
    "constructor=allocate, java.lang.OutOfMemoryError",
    "master=exit, 3 times in a row in computeMaster in superstep 0: it exited with code 7",
    "master=recurse, computeMaster in superstep 0 threw java.lang.StackOverflowError",
    "master=allocate, java.lang.OutOfMemoryError",
    "master=throw, [...]",
    "master=summarize, exceed their limit of 262144 bytes"
  })
  void reportsDefectAsJobFailure(String defect, String expectedReason) throws IOException {
    try (JobMaster master = createMaster(defect)) {
      assertThatThrownBy(
              () -> {
                master.loadProgram();
                buildRecord(master);
              })
          .isInstanceOf(JobFailedException.class)
          .hasMessageContaining(expectedReason);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/missing/java", "false"})
  void reportsFailedJvmStartAsRetriableError(String executable) throws IOException {
    Storage storage = new InMemoryStorage();
    storage.writeFile("mem:/empty.jar", new byte[0]);
    ProgramSpec spec = ProgramSpec.newBuilder().setJarLocation("mem:/empty.jar").build();
    try (JobMaster master = new ChildProcessMaster(List.of(executable), spec, storage)) {
      assertThatThrownBy(master::loadProgram)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("the leader cannot start the master process");
    }
  }

  @ParameterizedTest
  @CsvSource({"scratch=6, 0, 6", "scratch=12, 0, 12", "table=12, 12, 0"})
  void measuresHeapOfProgram(String property, long sharedMebibytes, long instanceMebibytes)
      throws IOException {
    try (JobMaster master = createMaster(property)) {
      ProgramHeap heap = master.loadProgram().getProgramHeap();
      assertThat(heap.getSharedBytes()).isCloseTo(sharedMebibytes << 20, Offset.offset(2L << 20));
      assertThat(heap.getInstanceBytes())
          .isCloseTo(instanceMebibytes << 20, Offset.offset(2L << 20));
    }
  }

  @Test
  void refusesInstancesBeyondTheHeap() {
    ProgramSpec spec = ProgramSpec.newBuilder().setClassName("Large").build();
    ProgramHeap heap =
        ProgramHeap.newBuilder().setInstanceBytes(Runtime.getRuntime().maxMemory() / 8).build();
    WorkerInfo.Builder worker =
        WorkerInfo.newBuilder()
            .setHeapBytes(Runtime.getRuntime().maxMemory())
            .addAllHeapSpaceBytes(InstanceHeap.listSpaceBytes());
    assertThat(InstanceHeap.fitsWorker(heap, worker.setThreadCount(6).build())).isTrue();
    assertThat(InstanceHeap.fitsWorker(heap, worker.setThreadCount(8).build())).isFalse();
    assertThat(InstanceHeap.describeShortage(spec, heap, worker.build()))
        .contains("the constructor of Large", "8 threads");
  }

  @Test
  void reportsFailedCopyOfJarAsRetriableError() throws IOException {
    Path jarDirectory = Files.createFile(directory.resolve("copies"));
    try (JobMaster master = createMaster(MasterMain.JAR_DIRECTORY_PROPERTY + "=" + jarDirectory)) {
      assertThatThrownBy(master::loadProgram)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("cannot copy the jar to " + jarDirectory);

      Files.delete(jarDirectory);
      master.loadProgram();
      assertThat(buildRecord(master).getSummaryMap()).containsKey("pid");
    }
  }

  @Test
  void restartsKilledProcess() throws Exception {
    try (JobMaster master = createMaster("master=none")) {
      master.loadProgram();
      String pid = buildRecord(master).getSummaryOrThrow("pid");
      ProcessHandle process = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
      process.destroyForcibly();
      process.onExit().get();

      assertThat(buildRecord(master).getSummaryOrThrow("pid")).isNotEqualTo(pid);
    }
  }

  @Test
  void closeEndsBlockedCall() throws Exception {
    FutureTask<SuperstepRecord> call;
    try (JobMaster master = createMaster("master=block")) {
      master.loadProgram();
      call = new FutureTask<>(() -> buildRecord(master));
      Thread.startVirtualThread(call);
      while (!Files.exists(directory.resolve("blocked"))) {
        Thread.sleep(10);
      }
    }

    assertThatThrownBy(call::get).cause().hasMessageEndingWith("it exited with code 137");
  }

  private static JobMaster createMaster(String defect) throws IOException {
    Storage storage = new InMemoryStorage();
    storage.writeFile("mem:/program.jar", Files.readAllBytes(directory.resolve("program.jar")));
    return new ChildProcessMaster(
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx32m",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-XX:TieredStopAtLevel=1",
            "-D" + defect,
            "-Dmarker=" + directory.resolve("blocked"),
            "-cp",
            CLASS_PATH),
        ProgramSpec.newBuilder()
            .setClassName("example.Faulty")
            .setJarLocation("mem:/program.jar")
            .build(),
        storage);
  }

  private static SuperstepRecord buildRecord(JobMaster master) {
    return master.buildRecord(PreparedGraph.getDefaultInstance(), null, List.of());
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
