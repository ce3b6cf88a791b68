package org.lorvik.formats;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Buffers the complete lines that start in a byte range of a file.
 *
 * <p>CR and LF each end a line, so CRLF yields an extra empty line. Every buffered line has its
 * terminator, and 8 bytes can be read at any index, so a parser needs no end-of-buffer checks.
 */
final class LineBuffer implements Closeable {
  private static final int INITIAL_CAPACITY = 1 << 16;
  private static final int PADDING = 16;
  private static final byte[] UTF8_BOM = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  byte[] bytes = new byte[INITIAL_CAPACITY + PADDING];

  /** The index of the next byte to parse. */
  int position;

  private final InputFile file;
  private final InputStream input;
  private final long startOffset;
  private final long endOffset;
  private final int maxLineBytes;
  private long bufferOffset;
  private int completeEnd;
  private int filledEnd;
  private int lineStart;
  private boolean isEndOfFile;

  LineBuffer(InputFile file, long startOffset, long endOffset, int maxLineBytes)
      throws IOException {
    this.file = file;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    this.maxLineBytes = maxLineBytes;
    this.bufferOffset = Math.max(0, startOffset - 1);
    this.input = file.openContent(bufferOffset);
  }

  static boolean isTerminator(byte value) {
    return value == '\n' || value == '\r';
  }

  /** Starts the line at {@code position}. Returns false after the last line of the range. */
  boolean startLine() throws IOException {
    while (position >= completeEnd) {
      if (!fillBuffer()) {
        return false;
      }
    }
    lineStart = position;
    return bufferOffset + position < endOffset;
  }

  /** Moves {@code position} past the next terminator. */
  void skipLine() {
    int index = position;
    while (!isTerminator(bytes[index])) {
      index++;
    }
    position = index + 1;
  }

  /** Returns the offset of the current line in the decompressed file. */
  long getLineOffset() {
    return bufferOffset + lineStart;
  }

  private boolean fillBuffer() throws IOException {
    if (isEndOfFile || bufferOffset + completeEnd >= endOffset) {
      return false;
    }
    boolean isFirstFill = filledEnd == 0;
    filledEnd -= completeEnd;
    System.arraycopy(bytes, completeEnd, bytes, 0, filledEnd);
    bufferOffset += completeEnd;
    position = 0;
    lineStart = 0;
    completeEnd = 0;
    while (completeEnd == 0) {
      if (filledEnd > maxLineBytes) {
        throw createError("the line is longer than the limit of " + maxLineBytes + " bytes");
      }
      if (filledEnd == bytes.length - PADDING) {
        bytes = Arrays.copyOf(bytes, Math.min(2 * filledEnd, maxLineBytes + 1) + PADDING);
      }
      filledEnd += input.readNBytes(bytes, filledEnd, bytes.length - PADDING - filledEnd);
      isEndOfFile = filledEnd < bytes.length - PADDING;
      if (isEndOfFile) {
        bytes[filledEnd++] = '\n';
      }
      completeEnd = filledEnd;
      while (completeEnd > 0 && !isTerminator(bytes[completeEnd - 1])) {
        completeEnd--;
      }
    }
    if (isFirstFill && startOffset > 0) {
      skipLine();
    } else if (isFirstFill && Arrays.equals(bytes, 0, 3, UTF8_BOM, 0, 3)) {
      position = UTF8_BOM.length;
    }
    return true;
  }

  InvalidInputException createError(String cause) throws IOException {
    return new InvalidInputException(describeLine() + ": " + cause);
  }

  /** Returns the file and the current line's number. Reads the file again up to that line. */
  String describeLine() throws IOException {
    long lineNumber = 1;
    byte previous = 0;
    byte[] block = new byte[INITIAL_CAPACITY];
    try (InputStream content = file.openContent(0)) {
      for (long remaining = getLineOffset(); remaining > 0; remaining -= block.length) {
        int count = content.readNBytes(block, 0, (int) Math.min(remaining, block.length));
        for (int index = 0; index < count; index++) {
          if (block[index] == '\r' || (block[index] == '\n' && previous != '\r')) {
            lineNumber++;
          }
          previous = block[index];
        }
      }
    }
    return file.location() + ", line " + lineNumber;
  }

  /** Like {@link #describeLine}, but gives a byte offset where counting lines would be slow. */
  String describeLineCheaply() throws IOException {
    return startOffset <= 256 << 20
        ? describeLine()
        : file.location() + ", line at byte offset " + getLineOffset();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
