package org.lorvik.formats.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.HeapBudget;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.file.InputFile;

/**
 * Buffers the complete lines that start in a byte range of a file.
 *
 * <p>CR and LF each end a line, so CRLF yields an extra empty line. Every buffered line has its
 * terminator, and 25 bytes can be read at any index, so a parser needs no end-of-buffer checks.
 */
final class LineBuffer implements Closeable {
  private static final int BLOCK_BYTES = InputFile.BLOCK_BYTES;
  private static final int MAX_LINE_BYTES = 1 << 20;
  private static final int MAX_ADJACENCY_LINE_BYTES = 64 << 20;
  private static final int PADDING = 64;
  private static final int INITIAL_CAPACITY = BLOCK_BYTES + 1024;

  /** Only a line of an adjacency list needs a larger buffer, which {@link HeapBudget} counts. */
  private static final int MAX_UNRESERVED_CAPACITY = 4 * MAX_LINE_BYTES;

  /** The largest buffer, and the previous one while it is copied. */
  private static final long RESERVED_BYTES = 100L << 20;

  /** A zeroed sector of 512 bytes contains such a run at a multiple of its length in some block. */
  private static final byte[] ZERO_RUN = new byte[128];

  private static final int MAX_NUMBERED_BAD_ROW_OFFSET = 16 << 20;
  private static final byte[] UTF8_BOM = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  byte[] bytes = new byte[INITIAL_CAPACITY];

  /** The index of the next byte to parse. */
  int position;

  private final InputFile file;
  private final InputStream input;
  private final long startOffset;
  private long endOffset;
  private final int maxLineBytes;
  private long bufferOffset;
  private int completeEnd;
  private int filledEnd;
  private int lineStart;
  private boolean isEndOfFile;
  private boolean isClosed;
  private @Nullable Runnable releaseHeap;
  private boolean isSample;

  /**
   * In a sample, the last {@code omittedByteCount} bytes before this terminator are not buffered.
   */
  private int truncationIndex;

  private long omittedByteCount;

  LineBuffer(InputFile file, long startOffset, long endOffset) throws IOException {
    this.file = file;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    this.maxLineBytes = file.isAdjacency() ? MAX_ADJACENCY_LINE_BYTES : MAX_LINE_BYTES;
    this.bufferOffset = Math.max(0, startOffset - 1);
    this.input = file.openText(bufferOffset);
  }

