package org.lorvik.engine.http;

import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.proto.JobSpec;

/** Lists the fields of a job's specification that are set, for the job's status. */
final class JobOptions {
  private JobOptions() {}

  /** Returns the values by their path in the action, without those that the status already has. */
  static Map<String, String> listOptions(JobSpec spec) {
    JobSpec.Builder rest = spec.toBuilder();
    Map<String, String> options = new TreeMap<>();
    if (spec.hasRun()) {
      rest.getRunBuilder().getInputBuilder().clearLocation();
      rest.getRunBuilder().getProgramBuilder().clearClassName().clearParameters();
      addFields(options, "", rest.getRun());
    }
    addFields(options, "", spec.getImportGraph().toBuilder().clearLocation().build());
    addFields(options, "", spec.getGenerate());
    addFields(options, "", spec.getContractGraph().toBuilder().clearLocation().build());
    addFields(options, "", spec.getUpdateGraph().toBuilder().clearLocation().build());
    addFields(options, "", spec.getExportGraph().toBuilder().clearLocation().build());
    for (String name : List.of("checkpoint_interval", "peer_checkpoint_interval")) {
      options.replace(name, Integer.toString(CheckpointIntervals.AUTOMATIC), "auto");
    }
    return options;
  }

  private static void addFields(Map<String, String> options, String prefix, Message message) {
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              String path = prefix + field.getName();
              if (field.isMapField()) {
                for (Object element : (List<?>) value) {
                  MapEntry<?, ?> entry = (MapEntry<?, ?>) element;
                  options.put(path + "." + entry.getKey(), entry.getValue().toString());
                }
              } else if (value instanceof Message child) {
                addFields(options, path + ".", child);
              } else {
                options.put(path, value.toString());
              }
            });
  }
}
