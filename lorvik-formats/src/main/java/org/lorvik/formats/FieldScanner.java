package org.lorvik.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Parses the whitespace-separated fields of a {@link LineBuffer} without allocating. */
final class FieldScanner {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };
  private static final long ZERO_DIGITS = 0x3030303030303030L;

  private final LineBuffer lines;

  FieldScanner(LineBuffer lines) {
    this.lines = lines;
  }

  /** Skips blanks, and returns whether a field follows before a comment or the line's end. */
  boolean hasField() {
    byte[] bytes = lines.bytes;
    int index = lines.position;
    byte value = bytes[index];
    while (value == ' ' || value == '\t') {
      value = bytes[++index];
    }
    lines.position = index;
    return !LineBuffer.isTerminator(value) && value != '#';
  }

  /** Parses the field at the current position as a signed 64-bit integer. */
  long readLong() throws IOException {
    byte[] bytes = lines.bytes;
    int start = lines.position;
    long word = (long) LONGS.get(bytes, start) ^ ZERO_DIGITS;
    int digitCount = countDigits(word);
    long value = convertDigits(word, digitCount);
    if (digitCount == 8) {
      word = (long) LONGS.get(bytes, start + 8) ^ ZERO_DIGITS;
      int nextCount = countDigits(word);
      if (nextCount > 0) {
        value = value * POWERS_OF_TEN[nextCount] + convertDigits(word, nextCount);
        digitCount += nextCount;
      }
    }
    if (digitCount == 0 || !isFieldEnd(bytes[start + digitCount])) {
      return readUncommonLong();
    }
    lines.position = start + digitCount;
    return value;
  }

  /** Counts the leading bytes of {@code word} that are 0 to 9. */
  private static int countDigits(long word) {
    long nonDigits = ((word + 0x7676767676767676L) | word) & 0x8080808080808080L;
    return Long.numberOfTrailingZeros(nonDigits) >>> 3;
  }

  private static long convertDigits(long word, int digitCount) {
    long digits = word << (64 - 8 * digitCount);
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quads * 10_000 + (quads >>> 32)) & 0xFFFFFFFFL;
  }

  /** Handles a sign, more than 16 digits and errors. */
  private long readUncommonLong() throws IOException {
    byte[] bytes = lines.bytes;
    int start = skipField();
    int end = lines.position;
    boolean isNegative = bytes[start] == '-';
    int index = isNegative || bytes[start] == '+' ? start + 1 : start;
    long negatedValue = 0;
    try {
      do {
        int digit = bytes[index] - '0';
        if (digit < 0 || digit > 9) {
          throw lines.createError("id " + quoteField(start) + " is not an integer");
        }
        negatedValue = Math.subtractExact(Math.multiplyExact(negatedValue, 10L), digit);
      } while (++index < end);
      return isNegative ? negatedValue : Math.negateExact(negatedValue);
    } catch (ArithmeticException exception) {
      throw lines.createError("id " + quoteField(start) + " is outside the signed 64-bit range");
    }
  }

  double readWeight() throws IOException {
    int start = skipField();
    try {
      return JavaDoubleParser.parseDouble(lines.bytes, start, lines.position - start);
    } catch (NumberFormatException exception) {
      throw lines.createError("weight " + quoteField(start) + " is not a number");
    }
  }

  /** Moves past the field at the current position and returns the index of its first byte. */
  int skipField() {
    byte[] bytes = lines.bytes;
    int start = lines.position;
    int end = start;
    while (!isFieldEnd(bytes[end])) {
      end++;
    }
    lines.position = end;
    return start;
  }

  private static boolean isFieldEnd(byte value) {
    return value <= ' ' && (value == '\t' || value == '\n' || value == ' ' || value == '\r');
  }

  private String quoteField(int start) {
    return "'" + new String(lines.bytes, start, Math.min(lines.position - start, 60), UTF_8) + "'";
  }
}