  /** Opens the whole file, but buffers at most the first MiB of each line of an adjacency list. */
  static LineBuffer openSample(InputFile file) throws IOException {
    LineBuffer lines = new LineBuffer(file, 0, Long.MAX_VALUE);
    lines.isSample = file.isAdjacency();
    return lines;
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

  /** Parses the started line, and more unless {@code isSingle}. Returns whether it was plain. */
  boolean parseLines(PlainLineParser parser, boolean isSingle) throws IOException {
    int limit = isSingle ? position + 1 : (int) Math.min(completeEnd, endOffset - bufferOffset);
    position = parser.parseLines(bytes, position, limit);
    return position > lineStart;
  }

  /** Moves {@code position} past the next terminator. */
  void skipLine() {
    int index = position;
    while (!isTerminator(bytes[index])) {
      index++;
    }
    position = index + 1;
  }

  /** Consumes and returns the next line, with CRLF as one terminator, or null after the last. */
  @Nullable String readLine() throws IOException {
    if (!startLine()) {
      return null;
    }
    skipLine();
    String line = getLineText(position - 1);
    if (bytes[position - 1] == '\r' && (position < completeEnd || appendLine())) {
      skipLineFeed();
    }
    return line;
  }

  /** Skips the LF of a CRLF, if it is buffered. */
  void skipLineFeed() {
    if (position < completeEnd && bytes[position] == '\n') {
      position++;
    }
  }

  /** Returns the current line up to index {@code end}. */
  String getLineText(int end) {
    return new String(bytes, lineStart, end - lineStart, UTF_8);
  }

  /** Returns the current line up to its first terminator. */
  String getLineText() {
    int end = lineStart;
    while (!isTerminator(bytes[end])) {
      end++;
    }
    return getLineText(end);
  }

  /** Returns the offset of {@code position} in the file's text. */
  long getOffset() {
    return bufferOffset + position + (position > truncationIndex ? omittedByteCount : 0);
  }

  /** Continues a quoted field after the terminator at {@code index}. Indexes stay valid. */
  void continueQuotedField(int index, String advice) throws IOException {
    if (index - lineStart > maxLineBytes || (index + 1 == completeEnd && !appendLine())) {
      throw createError("a quoted field has no closing quote" + advice);
    }
    if (bufferOffset + index + 1 >= endOffset) {
      throw createError("a quoted field contains a line break" + advice);
    }
  }

  private boolean fillBuffer() throws IOException {
    if (bufferOffset + completeEnd >= endOffset) {
      return false;
    }
    boolean isFirstFill = filledEnd == 0 && !isEndOfFile;
    filledEnd -= completeEnd;
    System.arraycopy(bytes, completeEnd, bytes, 0, filledEnd);
    bufferOffset += completeEnd + omittedByteCount;
    omittedByteCount = 0;
    if (releaseHeap != null && filledEnd <= BLOCK_BYTES) {
      bytes = Arrays.copyOf(bytes, INITIAL_CAPACITY);
      releaseReservation();
    }
    position = 0;
    lineStart = 0;
    completeEnd = 0;
    if (!appendLine()) {
      return false;
    }
    completeEnd = filledEnd;
    while (!isTerminator(bytes[completeEnd - 1])) {
      completeEnd--;
    }
    if (isFirstFill && startOffset > 0) {
      skipLine();
    } else if (isFirstFill && Arrays.equals(bytes, 0, 3, UTF8_BOM, 0, 3)) {
      position = UTF8_BOM.length;
      endOffset = Math.max(endOffset, position + 1L); // The first line still starts at offset 0.
    }
    return true;
  }

  /** Moves {@code completeEnd} past one more line. Returns false at the end of the file. */
  private boolean appendLine() throws IOException {
    for (int index = completeEnd; index - completeEnd <= maxLineBytes; index++) {
      if (index == filledEnd && !readBlock()) {
        return false;
      }
      if (isTerminator(bytes[index])) {
        completeEnd = index + 1;
        return true;
      }
      if (isSample && index - completeEnd == MAX_LINE_BYTES) {
        truncateLine(index);
        return true;
      }
    }
    throw createLengthError("the limit of " + maxLineBytes + " bytes");
  }

  /** Discards the line at {@code completeEnd} from its last delimiter before {@code limit}. */
  private void truncateLine(int limit) throws IOException {
    bufferOffset += omittedByteCount;
    omittedByteCount = 0;
    truncationIndex = limit;
    boolean isQuoted = false;
    for (int index = completeEnd; index < limit; index++) {
      isQuoted ^= bytes[index] == '"';
      if (!isQuoted && Delimiters.CANDIDATES.indexOf(bytes[index]) >= 0) {
        truncationIndex = index;
      }
    }
    int end = limit;
    while (!isTerminator(bytes[end])) {
      if (++end == filledEnd) {
        omittedByteCount += end - truncationIndex;
        if (omittedByteCount > maxLineBytes) {
          throw createLengthError("the limit of " + maxLineBytes + " bytes");
        }
        end = truncationIndex;
        filledEnd = truncationIndex;
        readBlock();
      }
    }
    omittedByteCount += end - truncationIndex;
    System.arraycopy(bytes, end, bytes, truncationIndex, filledEnd - end);
    filledEnd -= end - truncationIndex;
    completeEnd = truncationIndex + 1;
  }

  private InvalidInputException createLengthError(String limit) throws IOException {
    lineStart = completeEnd;
    return createError("the line is longer than " + limit);
  }

  private void growBuffer() throws IOException {
    int capacity = 2 * bytes.length;
    if (file.isAdjacency() && !isSample && capacity > MAX_UNRESERVED_CAPACITY) {
      if (2L * capacity > HeapBudget.PROCESS.getMaxReaderBytes()) {
        throw createLengthError(
            "the %d MiB that this worker's heap allows; raise --worker-memory, or divide the list into several lines with the same first id"
                .formatted(bytes.length >> 20));
      }
      if (releaseHeap == null) {
        releaseHeap = HeapBudget.PROCESS.reserveBytes(file.location, RESERVED_BYTES);
      }
    }
    bytes = Arrays.copyOf(bytes, capacity);
  }

  private void releaseReservation() {
    if (releaseHeap != null) {
      releaseHeap.run();
      releaseHeap = null;
    }
  }

  private boolean readBlock() throws IOException {
    if (isEndOfFile) {
      return false;
    }
    if (filledEnd + BLOCK_BYTES + PADDING > bytes.length) {
      growBuffer();
    }
    int count = input.readNBytes(bytes, filledEnd, BLOCK_BYTES);
    checkZeroRuns(filledEnd, filledEnd + count);
    filledEnd += count;
    isEndOfFile = count < BLOCK_BYTES;
    if (isEndOfFile) {
      bytes[filledEnd++] = '\n';
    }
    return true;
  }

  /** Refuses zeroed sectors, which join two lines into one that may be valid. */
  private void checkZeroRuns(int start, int end) {
    for (int index = start; index + ZERO_RUN.length <= end; index += ZERO_RUN.length) {
      if (bytes[index] == 0
          && Arrays.equals(bytes, index, index + ZERO_RUN.length, ZERO_RUN, 0, ZERO_RUN.length)) {
        throw file.createError(
            "the file has a run of zero bytes at offset %d, so it is damaged or is not UTF-8 text; copy it again, or extract it if it is an archive"
                .formatted(bufferOffset + index));
      }
    }
  }

  InvalidInputException createError(String cause) throws IOException {
    return new InvalidInputException(describeLine() + ": " + cause + file.delimiterAdvice);
  }

  /** Describes the line in bounded time, and in the same way for every division into splits. */
  String describeBadRow() throws IOException {
    return bufferOffset + lineStart <= MAX_NUMBERED_BAD_ROW_OFFSET && canReadAgain()
        ? describeLineNumber()
        : describeOffset();
  }

  private String describeOffset() {
    return file.location + ", line at byte offset " + (bufferOffset + lineStart);
  }

  /** Closes this reader, and returns the file and the current line's number. */
  String describeLine() throws IOException {
    close();
    return describeLineNumber();
  }

  /** Reads the file again up to the current line. */
  private String describeLineNumber() throws IOException {
    return file.location + ", line " + countDiscardedLines().getLineNumberAfter(bytes, lineStart);
  }

  private boolean canReadAgain() {
    return file.allowsSecondReader(bufferOffset + lineStart);
  }

  private LineCounter countDiscardedLines() throws IOException {
    LineCounter counter = new LineCounter();
    byte[] block = new byte[BLOCK_BYTES];
    try (InputStream text = file.openText(0)) {
      for (long remaining = bufferOffset; remaining > 0; remaining -= block.length) {
        counter.addText(block, text.readNBytes(block, 0, (int) Math.min(remaining, block.length)));
      }
    }
    return counter;
  }

  /**
   * Describes the line for a condition that every split may report. Far into a file it gives a byte
   * offset, since counting lines for each split would take quadratic time.
   */
  String describeLineOrOffset() throws IOException {
    return startOffset <= 256 << 20 && canReadAgain() ? describeLineNumber() : describeOffset();
  }

  @Override
  public void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      releaseReservation();
      input.close();
    }
  }
}
