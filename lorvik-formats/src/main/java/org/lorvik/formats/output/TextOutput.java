package org.lorvik.formats.output;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Buffers text. At most three numbers may precede each {@link #endField} or {@link #endLine}. */
final class TextOutput {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int FLUSH_BYTES = 1 << 16;
  private static final long ZERO_DIGITS = 0x3030303030303030L;
  private static final long EIGHT_DIGIT_LIMIT = 100_000_000;

  private final OutputStream output;
  private final byte[] buffer = new byte[FLUSH_BYTES + 128];
  private int size;

  TextOutput(OutputStream output) {
    this.output = output;
  }

  void appendCharacter(char value) {
    buffer[size++] = (byte) value;
  }

  void appendBytes(byte[] bytes) throws IOException {
    if (size + bytes.length > FLUSH_BYTES) {
      writeBuffer();
      output.write(bytes);
    } else {
      System.arraycopy(bytes, 0, buffer, size, bytes.length);
      size += bytes.length;
    }
  }

  void appendLong(long value) {
    if (value >= 0) {
      appendNonNegative(value);
    } else {
      appendCharacter('-');
      appendUnsigned(-value);
    }
  }

  void appendUnsigned(long value) {
    if (value >= 0) {
      appendNonNegative(value);
    } else {
      long quotient = (value >>> 1) / (EIGHT_DIGIT_LIMIT / 2);
      appendNonNegative(quotient);
      appendEightDigits(value - quotient * EIGHT_DIGIT_LIMIT);
    }
  }

  private void appendNonNegative(long value) {
    if (value < EIGHT_DIGIT_LIMIT) {
      long digits = splitDigits(value);
      int zeroCount = Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3;
      LONGS.set(buffer, size, (digits | ZERO_DIGITS) >>> (8 * zeroCount));
      size += 8 - zeroCount;
    } else {
      appendNonNegative(value / EIGHT_DIGIT_LIMIT);
      appendEightDigits(value % EIGHT_DIGIT_LIMIT);
    }
  }

  private void appendEightDigits(long value) {
    LONGS.set(buffer, size, splitDigits(value) | ZERO_DIGITS);
    size += 8;
  }

  /** Returns 8 decimal digits, one per byte, with the most significant in the lowest byte. */
  private static long splitDigits(long value) {
    long quads = value / 10_000 | (value % 10_000) << 32;
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | (quads - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | (pairs - 10 * tens) << 8;
  }

  /** Appends the shortest decimal that parses back to the same bits. */
  void appendDouble(double value) {
    appendAscii(Double.toString(value));
  }

  @SuppressWarnings("deprecation") // The only String method that copies ASCII into an array.
  void appendAscii(String text) {
    text.getBytes(0, text.length(), buffer, size);
    size += text.length();
  }

  void endLine() throws IOException {
    endField('\n');
  }

  void endField(char terminator) throws IOException {
    appendCharacter(terminator);
    if (size >= FLUSH_BYTES) {
      writeBuffer();
    }
  }

  void writeBuffer() throws IOException {
    output.write(buffer, 0, size);
    size = 0;
  }
}
