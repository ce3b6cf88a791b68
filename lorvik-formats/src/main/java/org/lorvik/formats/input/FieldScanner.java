package org.lorvik.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.regex.Pattern;

/** Finds the fields of a {@link LineBuffer}'s current line, with the quoting rules of RFC 4180. */
final class FieldScanner {
  /** As a delimiter, stands for any run of spaces and tabs. */
  static final char WHITESPACE = ' ';

  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("#(N/A|(DIV/0|NULL|NUM|REF|SPILL|VALUE)!|NAME\\?)");

  /** The range of the current field in the buffer, without quotes and surrounding blanks. */
  int start;

  int end;

  private final LineBuffer lines;
  private final char delimiter;
  private final boolean allowsComments;
  private final boolean rejectsAmbiguousComments;

  /** With {@code hasStringIds}, text such as #tag may be an id or a comment. */
  FieldScanner(LineBuffer lines, char delimiter, InputOptions options, boolean hasStringIds) {
    this.lines = lines;
    this.delimiter = delimiter;
    this.allowsComments = options.allowsComments();
    this.rejectsAmbiguousComments = hasStringIds && !options.hasValue("comments");
  }

  /** Moves to the next field, which may be empty. Returns false at a comment or the line's end. */
  boolean findField(boolean isFirst) throws IOException {
    byte[] bytes = lines.bytes;
    int index = skipBlanks(lines.position);
    byte first = bytes[index];
    lines.position = index;
    if (LineBuffer.isTerminator(first)
        || ((first == '#' || first == '%') && isComment(index, isFirst))) {
      return false;
    }
    start = index;
    if (first == '"') {
      index = readQuotedField();
      bytes = lines.bytes;
    } else {
      index = ByteWords.findCharacterOrControl(bytes, index, delimiter);
      while (!isFieldEnd(bytes[index])) {
        index = ByteWords.findCharacterOrControl(bytes, index + 1, delimiter);
      }
      end = index;
      while (end > start && isBlank(bytes[end - 1])) {
        end--;
      }
    }
    lines.position = bytes[index] == delimiter ? index + 1 : index;
    return true;
  }

  String getText() {
    return new String(lines.bytes, start, end - start, UTF_8);
  }

  private boolean isComment(int index, boolean isFirst) throws IOException {
    byte marker = lines.bytes[index];
    if (!allowsComments || !(isFirst || (marker == '#' && delimiter == WHITESPACE))) {
      return false;
    }
    byte next = lines.bytes[index + 1];
    if (rejectsAmbiguousComments
        && next != ' '
        && next != marker
        && !LineBuffer.isTerminator(next)) {
      throw lines.createError(
          "text that starts with '%c' may be an id or a comment; set the option comments to true or false"
              .formatted((char) marker));
    }
    // A spreadsheet's error value replaces data, so it must reach the number parser and fail.
    return next < 'A'
        || next > 'Z'
        || !SPREADSHEET_ERROR.matcher(new String(lines.bytes, index, 8, UTF_8)).lookingAt();
  }

  /** Unescapes the field in the buffer, and returns the index of the delimiter after it. */
  private int readQuotedField() throws IOException {
    int index = ByteWords.findCharacterOrControl(lines.bytes, ++start, '"');
    end = index;
    while (lines.bytes[index] != '"' || lines.bytes[++index] == '"') {
      if (LineBuffer.isTerminator(lines.bytes[index])) {
        lines.continueQuotedField(index);
      }
      lines.bytes[end++] = lines.bytes[index++];
    }
    index = delimiter == WHITESPACE ? index : skipBlanks(index);
    if (!isFieldEnd(lines.bytes[index])) {
      throw lines.createError("a closing quote is followed by text instead of a delimiter");
    }
    return index;
  }

  private int skipBlanks(int from) {
    int index = from;
    while (isBlank(lines.bytes[index])) {
      index++;
    }
    return index;
  }

  private boolean isBlank(byte value) {
    return value == ' ' || (value == '\t' && delimiter != '\t');
  }

  private boolean isFieldEnd(byte value) {
    return value == delimiter
        || (value <= '\r'
            && (LineBuffer.isTerminator(value) || (value == '\t' && delimiter == WHITESPACE)));
  }
}
