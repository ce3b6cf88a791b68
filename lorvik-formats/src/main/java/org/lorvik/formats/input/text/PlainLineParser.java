package org.lorvik.formats.input.text;

import java.io.IOException;

/**
 * Parses consecutive plain lines: two ids and an optional weight, with single delimiters. A line
 * that may need a check or an error is not plain, and is left to {@link TextReader}.
 */
abstract class PlainLineParser {
  final TextLayout layout;
  final NumberParser numbers;
  final boolean requiresMoreFields;

  /** The weight of the line that {@link #scanLineEnd} accepted. */
  double scannedWeight;

  private final byte delimiter;
  private final byte otherDelimiter;
  private final boolean allowsWeight;

  PlainLineParser(TextLayout layout, NumberParser numbers) {
    this.layout = layout;
    this.numbers = numbers;
    delimiter = (byte) layout.delimiter;
    otherDelimiter = layout.delimiter == FieldScanner.WHITESPACE ? (byte) '\t' : delimiter;
    int idEnd = layout.columns.target() + 1;
    allowsWeight = layout.columns.weight() == idEnd && layout.maxFieldCount > idEnd;
    requiresMoreFields = layout.minFieldCount > idEnd;
  }

  /**
   * Passes on the edges of some plain lines that start from {@code start} up to {@code limit}.
   * Returns the start of the next line, which is {@code start} if the first is not plain.
   */
  abstract int parseLines(byte[] bytes, int start, int limit) throws IOException;

  final boolean isDelimiter(byte value) {
    return value == delimiter || value == otherDelimiter;
  }

  /** Returns the next line's start, or -1 unless a weight or nothing follows the target. */
  final int scanLineEnd(byte[] bytes, int targetEnd, int limit) {
    int end = targetEnd;
    scannedWeight = 1;
    if (bytes[end] == '\n') {
      return requiresMoreFields ? -1 : end + 1;
    }
    if (allowsWeight && isDelimiter(bytes[end])) {
      end = numbers.scanPlainWeight(bytes, end + 1);
      scannedWeight = numbers.scannedWeight;
    } else if (requiresMoreFields) {
      return -1;
    }
    if (end < 0 || !LineBuffer.isTerminator(bytes[end])) {
      return -1;
    }
    return bytes[end] == '\r' && end + 1 < limit && bytes[end + 1] == '\n' ? end + 2 : end + 1;
  }
}
