package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkUsage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.client.JobRequest;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.job.TopValues;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = "Runs a built-in algorithm, or a vertex program from a jar.",
    customSynopsis = {
      "lorvik run ALGORITHM --input URI --output URI [OPTIONS]",
      "       lorvik run --jar FILE --class NAME [--param KEY=VALUE]... --input URI --output URI"
          + " [OPTIONS]"
    },
    footer = "%nExample:%n  lorvik run pagerank --input edges.txt --output ranks --iterations 20")
final class RunCommand implements Callable<Integer> {
  /** The options that are parameters of each built-in algorithm. */
  private static final Map<String, Set<String>> PARAMETER_NAMES =
      Map.of(
          "pagerank", Set.of("iterations", "tolerance", "damping", "source", "weighted"),
          "cdlp", Set.of("iterations"),
          "sssp", Set.of("source"),
          "bfs", Set.of("source"),
          "wcc", Set.of());

  private static final List<String> ROUTINGS = List.of("auto", "direct", "grid");
  private static final List<String> OUTPUT_FORMATS = List.of("tsv", "csv", "parquet");

  private static final List<String> RECOVERY_STRATEGIES =
      List.of("planned", "even-scatter", "one-replacement", "global-rollback");

  /** The candidates of shell completion. */
  static final class AlgorithmNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Algorithms.getNames().iterator();
    }
  }

  @Parameters(
      arity = "0..1",
      paramLabel = "ALGORITHM",
      completionCandidates = AlgorithmNames.class,
      description = "pagerank, sssp, cdlp (label propagation), wcc or bfs.")
  private @Nullable String algorithm;

  @Mixin private InputOptions input = new InputOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "URI",
      converter = Converters.Location.class,
      description = "A new or empty directory for part-* files with one row per vertex.")
  private String outputLocation = "";

  @Option(
      names = "--output-format",
      paramLabel = "NAME",
      description = "tsv (default), csv or parquet.")
  private String outputFormat = "tsv";

  @Option(
      names = "--top",
      paramLabel = "N",
      converter = Converters.NonNegativeInteger.class,
      description =
          "Show the N vertices with the largest values, at most " + TopValues.MAX_COUNT + ".")
  private int topCount;

  @Option(
      names = "--iterations",
      paramLabel = "N",
      converter = Converters.NonNegativeInteger.class,
      description =
          "pagerank and cdlp: run exactly N iterations. Others: fail if N supersteps are not"
              + " enough.")
  private @Nullable Integer iterationCount;

  @Option(
      names = "--tolerance",
      paramLabel = "T",
      description = "pagerank: stop when the ranks' L1 change is at most T.")
  private @Nullable Double tolerance;

  @Option(
      names = "--damping",
      paramLabel = "D",
      description = "pagerank: the damping factor. Default: 0.85.")
  private @Nullable Double damping;

  @Option(
      names = {"--source", "--sources"},
      paramLabel = "ID[,ID...]",
      description =
          "sssp and bfs: the source vertices, required. pagerank: personalise the ranks to these"
              + " vertices. Write a comma in an id as '\\,'.")
  private List<String> sourceLists = new ArrayList<>();

  @Option(
      names = "--weighted",
      description = "pagerank: divide a rank in proportion to the edge weights.")
  private boolean isWeighted;

  @Option(names = "--jar", paramLabel = "FILE", description = "A local jar with a vertex program.")
  private @Nullable Path jar;

  @Option(
      names = "--class",
      paramLabel = "NAME",
      description = "The vertex program's class in the jar.")
  private @Nullable String className;

  @Option(
      names = "--param",
      paramLabel = "KEY=VALUE",
      description = "A parameter of the program. Repeatable.")
  private Map<String, String> namedParameters = new LinkedHashMap<>();

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The seed of the program's random numbers. Default: 0.")
  private long seed;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "N",
      converter = Converters.NonNegativeInteger.class,
      description =
          "Supersteps between checkpoints; 0 turns checkpoints and the message log off. Default:"
              + " ${DEFAULT-VALUE}.")
  private int checkpointInterval = JobRequest.DEFAULT_CHECKPOINT_INTERVAL;

  @Option(
      names = "--recovery-strategy",
      paramLabel = "NAME",
      description = "planned (default), even-scatter, one-replacement or global-rollback.")
  private String recoveryStrategy = "planned";

  @Option(
      names = "--routing",
      paramLabel = "NAME",
      description = "auto (default), or direct or grid for tests and comparisons.")
  private String routing = "auto";

  @Option(
      names = "--min-workers",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Pause while fewer workers are alive. Default: 1.")
  private int minWorkerCount = 1;

  @Option(
      names = "--min-superstep-ms",
      paramLabel = "MS",
      converter = Converters.NonNegativeInteger.class,
      description = "Stretch every superstep to MS, for fault drills and demos.")
  private int minSuperstepMillis;

  @Mixin private JobSubmitter submitter = new JobSubmitter();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JobRequest request = createRequest();
    submitter.submitJob(request, jar, minWorkerCount);
    return 0;
  }

  JobRequest createRequest() throws IOException {
    checkUsage(
        RECOVERY_STRATEGIES.contains(recoveryStrategy),
        "--recovery-strategy must be one of "
            + RECOVERY_STRATEGIES
            + ", but is '"
            + recoveryStrategy
            + "'");
    checkUsage(
        ROUTINGS.contains(routing),
        "--routing must be one of " + ROUTINGS + ", but is '" + routing + "'");
    checkUsage(
        OUTPUT_FORMATS.contains(outputFormat),
        "--output-format must be one of " + OUTPUT_FORMATS + ", but is '" + outputFormat + "'");
    checkUsage(
        topCount <= TopValues.MAX_COUNT,
        "--top must be at most " + TopValues.MAX_COUNT + ", but is " + topCount);
    Map<String, String> parameters = collectParameters();
    String programClass =
        algorithm != null ? resolveAlgorithm(algorithm, parameters) : resolveJarClass();
    JobRequest request = JobRequest.createRun(programClass, input.location, outputLocation);
    if (iterationCount != null) {
      if (algorithm != null
          && PARAMETER_NAMES.getOrDefault(algorithm, Set.of()).contains("iterations")) {
        checkUsage(
            parameters.put("iterations", iterationCount.toString()) == null,
            "--param iterations repeats --iterations");
      } else {
        checkUsage(
            iterationCount > 0, "--iterations must be positive when it is a superstep limit");
        request.setField("run.superstep_limit", iterationCount);
      }
    }
    input.addFields(request, "run.input");
    return request
        .setParameters(parameters)
        .setField("run.output_format", outputFormat)
        .setField("run.top_count", topCount)
        .setField("run.program.seed", seed)
        .setField("run.checkpoint_interval", checkpointInterval)
        .setField(
            "run.recovery_strategy", recoveryStrategy.toUpperCase(Locale.ROOT).replace('-', '_'))
        .setField("run.routing", routing.toUpperCase(Locale.ROOT))
        .setField("run.min_workers", minWorkerCount)
        .setField("run.min_superstep_ms", minSuperstepMillis);
  }

  private Map<String, String> collectParameters() {
    Map<String, String> parameters = new TreeMap<>();
    if (tolerance != null) {
      checkUsage(
          tolerance > 0 && Double.isFinite(tolerance),
          "--tolerance must be positive and finite, but is " + tolerance);
      parameters.put("tolerance", tolerance.toString());
    }
    if (damping != null) {
      checkUsage(
          damping >= 0 && damping < 1,
          "--damping must be at least 0 and below 1, but is " + damping);
      parameters.put("damping", damping.toString());
    }
    if (!sourceLists.isEmpty()) {
      parameters.put("source", String.join(",", sourceLists));
    }
    if (isWeighted) {
      parameters.put("weighted", "true");
    }
    namedParameters.forEach(
        (key, value) ->
            checkUsage(parameters.put(key, value) == null, "--param " + key + " repeats --" + key));
    return parameters;
  }

  private String resolveAlgorithm(String name, Map<String, String> parameters) {
    checkUsage(
        jar == null && className == null, "--jar and --class do not apply to a built-in algorithm");
    Set<String> names = PARAMETER_NAMES.get(name);
    if (names == null) {
      throw new UsageException(
          "unknown algorithm '"
              + name
              + "'; choose one of "
              + new TreeSet<>(PARAMETER_NAMES.keySet()));
    }
    parameters
        .keySet()
        .forEach(
            key ->
                checkUsage(
                    names.contains(key),
                    (namedParameters.containsKey(key) ? "--param " : "--")
                        + key
                        + " does not apply to "
                        + name));
    checkUsage(
        parameters.containsKey("source") || !Set.of("sssp", "bfs").contains(name),
        name + " requires --source");
    return Algorithms.findProgramClass(name).orElseThrow().getName();
  }

  private String resolveJarClass() throws IOException {
    if (jar == null || className == null) {
      throw new UsageException("give an ALGORITHM, or both --jar and --class");
    }

    try (ZipFile archive = new ZipFile(jar.toFile())) {
      if (archive.getEntry(className.replace('.', '/') + ".class") == null) {
        throw new LorvikException(jar + " has no class " + className);
      }
    } catch (ZipException exception) {
      throw new LorvikException(jar + " is not a jar: " + exception.getMessage(), exception);
    }
    return className;
  }
}
