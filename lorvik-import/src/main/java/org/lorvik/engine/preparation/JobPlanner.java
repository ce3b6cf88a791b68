package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.Collections;
import org.lorvik.engine.graph.ManifestFile;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.generate.GenerateStage;
import org.lorvik.engine.preparation.read.InputSplits;
import org.lorvik.engine.preparation.read.PartitionSampler;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.engine.proto.VertexOrder;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Checks a job's input and options, and plans its first stage. */
final class JobPlanner {
  private static final String GRAPH_FILE_PATTERN = "graph-(ids|edges)-\\d{5}-[0-9a-f]{16}-.*";

  private JobPlanner() {}

  static NextStep planFirstStage(PreparationTask planner) throws IOException {
    TaskContext context = planner.getContext();
    JobSpec spec = context.spec();
    InputSpec input = PreparationTask.getInput(spec);
    int partitionCount = input.getPartitionCount();
    if (partitionCount < 0 || partitionCount > PartitionSampler.MAX_PARTITION_COUNT) {
      throw new JobFailedException(
          "--partitions must be between 1 and %d, but is %d"
              .formatted(PartitionSampler.MAX_PARTITION_COUNT, partitionCount));
    }

    if (spec.hasGenerate()) {
      return GenerateStage.planGeneration(context);
    }
    Storage storage = context.storage();
    ManifestReference reference =
        Manifests.createSharedReference(StoredGraph.GRAPH_NAME, input.getLocation());
    // GraphInput reports a missing input: some formats name their files by a common prefix.
    if (!storage.getStatus(input.getLocation()).map(FileStatus::isDirectory).orElse(false)) {
      return InputSplits.planImport(context, input);
    }
    if (storage.getStatus(reference.getLocation()).isEmpty()) {
      if (storage.listByPrefix(input.getLocation(), "graph-").stream()
          .anyMatch(file -> file.getName().matches(GRAPH_FILE_PATTERN))) {
        throw new JobFailedException(
            "file " + reference.getLocation() + " is missing; import the graph again");
      }
      return InputSplits.planImport(context, input);
    }
    if (!spec.hasRun()) {
      throw new JobFailedException("input " + input.getLocation() + " is already a stored graph");
    }
    ManifestFile manifestFile = ManifestFile.readFile(storage, reference.getLocation());
    GraphManifest manifest = manifestFile.manifest();
    checkStoredOptions(input, manifest);
    return LayoutPlanner.planLayouts(
        planner,
        GraphDescriptor.newBuilder()
            .setGraphIdentity(manifest.getGraphIdentity())
            .addManifests(reference.toBuilder().setChecksum(manifestFile.checksum()))
            .build());
  }

  private static void checkStoredOptions(InputSpec input, GraphManifest manifest) {
    GraphProperties properties = manifest.getProperties();
    boolean isClustered = StoredGraph.isClustered(manifest);
    String conflict;
    int partitionCount = properties.getFirstVertexIdsCount();
    if (input.getPartitionCount() != 0 && input.getPartitionCount() != partitionCount) {
      conflict =
          "has %d partitions, but --partitions is %d"
              .formatted(partitionCount, input.getPartitionCount());
    } else if (input.getUndirected() && !properties.getUndirected()) {
      conflict = "is directed, but --undirected is set";
    } else if (isClustered && input.getVertexOrder() == VertexOrder.VERTEX_ORDER_ID) {
      conflict = "is clustered, but --vertex-order is id";
    } else if (!isClustered && input.getVertexOrder() == VertexOrder.VERTEX_ORDER_CLUSTERED) {
      conflict = "is in id order, but --vertex-order is clustered";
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
}
