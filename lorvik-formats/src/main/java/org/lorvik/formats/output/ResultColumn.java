package org.lorvik.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** A column of a job's result, stored as little-endian 8-byte values in consecutive segments. */
public sealed interface ResultColumn {
  List<MemorySegment> segments();

  /** Signed integers. */
  record Longs(List<MemorySegment> segments) implements ResultColumn {}

  /** Unsigned integers, each stored as its value minus 2^63. */
  record UnsignedLongs(List<MemorySegment> segments) implements ResultColumn {}

  /** IEEE 754 doubles. */
  record Doubles(List<MemorySegment> segments) implements ResultColumn {}

  /** Integers that stand for strings. {@code maxStringBytes} is 0 if it is unknown. */
  record Strings(List<MemorySegment> segments, StringDecoder decoder, int maxStringBytes)
      implements ResultColumn {
    public Strings(List<MemorySegment> segments, StringDecoder decoder) {
      this(segments, decoder, 0);
    }
  }

  /** Converts a batch of integers to UTF-8 strings without tabs or line breaks. */
  interface StringDecoder {
    byte[][] readStrings(long[] values) throws IOException;
  }

  /** Returns one value as the text formats show it, without quotes. */
  default String formatValue(long bits) throws IOException {
    return switch (this) {
      case Longs _ -> Long.toString(bits);
      case UnsignedLongs _ -> Long.toUnsignedString(bits ^ Long.MIN_VALUE);
      case Doubles _ -> Double.toString(Double.longBitsToDouble(bits));
      case Strings strings ->
          new String(strings.decoder().readStrings(new long[] {bits})[0], UTF_8);
    };
  }
}
