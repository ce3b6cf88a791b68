package org.lorvik.engine.preparation.derived.export;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.formats.output.ResultWriter;

/**
 * Collects rows (id, id, weight), and passes their first columns to a writer in groups. The groups
 * depend only on the rows, and so do the bytes of a Parquet file.
 */
final class RowBuffer {
  private static final int MAX_ROW_COUNT = 1 << 13;
  private static final int MAX_TEXT_BYTES = 2 << 20;
  private static final int ID_COLUMN_COUNT = 2;

  private final IdType idType;
  private final int columnCount;
  private final ResultWriter.GroupSink sink;
  private final long[][] values = new long[ID_COLUMN_COUNT + 1][MAX_ROW_COUNT];
  private final List<byte[]> strings = new ArrayList<>();
  private int rowCount;
  private int textBytes;

  RowBuffer(StoredGraph graph, int columnCount, ResultWriter.GroupSink sink) {
    idType = graph.getIdType();
    this.columnCount = columnCount;
    this.sink = sink;
  }

  void addRow(long source, long target, long weightBits) throws IOException {
    values[0][rowCount] = source;
    values[1][rowCount] = target;
    values[ID_COLUMN_COUNT][rowCount] = weightBits;
    if (++rowCount == MAX_ROW_COUNT || textBytes >= MAX_TEXT_BYTES) {
      flushRows();
    }
  }

  void addRow(byte[] source, byte[] target, long weightBits) throws IOException {
    strings.add(source);
    strings.add(target);
    textBytes += source.length + target.length;
    addRow(strings.size() - 2L, strings.size() - 1L, weightBits);
  }

  void flushRows() throws IOException {
    sink.addRows(getColumns());
    strings.clear();
    rowCount = 0;
    textBytes = 0;
  }

  List<ResultColumn> getColumns() {
    return IntStream.range(0, columnCount).mapToObj(this::getColumn).toList();
  }

  private ResultColumn getColumn(int column) {
    List<MemorySegment> segments =
        List.of(MemorySegment.ofArray(values[column]).asSlice(0, (long) rowCount * Long.BYTES));
    if (column == ID_COLUMN_COUNT) {
      return new ResultColumn.Doubles(segments);
    }
    return switch (idType) {
      case INTEGER -> new ResultColumn.Longs(segments);
      case UNSIGNED -> new ResultColumn.UnsignedLongs(segments);
      case STRING ->
          new ResultColumn.Strings(
              segments,
              numbers ->
                  Arrays.stream(numbers)
                      .mapToObj(number -> strings.get((int) number))
                      .toArray(byte[][]::new));
    };
  }
}
