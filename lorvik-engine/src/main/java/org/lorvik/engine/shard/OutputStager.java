package org.lorvik.engine.shard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.job.TopValues;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.StagedDirectory;
import org.lorvik.engine.proto.TopValue;
import org.lorvik.formats.OutputFormat;
import org.lorvik.formats.ResultColumn;
import org.lorvik.formats.ResultWriter;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/** Writes one file per partition, so that the files' names and bytes ignore the placement. */
final class OutputStager {
  private static final int MIN_DIGIT_COUNT = 5;

  /** Bounds the size of the replicated job status. */
  private static final int MAX_TOP_TEXT_LENGTH = 500;

  private final JobContext context;
  private final OutputFormat format;

  OutputStager(JobContext context) {
    this.context = context;
    format = OutputFormat.parseName(context.run.getOutputFormat());
  }

  OutputManifest writePartitions(List<Partition> partitions, String directory) {
    List<Partition> nonEmpty =
        partitions.stream().filter(each -> each.getTopology().getVertexCount() > 0).toList();
    List<String> names = nonEmpty.stream().map(this::getFileName).toList();
    List<TopCollector> collectors =
        Stream.generate(
                () -> new TopCollector(context.run.getTopCount(), context.schema.isOutputDouble()))
            .limit(context.executor.getThreadCount())
            .toList();
    context.runStorageLoop(
        directory,
        nonEmpty.size(),
        (_, index) -> writeFile(nonEmpty.get(index), directory + "/" + names.get(index)));
    context.runLoop(
        nonEmpty.size(),
        (threadIndex, index) -> collectors.get(threadIndex).addPartition(nonEmpty.get(index)));
    List<TopValue> rows = collectors.stream().flatMap(each -> each.getRows().stream()).toList();
    return OutputManifest.newBuilder()
        .addDirectories(StagedDirectory.newBuilder().setLocation(directory).addAllFileNames(names))
        .putSummary("id_type", context.graph.getIdType().getName())
        .addAllTopValues(
            TopValues.selectLargest(rows, context.run.getTopCount()).stream()
                .map(this::addText)
                .toList())
        .build();
  }

  private String getFileName(Partition partition) {
    int digitCount =
        Math.max(MIN_DIGIT_COUNT, Integer.toString(context.graph.getPartitionCount()).length());
    return String.format(
        Locale.ROOT,
        "part-%0" + digitCount + "d%s",
        partition.getTopology().getPartition(),
        format.getFileExtension());
  }

  private void writeFile(Partition partition, String location) throws IOException {
    long columnBytes = (long) partition.getTopology().getVertexCount() * Long.BYTES;
    long ids = partition.getTopology().getVertices().getIdsAddress();
    try (StorageOutput output = context.storage.createFile(location, Durability.DURABLE)) {
      ResultWriter.writeRows(
          output,
          createIdColumn(NativeMemory.getSegment(ids, columnBytes)),
          createValueColumn(NativeMemory.getSegment(partition.getColumnAddress(0), columnBytes)),
          format);
      output.commit();
    }
  }

  private TopValue addText(TopValue row) {
    long bits = TopCollector.convertSortKey(row.getSortKey(), context.schema.isOutputDouble());
    try {
      return row.toBuilder()
          .setId(truncateText(createIdColumn(MemorySegment.NULL).formatValue(row.getVertexId())))
          .setValue(truncateText(createValueColumn(MemorySegment.NULL).formatValue(bits)))
          .build();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private ResultColumn createIdColumn(MemorySegment ids) {
    StringDictionary dictionary = context.graph.getDictionary();
    return dictionary == null
        ? new ResultColumn.Longs(ids)
        : new ResultColumn.Strings(ids, dictionary::readStrings);
  }

  private ResultColumn createValueColumn(MemorySegment values) {
    if (context.schema.isOutputVertexId()) {
      return createIdColumn(values);
    }
    return context.schema.isOutputDouble()
        ? new ResultColumn.Doubles(values)
        : new ResultColumn.Longs(values);
  }

  private static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_TOP_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_TOP_TEXT_LENGTH)) + "...";
  }
}
