package org.lorvik.engine.shard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.graph.OutputFiles;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.job.TopValues;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.StagedDirectory;
import org.lorvik.engine.proto.TopValue;
import org.lorvik.formats.output.OutputFormat;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.formats.output.ResultWriter;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/**
 * Writes a worker's share of the {@link OutputFiles}, whose names and bytes ignore the placement.
 * The owner of a file's first partition writes it.
 */
final class OutputStager {
  private static final int MIN_DIGIT_COUNT = 5;

  /** Bounds the size of the replicated job status. */
  private static final int MAX_TOP_TEXT_LENGTH = 500;

  private final JobContext context;
  private final OutputFormat format;
  private final String directory;
  private final int[] firstPartitions;
  private final NavigableMap<Integer, Partition> ownPartitions = new TreeMap<>();

  OutputStager(JobContext context, List<Partition> partitions, String directory) {
    this.context = context;
    this.directory = directory;
    format = OutputFormat.parseName(context.run.getOutputFormat());
    firstPartitions = OutputFiles.computeFirstPartitions(context.graph.getFirstVertexIndexes());
    partitions.forEach(each -> ownPartitions.put(each.getTopology().getPartition(), each));
  }

  /** The second round writes the files that need rows from the other workers' first round. */
  OutputManifest runRound(boolean isSecondRound) {
    List<Integer> ownFiles =
        IntStream.range(0, getFileCount()).filter(this::isOwnFile).boxed().toList();
    List<Integer> files =
        ownFiles.stream().filter(file -> isSharedFile(file) == isSecondRound).toList();
    List<SortedMap<Integer, Partition>> runs =
        isSecondRound ? List.of() : listRunsForOtherWorkers();
    context.runStorageLoop(
        directory,
        runs.size() + files.size(),
        (_, index) -> {
          if (index < runs.size()) {
            writeRows(runs.get(index));
          } else {
            writeFile(files.get(index - runs.size()));
          }
        });
    if (!isSecondRound) {
      return OutputManifest.getDefaultInstance();
    }
    List<String> names = ownFiles.stream().map(this::getFileName).toList();
    return OutputManifest.newBuilder()
        .addDirectories(StagedDirectory.newBuilder().setLocation(directory).addAllFileNames(names))
        .putAllSummary(context.graph.getProperties().getInputSummaryMap())
        .putSummary("id_type", context.graph.getIdType().getName())
        .addAllTopValues(collectTopValues())
        .build();
  }

  /** Returns each run of own partitions in another worker's output file. */
  private List<SortedMap<Integer, Partition>> listRunsForOtherWorkers() {
    List<SortedMap<Integer, Partition>> runs = new ArrayList<>();
    for (int file = 0; file < getFileCount(); file++) {
      if (isOwnFile(file)) {
        continue;
      }
      ownPartitions
          .subMap(firstPartitions[file], firstPartitions[file + 1])
          .forEach(
              (id, partition) -> {
                if (!ownPartitions.containsKey(id - 1)) {
                  runs.add(new TreeMap<>());
                }
                runs.getLast().put(id, partition);
              });
    }
    return runs;
  }

  private void writeRows(SortedMap<Integer, Partition> run) throws IOException {
    Optional<Integer> first = run.keySet().stream().filter(this::hasVertices).findFirst();
    if (first.isPresent()) {
      try (OutputRows rows = new OutputRows(context.storage, directory)) {
        run.values().forEach(rows::addPartition);
        rows.writeFile(first.get());
      }
    }
  }

  private void writeFile(int file) throws IOException {
    try (OutputRows rows = new OutputRows(context.storage, directory);
        StorageOutput output =
            context.storage.createFile(directory + "/" + getFileName(file), Durability.DURABLE)) {
      for (int id = firstPartitions[file]; id < firstPartitions[file + 1]; ) {
        Partition partition = ownPartitions.get(id);
        if (partition != null) {
          rows.addPartition(partition);
        }
        id =
            partition == null && hasVertices(id)
                ? rows.readFile(id, context.graph.getFirstVertexIndexes())
                : id + 1;
      }
      ResultWriter.writeRows(
          output, createIdColumn(rows.ids), createValueColumn(rows.values), format);
      output.commit();
    }
  }

  private int getFileCount() {
    return firstPartitions.length - 1;
  }

  private boolean isOwnFile(int file) {
    return ownPartitions.containsKey(firstPartitions[file]);
  }

  private boolean isSharedFile(int file) {
    return !IntStream.range(firstPartitions[file], firstPartitions[file + 1])
        .allMatch(ownPartitions::containsKey);
  }

  private boolean hasVertices(int partition) {
    long[] firstIndexes = context.graph.getFirstVertexIndexes();
    return firstIndexes[partition + 1] > firstIndexes[partition];
  }

  private String getFileName(int file) {
    int digitCount = Math.max(MIN_DIGIT_COUNT, Integer.toString(getFileCount()).length());
    return String.format(
        Locale.ROOT, "part-%0" + digitCount + "d%s", file, format.getFileExtension());
  }

  private List<TopValue> collectTopValues() {
    List<Partition> partitions = List.copyOf(ownPartitions.values());
    List<TopCollector> collectors =
        Stream.generate(
                () -> new TopCollector(context.run.getTopCount(), context.schema.isOutputDouble()))
            .limit(context.executor.getThreadCount())
            .toList();
    context.runLoop(
        partitions.size(),
        (threadIndex, index) -> collectors.get(threadIndex).addPartition(partitions.get(index)));
    List<TopValue> rows = collectors.stream().flatMap(each -> each.getRows().stream()).toList();
    return TopValues.selectLargest(rows, context.run.getTopCount()).stream()
        .map(this::addText)
        .toList();
  }

  private TopValue addText(TopValue row) {
    long bits = TopCollector.convertSortKey(row.getSortKey(), context.schema.isOutputDouble());
    try {
      return row.toBuilder()
          .setId(truncateText(createIdColumn(List.of()).formatValue(row.getVertexId())))
          .setValue(truncateText(createValueColumn(List.of()).formatValue(bits)))
          .build();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private ResultColumn createIdColumn(List<MemorySegment> ids) {
    if (context.graph.getProperties().getUnsignedIds()) {
      return new ResultColumn.UnsignedLongs(ids);
    }
    StringDictionary dictionary = context.graph.getDictionary();
    return dictionary == null
        ? new ResultColumn.Longs(ids)
        : new ResultColumn.Strings(ids, dictionary::readStrings, dictionary.getMaxStringBytes());
  }

  private ResultColumn createValueColumn(List<MemorySegment> values) {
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
