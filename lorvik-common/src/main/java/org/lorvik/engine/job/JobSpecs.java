package org.lorvik.engine.job;

import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.VertexOrder;

/** The parts that the actions of a {@link JobSpec} share. */
public final class JobSpecs {
  private JobSpecs() {}

  /** Returns the job's input graph, and the options of the graph that it builds. */
  public static InputSpec getInput(JobSpec spec) {
    InputSpec.Builder input = InputSpec.newBuilder();
    return switch (spec.getActionCase()) {
      case RUN -> spec.getRun().getInput();
      case IMPORT_GRAPH, ACTION_NOT_SET -> spec.getImportGraph();
      case GENERATE ->
          input
              .setPartitionCount(spec.getGenerate().getPartitionCount())
              .setVertexOrder(VertexOrder.VERTEX_ORDER_ID)
              .build();
      case CONTRACT_GRAPH ->
          input
              .setLocation(spec.getContractGraph().getLocation())
              .setPartitionCount(spec.getContractGraph().getPartitionCount())
              .setVertexOrder(spec.getContractGraph().getVertexOrder())
              .build();
      case UPDATE_GRAPH ->
          input
              .setLocation(spec.getUpdateGraph().getLocation())
              .putAllOptions(spec.getUpdateGraph().getOptionsMap())
              .build();
      case EXPORT_GRAPH -> input.setLocation(spec.getExportGraph().getLocation()).build();
    };
  }

  /** Returns the action's name in a job's status. */
  public static String getActionName(JobSpec spec) {
    return switch (spec.getActionCase()) {
      case RUN -> "run";
      case GENERATE -> "generate";
      case IMPORT_GRAPH, ACTION_NOT_SET -> "import";
      case CONTRACT_GRAPH -> "contract";
      case UPDATE_GRAPH -> "update";
      case EXPORT_GRAPH -> "export";
    };
  }
}
