package org.lorvik.cli;

import java.util.List;
import java.util.Locale;
import org.lorvik.client.JobRequest;
import picocli.CommandLine.Option;

/** The options that divide a new graph into partitions. */
final class PartitionOptions {
  private static final List<String> VERTEX_ORDERS = List.of("auto", "id", "clustered");

  @Option(
      names = "--partitions",
      paramLabel = "P",
      converter = Converters.PositiveInteger.class,
      description = "The partition count. Default: derived from the graph's size.")
  private int partitionCount;

  @Option(
      names = "--vertex-order",
      paramLabel = "ORDER",
      description =
          "id (partitions are id ranges), clustered (linked vertices share a partition) or auto"
              + " (clustered if that reduces traffic). Default: auto.")
  private String vertexOrder = "auto";

  /** Sets the fields under {@code path}. */
  void addFields(JobRequest request, String path) {
    UsageException.checkChoice("--vertex-order", vertexOrder, VERTEX_ORDERS);
    request
        .setField(path + ".partition_count", partitionCount)
        .setField(path + ".vertex_order", "VERTEX_ORDER_" + vertexOrder.toUpperCase(Locale.ROOT));
  }
}
