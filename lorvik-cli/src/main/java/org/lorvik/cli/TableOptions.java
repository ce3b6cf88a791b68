package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkUsage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.JobRequest;
import picocli.CommandLine.Option;

/** The options of {@code lorvik run} that join tables to the vertices. */
final class TableOptions {
  @Option(
      names = "--source-file",
      paramLabel = "URI",
      converter = Converters.Location.class,
      description = "Like --source, with any number of ids in text or Parquet files.")
  private @Nullable String sourceFile;

  @Option(
      names = "--skip-missing-sources",
      description = "Run without the ids of --source-file that are not in the graph.")
  private boolean skipsMissingSources;

  @Option(
      names = "--source-file-option",
      paramLabel = "KEY=VALUE",
      description = "How to read --source-file, such as id_column=url. Repeatable.")
  private List<String> sourceFileOptions = new ArrayList<>();

  @Option(
      names = "--vertex-values",
      paramLabel = "URI",
      converter = Converters.Location.class,
      description =
          "A text or Parquet table of values by vertex id, such as an earlier output. pagerank: the"
              + " initial ranks.")
  private @Nullable String vertexValues;

  @Option(
      names = "--vertex-values-option",
      paramLabel = "KEY=VALUE",
      description = "How to read --vertex-values, such as value_columns=score. Repeatable.")
  private List<String> vertexValuesOptions = new ArrayList<>();

  boolean hasSourceFile() {
    return sourceFile != null;
  }

  /** Refuses a table that the built-in {@code algorithm} does not read. */
  void checkAlgorithm(String algorithm, boolean hasSources) {
    checkUsage(sourceFile == null || hasSources, "--source-file does not apply to " + algorithm);
    checkUsage(
        vertexValues == null || algorithm.equals("pagerank"),
        "--vertex-values does not apply to " + algorithm);
  }

  void addFields(JobRequest request) {
    if (sourceFile != null) {
      request
          .setSourceFile(sourceFile, skipsMissingSources)
          .setField(
              "run.program.source_file.options",
              InputOptions.parseOptions("--source-file-option", sourceFileOptions));
    } else {
      checkUsage(!skipsMissingSources, "--skip-missing-sources requires --source-file");
      checkUsage(sourceFileOptions.isEmpty(), "--source-file-option requires --source-file");
    }
    if (vertexValues != null) {
      request
          .setVertexValues(vertexValues)
          .setField(
              "run.program.vertex_values.options",
              InputOptions.parseOptions("--vertex-values-option", vertexValuesOptions));
    } else {
      checkUsage(vertexValuesOptions.isEmpty(), "--vertex-values-option requires --vertex-values");
    }
  }
}
