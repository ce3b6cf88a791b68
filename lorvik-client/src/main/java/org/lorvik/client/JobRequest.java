package org.lorvik.client;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;

/**
 * A job to submit. Submitting one instance twice runs it once, because it keeps its submission key.
 * A location is an absolute path or has a scheme, such as {@code file:/data/edges.txt}.
 */
public final class JobRequest {
  public static final List<String> RECOVERY_STRATEGIES =
      List.of("planned", "standby", "even-scatter", "one-replacement", "global-rollback");

  private final JsonObject json = new JsonObject();

  private JobRequest(String outputLocation) {
    json.addProperty("submission_key", UUID.randomUUID().toString());
    json.addProperty("output_location", outputLocation);
  }

  /** Runs the vertex program {@code className} on an edge list or a stored graph. */
  public static JobRequest createRun(
      String className, String inputLocation, String outputLocation) {
    return new JobRequest(outputLocation)
        .setField("run.program.class_name", className)
        .setField("run.input.location", inputLocation);
  }

  /** Merges the vertices of a stored graph that have the same {@code host} or {@code domain}. */
  public static JobRequest createContraction(
      String graphLocation, String by, String outputLocation) {
    return new JobRequest(outputLocation)
        .setField("contract_graph.location", graphLocation)
        .setField("contract_graph.by", by);
  }

  /** Merges the vertices of a stored graph that have the same label in a table. */
  public static JobRequest createMappedContraction(
      String graphLocation, String mappingLocation, String outputLocation) {
    return new JobRequest(outputLocation)
        .setField("contract_graph.location", graphLocation)
        .setField("contract_graph.mapping.location", mappingLocation);
  }

  /**
   * Writes a stored graph with the changes of {@link #setAddedEdges} and {@link #setRemovedEdges}.
   */
  public static JobRequest createUpdate(String graphLocation, String outputLocation) {
    return new JobRequest(outputLocation).setField("update_graph.location", graphLocation);
  }

  /**
   * Writes a stored graph as an edge list in the format {@code tsv}, {@code csv} or {@code
   * parquet}.
   */
  public static JobRequest createExport(
      String graphLocation, String format, String outputLocation) {
    return new JobRequest(outputLocation)
        .setField("export_graph.location", graphLocation)
        .setField("export_graph.output_format", format);
  }

  /** Converts an edge list to a stored graph, or filters or repartitions a stored graph. */
  public static JobRequest createImport(String inputLocation, String outputLocation) {
    return new JobRequest(outputLocation).setField("import_graph.location", inputLocation);
  }

  /**
   * Generates a graph of the model {@code web}, {@code rmat}, {@code hub}, {@code grid}, {@code
   * crawl}, {@code frontier}, {@code hosts} or {@code road}.
   */
  public static JobRequest createGenerate(
      String model, long vertexCount, long edgeCount, String outputLocation) {
    return new JobRequest(outputLocation)
        .setField("generate.model", model)
        .setField("generate.vertex_count", vertexCount)
        .setField("generate.edge_count", edgeCount);
  }

  /** Sets a label that the job's status shows. */
  public JobRequest setName(String name) {
    return setField("name", name);
  }

  /** Makes the job preempt those with a lower priority. The default is 0. */
  public JobRequest setPriority(int priority) {
    return setField("priority", priority);
  }

  /** Limits the job to {@code count} workers, so that other jobs can run on the rest. */
  public JobRequest setMaxWorkers(int count) {
    return setField("max_workers", count);
  }

  /** Makes a submission return the job that has this key already. The default is a random key. */
  public JobRequest setSubmissionKey(String key) {
    return setField("submission_key", key);
  }

  /** Sets the vertex program's parameters. */
  public JobRequest setParameters(Map<String, String> parameters) {
    return setField("run.program.parameters", parameters);
  }

  /** Sets an option of the input of a run or an import, such as {@code filter}. */
  public JobRequest setInputOption(String name, String value) {
    return setField(getInputPath() + ".options." + name, value);
  }

  /** Sets whether a run or an import reverses every edge of its input. */
  public JobRequest setReverse(boolean isReversed) {
    return setField(getInputPath() + ".reverse", isReversed);
  }

  /** Sets the edges that an update adds, and their input options. */
  public JobRequest setAddedEdges(String location, Map<String, String> options) {
    return setField("update_graph.add_edges", Map.of("location", location, "options", options));
  }

  /** Sets the edges that an update removes first, and their input options. */
  public JobRequest setRemovedEdges(String location, Map<String, String> options) {
    return setField("update_graph.remove_edges", Map.of("location", location, "options", options));
  }

  /** Sets the table of source ids, and whether the job may skip those that the graph lacks. */
  public JobRequest setSourceFile(String location, boolean skipsMissingSources) {
    return setField("run.program.source_file.location", location)
        .setField("run.program.skip_missing_sources", skipsMissingSources);
  }

  /** Sets the table from which the program's input columns are read. */
  public JobRequest setVertexValues(String location) {
    return setField("run.program.vertex_values.location", location);
  }

  /** Selects one of {@link #RECOVERY_STRATEGIES}. */
  public JobRequest setRecoveryStrategy(String name) {
    return setField("run.recovery_strategy", name.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  /** Sets the location of the program's jar, as {@link LorvikClient#uploadJar} returns it. */
  public JobRequest setJarLocation(String location) {
    return setField("run.program.jar_location", location);
  }

  /**
   * Sets a field of the HTTP API's job specification by its dotted path, such as {@code
   * run.input.undirected}. The coordinator refuses an unknown field.
   */
  public JobRequest setField(String path, Object value) {
    JsonObject parent = json;
    String[] names = path.split("\\.", -1);
    for (int index = 0; index < names.length - 1; index++) {
      if (!parent.has(names[index])) {
        parent.add(names[index], new JsonObject());
      }
      parent = parent.getAsJsonObject(names[index]);
    }
    parent.add(names[names.length - 1], Json.GSON.toJsonTree(value));
    return this;
  }

  public String toJson() {
    return json.toString();
  }

  private String getInputPath() {
    return json.has("run") ? "run.input" : "import_graph";
  }

  String getSubmissionKey() {
    return json.get("submission_key").getAsString();
  }
}
