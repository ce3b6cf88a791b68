package org.lorvik.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/** Converts one column's fields to ids, and refuses nulls and spellings that may merge two ids. */
final class TextIds {
  private static final int LEADING_SPACE = 1;
  private static final int TRAILING_SPACE = 2;
  static final int QUOTED = 4;

  private static final String DATABASE_NULL = "\\N";
  private static final List<String> NULL_MARKERS =
      List.of(DATABASE_NULL, "NULL", "null", "NA", "<NA>", "N/A", "NaN", "nan", "None");

  private final LineBuffer lines;
  private final NumberParser numbers;
  private final int expectedStyle;
  private final boolean checksSpaces;
  private final boolean keepsSpaces;
  private final boolean checksLeadingZeros;
  private final int paddedIdLength;

  /** The style of the string ids that need no further check, or -1. */
  private final int plainStyle;

  TextIds(
      InputOptions options, TextLayout layout, LineBuffer lines, NumberParser numbers, int column) {
    this.lines = lines;
    this.numbers = numbers;
    List<Integer> styles = layout.fieldStyles;
    boolean hasStyle = column >= 0 && column < styles.size();
    boolean isDelimited = layout.delimiter != FieldScanner.WHITESPACE;
    expectedStyle = hasStyle ? styles.get(column) : 0;
    checksSpaces = hasStyle && isDelimited && !layout.isAligned && !options.hasValue("trim");
    keepsSpaces = isDelimited && options.getValue("trim").equals("false");
    plainStyle = keepsSpaces ? -1 : expectedStyle;
    checksLeadingZeros = options.isTrue(InputOptions.ID_TYPE_DETECTED);
    paddedIdLength = layout.paddedIdLength;
  }

  /** Returns the bits that describe what surrounds a field that {@link FieldScanner} found. */
  static int getStyle(byte[] bytes, int start, int end) {
    byte previous = start == 0 ? 0 : bytes[start - 1];
    return previous == '"'
        ? QUOTED
        : (previous == ' ' ? LEADING_SPACE : 0) | (bytes[end] == ' ' ? TRAILING_SPACE : 0);
  }

  static boolean isNullMarker(String field) {
    return NULL_MARKERS.contains(field);
  }

  static String describeNull(String field) {
    return "id '" + field + "' stands for a missing value; remove the rows that have no id";
  }

  long parseInteger(int start, int end) throws IOException {
    int length = end - start;
    byte[] bytes = lines.bytes;
    if (bytes[start] > '0'
        && length >= paddedIdLength
        && NumberParser.countDigits(bytes, start) == length) {
      return NumberParser.convertDigits(bytes, start, length);
    }
    long id = numbers.parseId(start, end);
    checkLeadingZeros(start, end);
    return id;
  }

  /** Quotes make 007 text, which may differ from 7 unless all ids are padded to one length. */
  private void checkLeadingZeros(int start, int end) throws IOException {
    byte[] bytes = lines.bytes;
    int length = end - start;
    boolean isPadded = bytes[start] <= '0' && length > 1 && bytes[start] != '-';
    if (checksLeadingZeros
        && (isPadded
            ? length != paddedIdLength && getStyle(bytes, start, end) == QUOTED
            : length < paddedIdLength)) {
      throw lines.createError(
          "quoted ids have leading zeros or plus signs, so id '%s' may differ from another spelling of its number; set the option id_type=string to keep the spellings apart, or id_type=integer to merge them"
              .formatted(new String(bytes, start, length, UTF_8)));
    }
  }

  void setString(StringId id, int start, int end) throws IOException {
    setRange(id, start, end);
    checkStyle(id, start, end);
  }

  /** Like {@link #setString}, for a range that is known to be a valid id. */
  void setValidString(StringId id, int start, int end) throws IOException {
    id.setValidRange(lines.bytes, start, end);
    checkStyle(id, start, end);
  }

  private void checkStyle(StringId id, int start, int end) throws IOException {
    if (getStyle(lines.bytes, start, end) != plainStyle || lines.bytes[start] == '\\') {
      applyStyle(id, start, end);
    }
  }

  private void setRange(StringId id, int start, int end) throws IOException {
    String defect = id.setRange(lines.bytes, start, end);
    if (!defect.isEmpty()) {
      throw lines.createRowError(defect);
    }
  }

  private void applyStyle(StringId id, int start, int end) throws IOException {
    int style = getStyle(lines.bytes, start, end);
    if (style == QUOTED) {
      return;
    }
    // A writer that quotes every string leaves only nulls unquoted.
    if (id.hasText(DATABASE_NULL)
        || (expectedStyle == QUOTED && end - start <= 4 && isNullMarker(id.toString()))) {
      throw lines.createRowError(describeNull(id.toString()) + ", or quote it if it is an id");
    }
    if (checksSpaces && style != expectedStyle && expectedStyle != QUOTED) {
      throw lines.createError(
          "the spaces around id '%s' differ from those in the first row, so spaces may be part of the ids; set the option trim=false to keep them, or trim=true to remove them"
              .formatted(id));
    }
    if (keepsSpaces) {
      int paddedStart = start;
      int paddedEnd = end;
      while (paddedStart > 0 && lines.bytes[paddedStart - 1] == ' ') {
        paddedStart--;
      }
      while (lines.bytes[paddedEnd] == ' ') {
        paddedEnd++;
      }
      setRange(id, paddedStart, paddedEnd);
    }
  }
}
