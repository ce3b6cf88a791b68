package org.lorvik.engine.shard;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.program.ProgramColumns;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.StagedDirectory;
import org.lorvik.engine.proto.StagedFile;
import org.lorvik.engine.proto.TopValue;
import org.lorvik.formats.output.OutputFormat;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.formats.output.ResultWriter;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;
import org.lorvik.storage.VerifiedOutput;

/** Writes rows to one staging directory, with the job's format and types. Thread-safe. */
final class OutputWriter {
  private static final int MIN_DIGIT_COUNT = 5;

  /** Bounds the size of the replicated job status. */
  private static final int MAX_TOP_TEXT_LENGTH = 500;

  /** A formatting thread may wait for a full write buffer. */
  private static final int EXTRA_PERMIT_COUNT = 2;

  private final Storage storage;
  private final BufferManager bufferManager;
  private final StoredGraph graph;
  private final boolean isOutputDouble;
  private final OutputFormat format;
  private final List<ProgramColumns.Column> columns;
  private final ProgramColumns programColumns;
  private final String directory;
  private final int digitCount;
  private final Map<Integer, Long> sizesByFile = new ConcurrentHashMap<>();

  /**
   * Limits the threads that sort and format, while more wait for their commits. Further threads
   * would starve the JIT compiler, and stay in its slow code. See journal/output-speed.md.
   */
  private final Semaphore formattingPermits;

  OutputWriter(JobContext context, String directory, int fileCount) {
    this.directory = directory;
    storage = context.storage;
    bufferManager = context.bufferManager;
    formattingPermits = new Semaphore(context.executor.getThreadCount() + EXTRA_PERMIT_COUNT);
    graph = context.graph;
    isOutputDouble = context.schema.isOutputDouble();
    programColumns = context.schema.getColumns();
    columns = programColumns.getOutputColumns();
    format = OutputFormat.parseName(context.run.getOutputFormat());
    digitCount = Math.max(MIN_DIGIT_COUNT, Integer.toString(fileCount).length());
  }

  StagedFile writeFile(OutputRows rows) throws IOException {
    String name = getFileName(rows.file);
    acquirePermit(name);
    boolean hasPermit = true;
    try (VerifiedOutput output = new VerifiedOutput(storage, directory + "/" + name)) {
      formatRows(rows, output);
      hasPermit = false;
      formattingPermits.release();
      output.commit();
      sizesByFile.put(rows.file, output.getSize());
    } finally {
      if (hasPermit) {
        formattingPermits.release();
      }
    }
    return StagedFile.newBuilder()
        .setIndex(rows.file)
        .setDirectory(directory)
        .setName(name)
        .setSize(getFileSize(rows.file))
        .build();
  }

  /** Lists {@code files}, and gives {@code topValues} their text. */
  OutputManifest describeOutput(List<Integer> files, List<TopValue> topValues) throws IOException {
    StagedDirectory.Builder staged = StagedDirectory.newBuilder().setLocation(directory);
    files.stream()
        .sorted()
        .forEach(file -> staged.addFileNames(getFileName(file)).addFileSizes(getFileSize(file)));
    OutputManifest.Builder manifest =
        OutputManifest.newBuilder()
            .addDirectories(staged)
            .putAllSummary(graph.getProperties().getInputSummaryMap())
            .putSummary("id_type", graph.getIdType().getName())
            .putSummary("vertex_order", graph.getVertexOrderName());
    for (TopValue row : topValues) {
      long bits = TopCollector.convertSortKey(row.getSortKey(), isOutputDouble);
      manifest.addTopValues(
          row.toBuilder()
              .setId(truncateText(createIdColumn().formatValue(row.getVertexId())))
              .setValue(truncateText(createValueColumn(0).formatValue(bits))));
    }
    return manifest.build();
  }

  private void acquirePermit(String fileName) throws InterruptedIOException {
    try {
      formattingPermits.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "cannot write " + directory + "/" + fileName + ": the thread is interrupted");
    }
  }

  private void formatRows(OutputRows rows, StorageOutput output) throws IOException {
    List<String> names = new ArrayList<>(List.of("id"));
    for (int column = 0; column < columns.size(); column++) {
      names.add(programColumns.getOutputName(column));
    }
    List<ResultColumn> types = createColumns();
    ResultWriter.writeRowGroups(
        output,
        names,
        types,
        rows.rowCount,
        sink -> {
          // A request for memory waits for every open working set. So a thread opens one only after
          // its waits for a permit and for the writer's heap.
          try (var _ = bufferManager.openWorkingSet()) {
            rows.sortRows();
            sink.addRows(types, rows.rowCount, rows::readRows);
          }
        },
        format,
        /* quotesNullWords= */ false);
  }

  /** Returns columns without rows. */
  private List<ResultColumn> createColumns() {
    List<ResultColumn> results = new ArrayList<>(List.of(createIdColumn()));
    for (int column = 0; column < columns.size(); column++) {
      results.add(createValueColumn(column));
    }
    return results;
  }

  private long getFileSize(int file) {
    return Objects.requireNonNull(
        sizesByFile.get(file), () -> getFileName(file) + " is not written");
  }

  private String getFileName(int file) {
    return String.format(
        Locale.ROOT, "part-%0" + digitCount + "d%s", file, format.getFileExtension());
  }

  private ResultColumn createIdColumn() {
    if (graph.getProperties().getUnsignedIds()) {
      return new ResultColumn.UnsignedLongs(List.of());
    }
    StringDictionary dictionary = graph.getDictionary();
    return dictionary == null
        ? new ResultColumn.Longs(List.of())
        : new ResultColumn.Strings(List.of(), dictionary, dictionary.getMaxStringBytes());
  }

  private ResultColumn createValueColumn(int column) {
    return switch (columns.get(column).type()) {
      case VERTEX_ID -> createIdColumn();
      case DOUBLE -> new ResultColumn.Doubles(List.of());
      case LONG -> new ResultColumn.Longs(List.of());
    };
  }

  private static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_TOP_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_TOP_TEXT_LENGTH)) + "...";
  }
}
