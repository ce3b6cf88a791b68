package org.lorvik.formats.input.text;

import java.io.IOException;
import java.util.Arrays;

/** Parses plain lines with integer ids into columns. */
final class IntegerLineParser extends PlainLineParser {
  private static final int BATCH_LENGTH = 512;

  private final TextEdgeSink sink;
  private final long[] sources = new long[BATCH_LENGTH];
  private final boolean checksRanges;

  // The current batch, which NumberParser.scanRow extends.
  final long[] targets = new long[BATCH_LENGTH];
  final long[] weightBits = new long[BATCH_LENGTH];
  int count;

  IntegerLineParser(TextLayout layout, NumberParser numbers, TextEdgeSink sink) {
    super(layout, numbers);
    this.sink = sink;
    checksRanges = layout.declaredEdgeCount >= 0 || layout.negatesTargets;
  }

  @Override
  int parseLines(byte[] bytes, int start, int limit) throws IOException {
    int position = start;
    count = 0;
    while (count < sources.length && position < limit) {
      int next = parseLine(bytes, position, limit, count);
      if (next < 0) {
        break;
      }
      position = next;
      count++;
      if (!checksRanges && layout.edgeTag == 0 && count < sources.length && position < limit) {
        int first = count;
        position = numbers.scanRow(bytes, position, limit, this);
        Arrays.fill(sources, first, count, sources[first - 1]);
      }
    }
    if (count > 0) {
      sink.addEdges(sources, targets, weightBits, count);
    }
    return position;
  }

  /** Stores the edge at {@code index}, and returns the next line's start, or -1. */
  private int parseLine(byte[] bytes, int start, int limit, int index) {
    int sourceStart = start;
    if (layout.edgeTag != 0) {
      if (bytes[start] != layout.edgeTag || bytes[start + 1] != ' ') {
        return -1;
      }
      sourceStart += 2;
    }
    int sourceEnd = numbers.scanRepeatedId(bytes, sourceStart);
    if (sourceEnd < 0 || !isDelimiter(bytes[sourceEnd])) {
      return -1;
    }
    sources[index] = numbers.scannedId;
    int targetEnd = numbers.scanPlainId(bytes, sourceEnd + 1);
    targets[index] = numbers.scannedId;
    if (targetEnd < 0 || (checksRanges && !sink.isInRange(sources[index], targets[index]))) {
      return -1;
    }
    int next = scanLineEnd(bytes, targetEnd, limit);
    weightBits[index] = Double.doubleToRawLongBits(scannedWeight);
    return next;
  }
}
