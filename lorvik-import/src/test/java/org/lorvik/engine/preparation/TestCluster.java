package org.lorvik.engine.preparation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.StageRunner;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.GenerateSpec;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** Runs jobs' stages in the calling thread. */
final class TestCluster implements StageRunner {
  interface StageListener {
    void startStage(Stage stage) throws IOException;
  }

  static final List<LayoutKey> ALL_KEYS =
      IntStream.range(0, 12)
          .mapToObj(
              index ->
                  LayoutKey.newBuilder()
                      .setDirectionValue(index / 4)
                      .setCombined(index % 2 == 0)
                      .setWeighted(index % 4 < 2)
                      .setFactored(index == 4 || index == 6)
                      .build())
          .toList();

  final InMemoryStorage files = new InMemoryStorage();
  Storage storage = files;
  StageRunner runner = new GraphPreparation(new BufferManager());
  StageListener stageListener = _ -> {};
  int threadCount = 4;
  long taskMemoryBytes = 64 << 20;
  boolean cancelled;
  private int jobCount;

  static TestCluster createRandomCluster(Random random) {
    TestCluster cluster = new TestCluster();
    cluster.threadCount = 1 + random.nextInt(6);
    cluster.taskMemoryBytes = 1L << random.nextInt(10, 22);
    if (random.nextBoolean()) {
      cluster.useRemoteStorage();
    }
    return cluster;
  }

  static GraphRequirements requireLayouts(List<LayoutKey> keys) {
    return GraphRequirements.newBuilder().addAllLayouts(keys).build();
  }

  static InputSpec.Builder createInput(String location) {
    return InputSpec.newBuilder().setLocation(location);
  }

  /** Makes the storage ask for concurrent requests, as S3 and HDFS do. */
  void useRemoteStorage() {
    interceptRequests((_, _) -> {});
  }

  /** Runs before each request to the storage. */
  interface RequestListener {
    void checkRequest(String methodName, String location) throws IOException;
  }

  /** Like {@link #useRemoteStorage}, with a listener that may fail requests. */
  void interceptRequests(RequestListener listener) {
    storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  listener.checkRequest(method.getName(), String.valueOf(arguments[0]));
                  try {
                    return method.getName().equals("getRequestConcurrency")
                        ? 3
                        : method.invoke(files, arguments);
                  } catch (InvocationTargetException exception) {
                    throw exception.getCause();
                  }
                });
  }

  InputSpec writeInput(String text) throws IOException {
    files.writeFile("mem:/edges.txt", text.getBytes(StandardCharsets.UTF_8));
    return createInput("mem:/edges.txt").build();
  }

  InputSpec importGraph(InputSpec input) throws IOException {
    runJob(
        JobSpec.newBuilder().setImportGraph(input).setOutputLocation("mem:/graph"),
        GraphRequirements.getDefaultInstance());
    return createInput("mem:/graph").build();
  }

  void generateGraph(GenerateSpec spec, String outputLocation) throws IOException {
    runJob(
        JobSpec.newBuilder().setGenerate(spec).setOutputLocation(outputLocation),
        GraphRequirements.getDefaultInstance());
  }

  PreparedGraph prepareGraph(InputSpec input, GraphRequirements requirements) throws IOException {
    return runJob(
            JobSpec.newBuilder()
                .setRun(RunSpec.newBuilder().setInput(input))
                .setOutputLocation("mem:/output"),
            requirements)
        .getGraph();
  }

  StoredGraph openGraph(PreparedGraph graph) throws IOException {
    return StoredGraph.open(storage, graph.getGraphDescriptor());
  }

  List<String> listFiles(String prefix) {
    return files.listAllFiles().stream().filter(location -> location.startsWith(prefix)).toList();
  }

  /** Returns the bytes of every section, by manifest, kind and partition. */
  Map<String, ByteString> readSections(PreparedGraph graph) throws IOException {
    Map<String, ByteString> sections = new TreeMap<>();
    for (ManifestReference reference :
        GraphDescriptor.parseFrom(graph.getGraphDescriptor()).getManifestsList()) {
      for (SectionColumn column :
          StoredGraph.readManifest(files, reference.getLocation()).getColumnsList()) {
        for (int partition = 0; partition < column.getOffsetsCount(); partition++) {
          byte[] bytes = new byte[(int) column.getLengths(partition)];
          files.readFully(
              reference.getDataDirectory()
                  + "/"
                  + column.getFileNames(column.getFileIndexes(partition)),
              column.getOffsets(partition),
              MemorySegment.ofArray(bytes));
          sections.put(
              reference.getName() + " " + column.getKind() + " " + partition,
              ByteString.copyFrom(bytes));
        }
      }
    }
    return sections;
  }

  TaskContext createContext(
      JobSpec.Builder spec, GraphRequirements requirements, long memoryBytes) {
    JobLocations locations =
        JobLocations.forJob("mem:/cluster", "job" + jobCount++, spec.getOutputLocation());
    return new TaskContext(
        storage,
        spec.build(),
        requirements,
        locations,
        "a",
        threadCount,
        memoryBytes,
        () -> cancelled);
  }

  @Override
  public ByteString runTask(TaskContext context, Stage stage, int taskIndex) throws IOException {
    if (taskIndex == 0) {
      stageListener.startStage(stage);
    }
    return runner.runTask(context, stage, taskIndex);
  }

  @Override
  public StagePlan planNextStage(TaskContext context, Stage stage, List<ByteString> results)
      throws IOException {
    return runner.planNextStage(context, stage, results);
  }

  StagePlan runJob(JobSpec.Builder spec, GraphRequirements requirements) throws IOException {
    return new SequentialStageDriver(this, Runnable::run)
        .runStages(createContext(spec, requirements, taskMemoryBytes));
  }
}
