package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkUsage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.algorithms.HarmonicCentrality;
import org.lorvik.algorithms.louvain.Louvain;
import org.lorvik.client.JobRequest;
import org.lorvik.client.LorvikException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@code lorvik run} that select a program and set its parameters. */
final class ProgramOptions {
  /** The options that are parameters of each built-in algorithm. */
  private static final Map<String, Set<String>> PARAMETER_NAMES =
      Map.of(
          "pagerank",
          Set.of("iterations", "tolerance", "damping", "source", "weighted"),
          "cdlp",
          Set.of("iterations"),
          "louvain",
          Set.of("resolution"),
          "sssp",
          Set.of("source", "predecessors"),
          "bfs",
          Set.of("source", "predecessors"),
          "wcc",
          Set.of(),
          "harmonic",
          Set.of("registers", "iterations"),
          "scc",
          Set.of("sequential_size"));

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
      description =
          "pagerank, sssp, cdlp (label propagation), louvain, wcc, scc, bfs or harmonic"
              + " (centrality).")
  private @Nullable String algorithm;

  @Option(
      names = "--iterations",
      paramLabel = "N",
      converter = Converters.NonNegativeInteger.class,
      description =
          "pagerank, cdlp and a jar's program that reads the parameter 'iterations': run N"
              + " iterations. harmonic: ignore distances above N. Others: fail if N supersteps are"
              + " not enough.")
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
      names = "--resolution",
      paramLabel = "R",
      description = "louvain: a larger value gives smaller communities. Default: 1.")
  private @Nullable Double resolution;

  @Option(
      names = "--registers",
      paramLabel = "N",
      description =
          "harmonic: a power of 2 from 16 to 65536. Four times as many halve the error, and take"
              + " longer. Default: "
              + HarmonicCentrality.DEFAULT_REGISTER_COUNT
              + ".")
  private @Nullable Integer registerCount;

  @Option(
      names = "--source",
      paramLabel = "ID[,ID...]",
      description =
          "sssp and bfs: the source vertices, required. pagerank: personalise the ranks to these"
              + " vertices. Write a comma in an id as '\\,'.")
  private List<String> sourceLists = new ArrayList<>();

  @Mixin private TableOptions tables = new TableOptions();

  @Option(
      names = "--weighted",
      description = "pagerank: divide a rank in proportion to the edge weights.")
  private boolean isWeighted;

  @Option(
      names = "--predecessors",
      description = "sssp and bfs: add a column with the previous vertex on a shortest path.")
  private boolean hasPredecessors;

  @Option(names = "--jar", paramLabel = "FILE", description = "A local jar with a vertex program.")
  @Nullable Path jar;

  @Option(
      names = "--class",
      paramLabel = "NAME",
      description = "The vertex program's class in the jar.")
  private @Nullable String className;

  @Option(
      names = "--param",
      paramLabel = "KEY=VALUE",
      description = "A parameter of the program. Repeatable.")
  private List<String> parameterArguments = new ArrayList<>();

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The seed of the program's random numbers. Default: 0.")
  private long seed;

  JobRequest createRequest(String inputLocation, String outputLocation) throws IOException {
    Map<String, String> parameters = collectParameters();
    String programClass =
        algorithm != null ? resolveAlgorithm(algorithm, parameters) : resolveJarClass();
    JobRequest request = JobRequest.createRun(programClass, inputLocation, outputLocation);
    checkUsage(
        !tables.hasSourceFile() || sourceLists.isEmpty(), "give either --source or --source-file");
    tables.addFields(request);
    if (iterationCount != null) {
      if (algorithm != null
          && PARAMETER_NAMES.getOrDefault(algorithm, Set.of()).contains("iterations")) {
        checkUsage(
            parameters.put("iterations", iterationCount.toString()) == null,
            "--param iterations repeats --iterations");
      } else if (algorithm == null && !parameters.containsKey("iterations")) {
        request.setField("run.program.iterations", iterationCount);
      } else {
        checkUsage(
            iterationCount > 0, "--iterations must be positive when it is a superstep limit");
        request.setField("run.superstep_limit", iterationCount);
      }
    }
    return request.setParameters(parameters).setField("run.program.seed", seed);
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
    if (resolution != null) {
      checkUsage(
          resolution >= 0 && resolution <= Louvain.MAX_RESOLUTION,
          "--resolution must be between 0 and 1e12, but is " + resolution);
      parameters.put("resolution", resolution.toString());
    }
    if (registerCount != null) {
      checkUsage(
          HarmonicCentrality.isValidRegisterCount(registerCount),
          "--registers must be a power of 2 between 16 and 65536, but is " + registerCount);
      parameters.put("registers", registerCount.toString());
    }
    if (!sourceLists.isEmpty()) {
      parameters.put("source", String.join(",", sourceLists));
    }
    if (isWeighted) {
      parameters.put("weighted", "true");
    }
    if (hasPredecessors) {
      parameters.put("predecessors", "true");
    }
    parseNamedParameters()
        .forEach(
            (key, value) ->
                checkUsage(
                    parameters.put(key, value) == null, "--param " + key + " repeats --" + key));
    return parameters;
  }

  private Map<String, String> parseNamedParameters() {
    return InputOptions.parseOptions("--param", parameterArguments);
  }

  private String resolveAlgorithm(String name, Map<String, String> parameters) {
    checkUsage(
        jar == null && className == null, "--jar and --class do not apply to a built-in algorithm");
    Set<String> names = PARAMETER_NAMES.get(name);
    if (names == null) {
      throw new UsageException(
          "unknown algorithm '" + name + "'; choose one of " + Algorithms.getNames());
    }
    parameters
        .keySet()
        .forEach(
            key ->
                checkUsage(
                    names.contains(key),
                    (parseNamedParameters().containsKey(key) ? "--param " : "--")
                        + key
                        + " does not apply to "
                        + name));
    tables.checkAlgorithm(name, names.contains("source"));
    checkUsage(
        parameters.containsKey("source")
            || tables.hasSourceFile()
            || !Set.of("sssp", "bfs").contains(name),
        name + " requires --source or --source-file");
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
