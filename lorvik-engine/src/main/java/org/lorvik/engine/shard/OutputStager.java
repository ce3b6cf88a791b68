package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.StagedDirectory;
import org.lorvik.formats.ResultWriter;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/** Writes one file per partition, so that the files' names and bytes ignore the placement. */
final class OutputStager {
  private static final int MIN_DIGIT_COUNT = 5;

  private OutputStager() {}

  static StagedDirectory writePartitions(
      JobContext context, List<Partition> partitions, String directory) {
    List<Partition> nonEmpty =
        partitions.stream().filter(each -> each.getTopology().getVertexCount() > 0).toList();
    int digitCount =
        Math.max(MIN_DIGIT_COUNT, Integer.toString(context.graph.getPartitionCount()).length());
    List<String> names =
        nonEmpty.stream()
            .map(
                partition ->
                    String.format(
                        Locale.ROOT,
                        "part-%0" + digitCount + "d",
                        partition.getTopology().getPartition()))
            .toList();
    context.runLoop(
        nonEmpty.size(),
        (_, index) -> writeFile(context, nonEmpty.get(index), directory + "/" + names.get(index)));
    return StagedDirectory.newBuilder().setLocation(directory).addAllFileNames(names).build();
  }

  private static void writeFile(JobContext context, Partition partition, String location)
      throws IOException {
    long columnBytes = (long) partition.getTopology().getVertexCount() * Long.BYTES;
    long ids = partition.getTopology().getVertices().getIdsAddress();
    try (StorageOutput output = context.storage.createFile(location, Durability.DURABLE)) {
      ResultWriter.writeRows(
          output,
          NativeMemory.getSegment(ids, columnBytes),
          NativeMemory.getSegment(partition.getColumnAddress(0), columnBytes),
          context.schema.isOutputDouble());
      output.commit();
    }
  }
}
