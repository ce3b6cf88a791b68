package org.lorvik.engine.preparation.derived.export;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.MappedEdges;
import org.lorvik.engine.preparation.derived.scan.SortedIds;
import org.lorvik.engine.preparation.derived.scan.StringEdges;
import org.lorvik.engine.preparation.derived.scan.VertexLookup;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.output.OutputFormat;
import org.lorvik.formats.output.ResultWriter;
import org.lorvik.storage.VerifiedOutput;

/**
 * Writes one file of edges per task. A further task writes the vertices without edges, if there are
 * any.
 */
public final class EdgeExportStage implements DerivationStage {
  private static final String VERTEX_FILE_NAME = "_vertices";
  private static final int MIN_EDGES_PER_FILE = 1 << 21;
  private static final int MAX_FILE_COUNT = 4096;
  private static final Pattern PLAIN_SHELL_WORD = Pattern.compile("[\\w@%+=:,./-]+");

  private interface RowProducer {
    void addRows(RowBuffer rows) throws IOException;
  }

  /** Returns each file's first edge, and then the edge count. They depend only on the graph. */
  public static List<Long> divideEdges(StoredGraph graph) {
    return DerivationTask.divideItems(
        graph.getEdgeCount(),
        Math.clamp(graph.getEdgeCount() / MIN_EDGES_PER_FILE, 1, MAX_FILE_COUNT));
  }

  @Override
  public void runTask(DerivationTask task) throws IOException {
    int file = task.task.getTaskIndex();
    StoredGraph graph = task.getGraph();
    if (file < task.task.getTaskCount() - 1) {
      List<String> names =
          graph.isWeighted() ? List.of("source", "target", "weight") : List.of("source", "target");
      String name =
          String.format(Locale.ROOT, "part-%05d%s", file, getFormat(task).getFileExtension());
      writeFile(
          task,
          name,
          names,
          task.stage.getFirstEdges(file + 1) - task.stage.getFirstEdges(file),
          rows -> addEdges(task, rows));
    } else if (task.stage.getData().getIsolatedRunsCount() > 0) {
      writeFile(
          task,
          VERTEX_FILE_NAME,
          List.of("id"),
          graph.getVertexCount(),
          rows -> addIsolatedVertices(task, rows));
    }
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    StoredGraph graph = planner.getGraph();
    OutputManifest.Builder output =
        OutputManifest.newBuilder()
            .addAllDirectories(results.getStagedDirectoriesList())
            .putSummary("id_type", graph.getIdType().getName())
            .putSummary("vertex_count", Long.toString(graph.getVertexCount()))
            .putSummary("edge_count", Long.toString(graph.getEdgeCount()))
            .putSummary(
                "import_command",
                listImportArguments(planner).stream()
                    .map(EdgeExportStage::quoteForShell)
                    .collect(Collectors.joining(" ")));
    return new NextStep.Finish(StagePlan.newBuilder().setOutput(output).build());
  }

  private static OutputFormat getFormat(DerivationTask task) {
    return OutputFormat.parseName(task.step.getEdgeList().getOutputFormat());
  }

  private static void writeFile(
      DerivationTask task,
      String name,
      List<String> columnNames,
      long maxRowCount,
      RowProducer producer)
      throws IOException {
    TaskContext context = task.task.getContext();
    String directory = context.locations().stagingDirectory() + "/" + context.attemptName();
    try (VerifiedOutput output = new VerifiedOutput(context.storage(), directory + "/" + name)) {
      ResultWriter.writeRowGroups(
          output,
          columnNames,
          new RowBuffer(task.getGraph(), columnNames.size(), (_, _, _) -> {}).getColumns(),
          maxRowCount,
          sink -> {
            RowBuffer rows = new RowBuffer(task.getGraph(), columnNames.size(), sink);
            producer.addRows(rows);
            rows.flushRows();
          },
          // A header could equal a vertex's id.
          name.equals(VERTEX_FILE_NAME) && getFormat(task) == OutputFormat.CSV
              ? OutputFormat.TSV
              : getFormat(task),
          /* quotesNullWords= */ true);
      output.commit();
      task.output
          .addStagedDirectoriesBuilder()
          .setLocation(directory)
          .addFileNames(name)
          .addFileSizes(output.getSize());
    }
  }

  private static void addEdges(DerivationTask task, RowBuffer rows) throws IOException {
    if (VertexLookup.usesStrings(task)) {
      StringEdges.scanEdges(
          task,
          (edges, index, source, target) -> rows.addRow(source, target, edges.weights[index]));
      return;
    }
    MappedEdges.scanEdges(
        task,
        DerivationTask.INPUT,
        edges -> {
          for (int index = 0; index < edges.count; index++) {
            rows.addRow(edges.keys[index], edges.values[index], edges.weights[index]);
          }
        });
  }

  private static void addIsolatedVertices(DerivationTask task, RowBuffer rows) throws IOException {
    boolean usesStrings = VertexLookup.usesStrings(task);
    try (SortedIds ids = new SortedIds(task.getGraph())) {
      for (SortedRun run : task.stage.getData().getIsolatedRunsList()) {
        task.readBatches(
            List.of(run),
            0,
            Long.MAX_VALUE,
            vertices -> {
              for (int index = 0; index < vertices.count; index++) {
                if (usesStrings) {
                  rows.addRow(ids.getKey(vertices.values[index]), new byte[0], 0);
                } else {
                  rows.addRow(vertices.values[index], 0, 0);
                }
              }
            });
      }
    }
  }

  /** The options leave nothing to detection, which could misread ids such as 007, #a or source. */
  private static List<String> listImportArguments(DerivationTask planner) {
    StoredGraph graph = planner.getGraph();
    String location = planner.task.getContext().spec().getOutputLocation();
    boolean hasVertexFile = planner.stage.getData().getIsolatedRunsCount() > 0;
    List<String> arguments = new ArrayList<>(List.of("lorvik", "import", "--input", location));
    if (hasVertexFile) {
      arguments.addAll(List.of("--vertex-file", location + "/" + VERTEX_FILE_NAME));
    }
    if (graph.isUndirected()) {
      arguments.add("--undirected");
    }
    OutputFormat format = getFormat(planner);
    List<String> options = new ArrayList<>();
    if (!graph.isUndirected() && planner.step.getHasPairedSelfLoops()) {
      options.add(InputOptions.DECLARE_UNDIRECTED + "=true");
    }
    if (format != OutputFormat.PARQUET && graph.isWeighted()) {
      options.add("weight_column=3");
    }
    if (format != OutputFormat.PARQUET && graph.getDictionary() != null) {

      options.addAll(
          List.of(
              "id_type=string", "comments=false", "quotes=doubled", "trim=false", "header=false"));
      // An edge may equal the header, so that is skipped like a title.
      options.addAll(
          format == OutputFormat.CSV
              ? List.of("delimiter=,", "skip_lines=1")
              : List.of("delimiter=tab"));
      if (hasVertexFile) {
        options.addAll(List.of("vertex_delimiter=tab", "vertex_header=false"));
      }
    }
    options.forEach(option -> arguments.addAll(List.of("--input-option", option)));
    arguments.addAll(List.of("--output", "GRAPH"));
    return arguments;
  }

  private static String quoteForShell(String word) {
    return PLAIN_SHELL_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
