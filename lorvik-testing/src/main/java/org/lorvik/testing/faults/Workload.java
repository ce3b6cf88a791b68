package org.lorvik.testing.faults;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.storage.Storage;
import org.lorvik.testing.history.Expectation;
import org.lorvik.testing.history.History;
import org.lorvik.testing.history.JobRecorder;

/**
 * Graphs, jobs of the five algorithms on them, and the jobs' failure-free results. PageRank and
 * label propagation run on a skewed R-MAT graph and send export vectors. The others run on a
 * layered graph, whose long diameter keeps the frontier small, and send point-to-point messages.
 */
public final class Workload {
  /** Without a model, every job has at least this many supersteps. */
  public static final int SUPERSTEP_COUNT = 30;

  private static final int EDGES_PER_VERTEX = 8;
  private static final int GRID_EDGES_PER_VERTEX = 4;

  /** The smallest id, so that its component label also crosses every layer. */
  private static final long SOURCE_ID = Long.MIN_VALUE;

  private final Storage storage;
  private final String location;
  private final int partitionCount;
  private final @Nullable String model;
  private final Map<String, Expectation> expectations = new ConcurrentHashMap<>();

  /** Writes and imports the graphs under {@code location}, which must be new. */
  public Workload(
      LorvikClient client, Storage storage, String location, int vertexCount, int partitionCount)
      throws IOException, InterruptedException {
    this(client, storage, location, vertexCount, partitionCount, null);
  }

  /** With a generator's {@code model}, all five algorithms run on one weighted graph of it. */
  Workload(
      LorvikClient client,
      Storage storage,
      String location,
      int vertexCount,
      int partitionCount,
      @Nullable String model)
      throws IOException, InterruptedException {
    this.model = model;
    this.storage = storage;
    this.location = location;
    this.partitionCount = partitionCount;
    writeLayeredGraph(vertexCount / SUPERSTEP_COUNT);
    runJob(
        client,
        JobRequest.createGenerate(
                Objects.requireNonNullElse(model, "rmat"),
                vertexCount,
                (long) vertexCount
                    * ("grid".equals(model) ? GRID_EDGES_PER_VERTEX : EDGES_PER_VERTEX),
                location + "/generated-text")
            .setField("generate.weighted", model != null));
    for (String graph : List.of(location + "/generated", location + "/layered")) {
      runJob(
          client,
          JobRequest.createImport(graph + "-text", graph)
              .setField("import_graph.partition_count", partitionCount));
    }
  }

  public String getGraphLocation(String algorithm) {
    return location + (model != null || isIterative(algorithm) ? "/generated" : "/layered");
  }

  public Map<String, String> getParameters(String algorithm) {
    if (isIterative(algorithm)) {
      return Map.of("iterations", Integer.toString(SUPERSTEP_COUNT));
    }
    String source = Long.toString(model == null ? SOURCE_ID : 0);
    return algorithm.equals("wcc") ? Map.of() : Map.of("source", source);
  }

  /** Returns a job on the imported graph, with a new output location. */
  public JobRequest createRequest(String algorithm) {
    return JobRequest.createRun(
            Algorithms.findProgramClass(algorithm).orElseThrow().getName(),
            getGraphLocation(algorithm),
            location + "/outputs/" + algorithm + "-" + UUID.randomUUID())
        .setParameters(getParameters(algorithm));
  }

  /** Makes the job import the graph's text, which must not change its result. */
  public JobRequest useTextInput(JobRequest request, String algorithm) {
    return request
        .setField("run.input.location", getGraphLocation(algorithm) + "-text")
        .setField("run.input.partition_count", partitionCount);
  }

  /** Returns a job with a random input form, checkpoint interval and routing. */
  JobRequest createRandomRequest(String algorithm, RandomGenerator random, int minSuperstepMillis) {
    JobRequest request =
        createRequest(algorithm)
            .setField("run.checkpoint_interval", random.nextInt(1, 16))
            .setField("run.min_superstep_ms", minSuperstepMillis)
            .setField("run.routing", random.nextBoolean() ? "GRID" : "DIRECT");
    return random.nextInt(4) == 0 ? useTextInput(request, algorithm) : request;
  }

  /** Returns the failure-free result. The first call for an algorithm runs its job. */
  public Expectation getExpectation(LorvikClient client, String algorithm)
      throws InterruptedException {
    Expectation expectation = expectations.get(algorithm);
    if (expectation == null) {
      try (JobRecorder recorder = new JobRecorder(client, storage, createRequest(algorithm))) {
        expectation = Expectation.fromReferenceRun(recorder.finishRecording());
      }
      expectations.put(algorithm, expectation);
    }
    return expectation;
  }

  /** Submits a job whose result must equal the failure-free result of {@code algorithm}. */
  public JobRecorder startJob(LorvikClient client, String algorithm, JobRequest request)
      throws InterruptedException {
    Expectation expectation = getExpectation(client, algorithm);
    JobRecorder recorder = new JobRecorder(client, storage, request);
    recorder.getHistory().addEntry(History.Kind.EXPECTATION, expectation);
    return recorder;
  }

  private static boolean isIterative(String algorithm) {
    return algorithm.equals("pagerank") || algorithm.equals("cdlp");
  }

  private static void runJob(LorvikClient client, JobRequest request) throws InterruptedException {
    JobStatus status = client.waitForJob(client.submitJob(request));
    if (status.state() != JobState.COMPLETED) {
      throw new LorvikException(
          "the job for " + status.output() + " is " + status.state() + ": " + status.reason());
    }
  }

  /** Ids are random, so that every superstep but the first involves every partition. */
  private void writeLayeredGraph(int layerSize) throws IOException {
    Random random = new Random(1);
    long[] ids = random.longs((long) layerSize * SUPERSTEP_COUNT).toArray();
    for (int layerStart = 0; layerStart < ids.length; layerStart += layerSize) {
      StringBuilder lines = new StringBuilder();
      for (int target = layerStart; target < layerStart + layerSize; target++) {
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
          long source =
              layerStart == 0 ? SOURCE_ID : ids[layerStart - 1 - random.nextInt(layerSize)];
          lines.append(source + " " + ids[target] + " " + random.nextDouble() + "\n");
        }
      }
      storage.writeFile(
          location + "/layered-text/edges-" + layerStart,
          lines.toString().getBytes(StandardCharsets.UTF_8));
    }
  }
}
