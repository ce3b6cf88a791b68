package org.lorvik.formats.input.text;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.ids.FieldValues;

/** The first lines of a text table, from which its layout is detected. */
final class TextSample {
  private static final Pattern SNAP_UNDIRECTED = Pattern.compile("(?i)#\\s*undirected\\b");
  private static final int MAX_ROW_COUNT = 64;
  private static final int MAX_FIELD_COUNT = 4096;
  private static final long MAX_CHARACTER_COUNT = 1 << 16;

  /** A line that is neither blank nor a comment, with its number from 1. */
  record Line(String text, long number, long offset) {}

  final List<Line> lines = new ArrayList<>();
  final List<List<String>> rows = new ArrayList<>();
  long firstRowEndOffset;

  /** The {@link TextIds#getStyle} of each field of {@link #rows}. */
  final List<List<Integer>> fieldStyles = new ArrayList<>();

  /** Whether {@link #lines} reaches the end of the file. */
  boolean isWholeFile;

  /** The last comment line above the first row. */
  @Nullable String lastComment;

  /** Whether a comment above the first row is SNAP's banner of an undirected graph. */
  boolean declaresUndirected;

  private final InputFile file;

  TextSample(InputFile file, long startOffset) throws IOException {
    this.file = file;
    long characterCount = 0;
    try (LineBuffer buffer = LineBuffer.openSample(file)) {
      for (long number = 1;
          lines.size() < MAX_ROW_COUNT && characterCount < MAX_CHARACTER_COUNT;
          number++) {
        long offset = buffer.getOffset();
        String line = buffer.readLine();
        if (line == null) {
          isWholeFile = true;
          break;
        }
        String text = line.strip();
        if (offset < startOffset || text.isEmpty()) {
          continue;
        }
        if (!file.options.isCommentMarker(text.charAt(0))) {
          lines.add(new Line(line, number, offset));
          characterCount += text.length();
        } else if (lines.isEmpty()) {
          lastComment = text;
          declaresUndirected |= SNAP_UNDIRECTED.matcher(text).lookingAt();
        }
      }
    }
  }

  /** Fills {@link #rows} with the fields of the lines from the layout's data offset. */
  void readRows(TextLayout layout) throws IOException {
    int maxFieldCount = layout.hasAttributeDictionary ? 2 : MAX_FIELD_COUNT;
    try (LineBuffer buffer = LineBuffer.openSample(file)) {
      FieldScanner fields = new FieldScanner(buffer, layout.delimiter, file.options);
      while (rows.size() < MAX_ROW_COUNT
          && (rows.size() < 2 || buffer.getOffset() < firstRowEndOffset + MAX_CHARACTER_COUNT)
          && buffer.startLine()) {
        List<String> row = new ArrayList<>();
        List<Integer> styles = new ArrayList<>();
        if (buffer.getOffset() >= layout.dataOffset) {
          for (boolean isFirst = true; fields.findField(isFirst); isFirst = false) {
            if (row.size() < maxFieldCount) {
              row.add(fields.getText());
              int style = TextIds.getStyle(buffer.bytes, fields.start, fields.end);
              boolean hasSpaceBeforeQuote =
                  style == TextIds.QUOTED
                      && fields.start > 1
                      && buffer.bytes[fields.start - 2] == ' ';
              styles.add(hasSpaceBeforeQuote ? style | TextIds.LEADING_SPACE : style);
            } else if (layout.hasAttributeDictionary) {
              break;
            }
          }
        }
        buffer.skipLine();
        while (!row.isEmpty() && row.getLast().isEmpty()) {
          row.removeLast();
        }
        if (!row.isEmpty()) {
          firstRowEndOffset = rows.isEmpty() ? buffer.getOffset() : firstRowEndOffset;
          rows.add(row);
          fieldStyles.add(styles);
        }
      }
    }
  }

  /** Returns the non-empty values of the column at {@code index}. */
  static List<String> getValues(List<List<String>> rows, int index) {
    return rows.stream()
        .filter(row -> index >= 0 && index < row.size() && !row.get(index).isEmpty())
        .map(row -> row.get(index))
        .toList();
  }

  static List<String> getNonNullValues(List<List<String>> rows, int index) {
    return getValues(rows, index).stream()
        .filter(value -> !FieldValues.isNullMarker(value))
        .toList();
  }

  /** Returns the non-empty fields of {@code row} at {@code indexes}. */
  static List<String> getFields(List<String> row, List<Integer> indexes) {
    return indexes.stream()
        .filter(index -> index < row.size())
        .map(row::get)
        .filter(field -> !field.isEmpty())
        .toList();
  }
}
