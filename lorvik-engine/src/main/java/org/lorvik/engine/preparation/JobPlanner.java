package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationSplit;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.formats.input.GraphInput;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Checks a job's locations and options, and plans its first stage. */
final class JobPlanner {
  private static final long MAX_SPLIT_BYTES = 256 << 20;
  private static final int SPLITS_PER_TASK = 8;
  private static final int ESTIMATED_BYTES_PER_EDGE = 12;

  private static final String GRAPH_FILE_PATTERN = "graph-(ids|edges)-\\d{5}-[0-9a-f]{16}-.*";

  private JobPlanner() {}

  static NextStep planFirstStage(TaskContext context) throws IOException {
    JobSpec spec = context.spec();
    InputSpec input = InputStage.getInput(spec);
    int partitionCount = input.getPartitionCount();
    if (partitionCount < 0 || partitionCount > PartitionSampler.MAX_PARTITION_COUNT) {
      throw new JobFailedException(
          "--partitions must be between 1 and %d, but is %d"
              .formatted(PartitionSampler.MAX_PARTITION_COUNT, partitionCount));
    }
    OutputValidator.validateOutput(context);
    if (spec.hasGenerate()) {
      return GenerateStage.planGeneration(context);
    }
    Storage storage = context.storage();
    ManifestReference reference =
        Manifests.createSharedReference(StoredGraph.GRAPH_NAME, input.getLocation());
    // GraphInput reports a missing input: some formats name their files by a common prefix.
    if (!storage.getStatus(input.getLocation()).map(FileStatus::isDirectory).orElse(false)) {
      return planImport(context, input);
    }
    if (storage.getStatus(reference.getLocation()).isEmpty()) {
      if (storage.listDirectory(input.getLocation()).stream()
          .anyMatch(file -> file.getName().matches(GRAPH_FILE_PATTERN))) {
        throw new JobFailedException(
            "file " + reference.getLocation() + " is missing; import the graph again");
      }
      return planImport(context, input);
    }
    if (!spec.hasRun()) {
      throw new JobFailedException("input " + input.getLocation() + " is already a stored graph");
    }
    GraphManifest manifest = StoredGraph.readManifest(storage, reference.getLocation());
    checkStoredOptions(input, manifest.getProperties());
    return LayoutPlanner.planLayouts(
        context,
        GraphDescriptor.newBuilder()
            .setGraphIdentity(manifest.getGraphIdentity())
            .addManifests(reference)
            .build());
  }

  private static void checkStoredOptions(InputSpec input, GraphProperties properties) {
    String conflict;
    int partitionCount = properties.getFirstVertexIdsCount();
    if (input.getPartitionCount() != 0 && input.getPartitionCount() != partitionCount) {
      conflict =
          "has %d partitions, but --partitions is %d"
              .formatted(partitionCount, input.getPartitionCount());
    } else if (input.getUndirected() && !properties.getUndirected()) {
      conflict = "is directed, but --undirected is set";
    } else if (!input.getVertexFileLocation().isEmpty()) {
      conflict = "has fixed vertices, but --vertex-file is set";
    } else if (input.getOptionsCount() > 0) {
      conflict =
          "is already parsed, but the input option %s is set"
              .formatted(Collections.min(input.getOptionsMap().keySet()));
    } else {
      return;
    }
    throw new JobFailedException(
        "the stored graph %s %s; omit the option or import the graph again"
            .formatted(input.getLocation(), conflict));
  }

  private static NextStep planImport(TaskContext context, InputSpec input) throws IOException {
    List<InputSplit> splits = planSplits(context.storage(), input, MAX_SPLIT_BYTES);
    long totalBytes = splits.stream().mapToLong(InputSplit::length).sum();
    long edgeCount = totalBytes / ESTIMATED_BYTES_PER_EDGE;
    int taskCount = TaskBounds.chooseTaskCount(context, edgeCount);
    long splitBytes = totalBytes / ((long) taskCount * SPLITS_PER_TASK) + 1;
    if (taskCount > 1 && splitBytes < MAX_SPLIT_BYTES) {
      splits = planSplits(context.storage(), input, splitBytes);
    }
    boolean hasStringIds =
        !splits.isEmpty() && GraphInput.getIdType(splits.getFirst()) == IdType.STRING;
    PreparationState.Builder state =
        PreparationState.newBuilder()
            .setPhase(
                hasStringIds ? PreparationPhase.READ_STRING_INPUT : PreparationPhase.READ_INPUT)
            .setEdgeCount(edgeCount)
            .setSmallIdLimit(IdBitmap.chooseIdLimit(context, edgeCount));
    for (InputSplit split : splits) {
      state.addSplits(
          PreparationSplit.newBuilder()
              .setLocation(split.location())
              .setOffset(split.offset())
              .setLength(split.length())
              .setFormat(split.format()));
    }
    return TaskBounds.assignTasks(
        context, state, splits.size(), index -> state.getSplits(index).getLength());
  }

  private static List<InputSplit> planSplits(Storage storage, InputSpec input, long splitBytes)
      throws IOException {
    Map<String, String> options = new HashMap<>(input.getOptionsMap());
    if (input.getUndirected()) {
      options.put("undirected", "true");
    }
    List<InputSplit> splits =
        new ArrayList<>(
            GraphInput.planSplits(storage, input.getLocation(), false, options, splitBytes));
    if (!input.getVertexFileLocation().isEmpty()) {
      if (!splits.isEmpty()) {
        options.put("id_type", GraphInput.getIdType(splits.getFirst()).getName());
      }
      splits.addAll(
          GraphInput.planSplits(storage, input.getVertexFileLocation(), true, options, splitBytes));
    }
    return splits;
  }
}
