package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.Collections;
import java.util.Optional;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.derived.Derivation;
import org.lorvik.engine.preparation.generate.GenerateStage;
import org.lorvik.engine.preparation.read.InputSplits;
import org.lorvik.engine.preparation.read.PartitionSampler;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.StoredInputs;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.VertexOrder;

/** Checks a job's input and options, and plans its first stage. */
final class JobPlanner {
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
    if (!spec.hasRun() && (!spec.hasImportGraph() || input.getReverse())) {
      return Derivation.planJob(planner);
    }
    Optional<GraphDescriptor> graph =
        StoredInputs.findGraph(context.storage(), input.getLocation());
    if (graph.isEmpty()) {
      return InputSplits.planImport(context, input);
    }
    if (!spec.hasRun()) {
      return Derivation.planJob(planner);
    }
    checkStoredOptions(input, planner.openGraph(graph.get()));
    return LayoutPlanner.planLayouts(planner, graph.get());
  }

  private static void checkStoredOptions(InputSpec input, StoredGraph graph) {
    GraphProperties properties = graph.getProperties();
    boolean isClustered = graph.getIdMap().isClustered();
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
