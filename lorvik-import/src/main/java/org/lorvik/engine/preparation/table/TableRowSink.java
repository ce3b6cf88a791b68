package org.lorvik.engine.preparation.table;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.preparation.ids.StringTable;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.IntArray;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.schema.VertexTable;
import org.lorvik.storage.Durability;

/**
 * Sorts one task's rows of a {@link JoinedTable} in bounded memory.
 *
 * <p>A row with a string id becomes a string of a {@link TableRun}: the id, the byte 1, which sorts
 * before every byte of an id, the values, and a number that keeps equal rows apart. Numbers have 7
 * bits per byte, because a {@link StringTable} cannot hold zero bytes.
 */
final class TableRowSink implements VertexTable.RowSink, AutoCloseable {
  private static final int BITS_PER_BYTE = 7;
  private static final int VALUE_BYTES = 10;
  private static final int ROW_NUMBER_BYTES = 5;

  private final PreparationTask task;
  private final JoinedTable table;
  private final PreparationResult.Builder result = PreparationResult.newBuilder();
  // Only one of these two receives rows and allocates memory.
  private final RecordSorter records;
  private final StringTable strings;
  private final byte[][] firstStrings;
  private byte[] row = new byte[0];
  private long rowNumber;
  private int firstRange;
  private int lastRange;

  TableRowSink(PreparationTask task) {
    this.task = task;
    table = JoinedTable.forTask(task);
    records = RecordSorter.createForShuffle(task, 12);
    strings = new StringTable(task.getBufferManager(), task.getMemoryBytes(12));
    firstStrings =
        task.getState().getFirstStringsList().stream()
            .map(ByteString::toByteArray)
            .toArray(byte[][]::new);
    firstRange = firstStrings.length - 1;
  }

  /** Fills {@code valueBits} from the row at {@code cursor}, and returns the length of its id. */
  static int decodeRow(StringCursor cursor, long[] valueBits) {
    int offset = cursor.getLength() - ROW_NUMBER_BYTES;
    for (int column = valueBits.length - 1; column >= 0; column--) {
      long bits = 0;
      for (int index = 0; index < VALUE_BYTES; index++) {
        bits = (bits << BITS_PER_BYTE) | (cursor.getBytes()[--offset] & 0x7f);
      }
      valueBits[column] = bits;
    }
    return offset - 1;
  }

  @Override
  public void addRow(long id, long[] valueBits) throws IOException {
    table.addRecords(records, id, valueBits);
  }

  @Override
  public void addRow(StringId id, long[] valueBits) throws IOException {
    int length = id.getLength() + 1 + valueBits.length * VALUE_BYTES + ROW_NUMBER_BYTES;
    if (length + Long.BYTES > row.length) {
      row = new byte[2 * length + Long.BYTES];
    }
    System.arraycopy(id.getBytes(), id.getOffset(), row, 0, id.getLength());
    row[id.getLength()] = 1;
    for (int column = 0; column < valueBits.length; column++) {
      encodeNumber(valueBits[column], id.getLength() + 1 + column * VALUE_BYTES, VALUE_BYTES);
    }
    encodeNumber(rowNumber++, length - ROW_NUMBER_BYTES, ROW_NUMBER_BYTES);
    while (isRowBeforeRange(length, firstRange)) {
      firstRange--;
    }
    while (lastRange + 1 < firstStrings.length && !isRowBeforeRange(length, lastRange + 1)) {
      lastRange++;
    }
    strings.stageString(row, 0, length);
    if (!strings.canStageEdge()) {
      strings.numberStagedStrings();
      if (strings.isFull()) {
        writeStrings();
      }
    }
  }

  @Override
  public void addOutOfRangeRow(long idBits) throws IOException {
    records.addRecord(idBits, 0, RecordSink.UNIT_WEIGHT + JoinedTable.OUT_OF_RANGE_COLUMN);
  }

  PreparationResult finishRuns() throws IOException {
    if (rowNumber > 0) {
      strings.numberStagedStrings();
      writeStrings();
    }
    return result.addAllEdgeRuns(records.finishRuns()).build();
  }

  @Override
  public void close() {
    records.close();
    strings.close();
  }

  private boolean isRowBeforeRange(int length, int range) {
    return Arrays.compareUnsigned(
            row, 0, length, firstStrings[range], 0, firstStrings[range].length)
        < 0;
  }

  private void encodeNumber(long bits, int offset, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      row[offset + index] = (byte) ((bits >>> (BITS_PER_BYTE * index)) | 0x80);
    }
  }

  private void writeStrings() throws IOException {
    task.checkCancellation();
    String location = task.createRunLocation();
    int blockBytes = RecordSorter.getBlockBytes(task.getMemoryBytes(12));
    try (IntArray rowNumbers = new IntArray(task.getBufferManager(), strings.getStringCount());
        StringFileWriter writer =
            new StringFileWriter(
                task.getBufferManager(),
                task.getStorage(),
                location,
                Durability.TEMPORARY,
                blockBytes)) {
      strings.transferStrings(writer, rowNumbers);
      result
          .addTableRunsBuilder()
          .setRows(writer.commitFile(location))
          .setFirstRange(firstRange)
          .setLastRange(lastRange);
    }
    rowNumber = 0;
    firstRange = firstStrings.length - 1;
    lastRange = 0;
  }
}
