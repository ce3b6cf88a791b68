package org.lorvik.formats.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import java.io.IOException;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.ids.ByteWords;
import org.lorvik.formats.input.ids.FieldValues;
import org.lorvik.formats.input.ids.IntegerIds;

/**
 * Parses ids and weights in a {@link LineBuffer}, eight digits at a time and without allocating.
 */
final class NumberParser {
  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };
  private static final long ZERO_DIGITS = 0x3030303030303030L;
  private static final Pattern COMMA_NUMBER = Pattern.compile("[-+]?\\d*,\\d+([eE][-+]?\\d+)?");
  private static final Pattern GROUPED_NUMBER = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");

  private static final long UNIT_WEIGHT_BITS = Double.doubleToRawLongBits(1);
  private static final long WORD_SCALE = 100_000_000;

  /** With any 16 further digits, this number is below 2^64. */
  private static final long MAX_LEADING_DIGITS = 1843;

  /** At a count plus 16, the mask of that many last bytes of a word. */
  private static final long[] LAST_BYTE_MASKS =
      LongStream.range(-16, 48)
          .map(count -> count <= 0 ? 0 : -1L << Byte.SIZE * Math.max(0, Long.BYTES - count))
          .toArray();

  /**
   * By the count of further digits: with any of those, 16 digits below this number fit in 64 bits.
   */
  private static final long[] PREFIX_LIMITS =
      LongStream.of(POWERS_OF_TEN)
          .map(scale -> Long.divideUnsigned(-1, Math.max(2, scale)))
          .toArray();

  /** The result of {@link #scanPlainId}. */
  long scannedId;

  /** The result of {@link #scanPlainWeight}. */
  double scannedWeight;

  /** Whether an id had more than 8 digits. */
  private boolean hasLongIds;

  // The previous id of scanRepeatedId. The words include the byte after it.
  private int repeatedLength;
  private int lastWordOffset;
  private long repeatedId;
  private long firstWord;
  private long middleWord;
  private long lastWord;

  private final LineBuffer lines;
  private final IntegerIds integerIds;
  private final boolean hasUnsignedIds;
  private final boolean hasDecimalComma;
  private final boolean hasDecimalPoint;

  /** Locales that separate fields with semicolons write 1234 as 1.234. */
  private final boolean mayGroupWithPoints;

  NumberParser(LineBuffer lines, InputOptions options, char delimiter) {
    this.lines = lines;
    this.integerIds = new IntegerIds(options);
    this.hasUnsignedIds = integerIds.isInRange(Long.MIN_VALUE, true);
    this.hasDecimalComma = options.getValue("decimal_separator").equals(",");
    this.hasDecimalPoint = options.getValue("decimal_separator").equals(".");
    this.mayGroupWithPoints = delimiter == ';' && !options.hasValue("decimal_separator");
  }

  /** Returns the number of consecutive digits at {@code start}, but at most 16. */
  static int countDigits(byte[] bytes, int start) {
    int count = countWordDigits(bytes, start);
    return count < 8 ? count : 8 + countWordDigits(bytes, start + 8);
  }

  /** Returns the value of 1 to 16 digits. */
  static long convertDigits(byte[] bytes, int start, int count) {
    return count <= 8
        ? convertWord(bytes, start, count)
        : convertWord(bytes, start, 8) * POWERS_OF_TEN[count - 8]
            + convertWord(bytes, start + 8, count - 8);
  }

  /**
   * Parses an optional minus sign and digits, and returns the index after them. Returns -1 for any
   * text that may not be a valid id.
   */
  int scanPlainId(byte[] bytes, int start) {
    int signLength = (((bytes[start] & 255) ^ '-') - 1) >>> 31;
    int first = start + signLength;
    int firstCount = countWordDigits(bytes, first);
    int secondCount = countWordDigits(bytes, first + 8) & -(firstCount >>> 3);
    int end = first + firstCount;
    long magnitude;
    // No branch depends on a long id's length or sign: a rare one would deoptimize the parser.
    if (hasLongIds || secondCount > 0) {
      hasLongIds = true;
      if (first < 3 * Long.BYTES) {
        return -1;
      }
      end += secondCount + (countWordDigits(bytes, first + 16) & -(secondCount >>> 3));
      long leadingDigits = convertLastDigits(bytes, end - 16, end - first - 16);
      if (leadingDigits > MAX_LEADING_DIGITS) {
        return -1;
      }
      magnitude = leadingDigits * WORD_SCALE + convertLastDigits(bytes, end - 8, end - first - 8);
      magnitude = magnitude * WORD_SCALE + convertLastDigits(bytes, end, end - first);
    } else {
      magnitude = convertWord(bytes, first, firstCount);
    }
    scannedId = (magnitude ^ -signLength) + signLength;
    // The digit count if the first digit is 0, and otherwise 0.
    int paddedCount = firstCount & ((((bytes[first] & 255) ^ '0') - 1) >> 31);
    return firstCount > 0 && paddedCount < 2 && (hasUnsignedIds ? signLength == 0 : magnitude >= 0)
        ? end
        : -1;
  }

  /** Like {@link #scanPlainId}, but faster if a long id equals that of the previous call. */
  int scanRepeatedId(byte[] bytes, int start) {
    if (!hasLongIds) {
      return scanPlainId(bytes, start);
    }
    if (isSourceAt(bytes, start) && repeatedLength > 0) {
      scannedId = repeatedId;
      return start + repeatedLength;
    }
    int end = scanPlainId(bytes, start);
    if (end >= 0) {
      repeatedLength = end - start;
      repeatedId = scannedId;
      lastWordOffset = Math.max(0, repeatedLength + 1 - Long.BYTES);
      firstWord = ByteWords.getWord(bytes, start);
      middleWord = ByteWords.getWord(bytes, start + Long.BYTES);
      lastWord = ByteWords.getWord(bytes, start + lastWordOffset);
    }
    return end;
  }

  /**
   * Parses the plain lines from {@code start} on that repeat the long id of {@link #scanRepeatedId}
   * and its delimiter. Adds their targets and weights to {@code row}, and returns the next line's
   * start.
   *
   * <p>A target that differs from the source only in its last eight digits has the same length, so
   * the position of the next line does not depend on its conversion.
   */
  int scanRow(byte[] bytes, int start, int limit, IntegerLineParser row) {
    int length = repeatedLength;
    if (length < 2 * Long.BYTES || !isSourceAt(bytes, start)) {
      return start;
    }
    long prefixWord = ByteWords.getWord(bytes, start + length - 2 * Long.BYTES);
    long sign = bytes[start] == '-' ? -1 : 0;
    long base = repeatedId - applySign(convertWord(bytes, start + length - Long.BYTES, 8), sign);
    // Other last digits must not leave the range of the ids.
    long rangeErrors = (base ^ (base + applySign(WORD_SCALE, sign))) >> 63;
    long[] targets = row.targets;
    long[] weightBits = row.weightBits;
    boolean allowsOnlyIds = !row.requiresMoreFields;
    int count = row.count;
    int position = start;
    do {
      int target = position + length + 1;
      int end = target + length;
      if (ByteWords.getWord(bytes, target) == firstWord
          && ((ByteWords.getWord(bytes, end - 2 * Long.BYTES) ^ prefixWord)
                  | markNonDigits(getDigits(bytes, end - Long.BYTES))
                  | rangeErrors)
              == 0) {
        targets[count] =
            base + applySign(convertDigitBytes(getDigits(bytes, end - Long.BYTES)), sign);
      } else {
        end = scanLongId(bytes, target);
        targets[count] = scannedId;
      }
      if (end >= 0 && bytes[end] == '\n' && allowsOnlyIds) {
        weightBits[count++] = UNIT_WEIGHT_BITS;
        position = end + 1;
      } else {
        int next = end < 0 ? -1 : row.scanLineEnd(bytes, end, limit);
        if (next < 0) {
          break;
        }
        weightBits[count++] = Double.doubleToRawLongBits(row.scannedWeight);
        position = next;
      }
    } while (count < targets.length && position < limit && isSourceAt(bytes, position));
    row.count = count;
    return position;
  }

  /** Like {@link #scanPlainId}, but faster for 16 or more digits, which most hashes have. */
  private int scanLongId(byte[] bytes, int start) {
    int signLength = (((bytes[start] & 255) ^ '-') - 1) >>> 31;
    int first = start + signLength;
    long highDigits = getDigits(bytes, first);
    long middleDigits = getDigits(bytes, first + Long.BYTES);
    long lowDigits = getDigits(bytes, first + 2 * Long.BYTES);
    int lowCount = Long.numberOfTrailingZeros(markNonDigits(lowDigits)) >>> 3;
    long prefix = convertDigitBytes(highDigits) * WORD_SCALE + convertDigitBytes(middleDigits);
    // Two shifts give 0 for a count of 0.
    long magnitude =
        prefix * POWERS_OF_TEN[lowCount]
            + convertDigitBytes(lowDigits << (32 - 4 * lowCount) << (32 - 4 * lowCount));
    long signErrors =
        ((highDigits & 255) - 1)
            | (PREFIX_LIMITS[lowCount] - 1 - prefix)
            | (hasUnsignedIds ? -signLength : magnitude);
    if ((markNonDigits(highDigits) | markNonDigits(middleDigits) | signErrors >>> 63) != 0) {
      return scanPlainId(bytes, start);
    }
    scannedId = applySign(magnitude, -signLength);
    return first + 2 * Long.BYTES + lowCount;
  }

  /** Returns the word at {@code start}, in which a digit is a byte from 0 to 9. */
  private static long getDigits(byte[] bytes, int start) {
    return ByteWords.getWord(bytes, start) ^ ZERO_DIGITS;
  }

  private boolean isSourceAt(byte[] bytes, int start) {
    return ((ByteWords.getWord(bytes, start) ^ firstWord)
            | (ByteWords.getWord(bytes, start + Long.BYTES) ^ middleWord)
            | (ByteWords.getWord(bytes, start + lastWordOffset) ^ lastWord))
        == 0;
  }

  /** {@code sign} is -1 for a negative result, and otherwise 0. */
  private static long applySign(long magnitude, long sign) {
    return (magnitude ^ sign) - sign;
  }

  /** Returns the sign bit of each byte that is not from 0 to 9, and possibly of later bytes. */
  private static long markNonDigits(long digits) {
    return ((digits + 0x7676767676767676L) | digits) & 0x8080808080808080L;
  }

  private static int countWordDigits(byte[] bytes, int start) {
    long word = ByteWords.getWord(bytes, start) ^ ZERO_DIGITS;
    return Long.numberOfTrailingZeros(markNonDigits(word)) >>> 3;
  }

  private static long convertWord(byte[] bytes, int start, int count) {
    // Two shifts give 0 for a count of 0.
    return convertDigitBytes(
        (ByteWords.getWord(bytes, start) ^ ZERO_DIGITS) << (32 - 4 * count) << (32 - 4 * count));
  }

  /** Converts the last {@code count} digits before {@code end}, but from 0 to 8 of them. */
  private static long convertLastDigits(byte[] bytes, int end, int count) {
    long word = ByteWords.getWord(bytes, end - Long.BYTES);
    return convertDigitBytes((word ^ ZERO_DIGITS) & LAST_BYTE_MASKS[(count + 16) & 63]);
  }

  private static long convertDigitBytes(long digits) {
    long pairs = (digits * (1 + (10 << 8)) >>> 8) & 0x00FF00FF00FF00FFL;
    long quads = (pairs * (1 + (100 << 16)) >>> 16) & 0x0000FFFF0000FFFFL;
    return quads * (1 + (10_000L << 32)) >>> 32;
  }

  /**
   * Parses an id as {@link IntegerIds#parseText} does. Allocates nothing for a 64-bit integer,
   * which may end in ".0", as data frames write it.
   */
  long parseId(int start, int end) {
    byte[] bytes = lines.bytes;
    boolean isNegative = bytes[start] == '-';
    int index = isNegative || bytes[start] == '+' ? start + 1 : start;
    int digitsEnd =
        end - index > 2 && bytes[end - 2] == '.' && bytes[end - 1] == '0' ? end - 2 : end;
    long magnitude = 0;
    do {
      int count = Math.min(8, digitsEnd - index);
      if (count == 0
          || countWordDigits(bytes, index) < count
          || Math.unsignedMultiplyHigh(magnitude, POWERS_OF_TEN[count]) != 0) {
        return convertOtherId(start, end);
      }
      long lowDigits = convertWord(bytes, index, count);
      magnitude = magnitude * POWERS_OF_TEN[count] + lowDigits;
      if (Long.compareUnsigned(magnitude, lowDigits) < 0) {
        return convertOtherId(start, end);
      }
      index += count;
    } while (index < digitsEnd);
    if (isNegative) {
      return -magnitude > 0 ? convertOtherId(start, end) : integerIds.checkRange(-magnitude, false);
    }
    return integerIds.checkRange(magnitude, true);
  }

  private long convertOtherId(int start, int end) {
    String text = new String(lines.bytes, start, end - start, UTF_8);
    if (FieldValues.isNullMarker(text)) {
      throw new InvalidValueException(TextIds.describeNull(text));
    }
    if (!hasDecimalPoint && GROUPED_NUMBER.matcher(text).matches()) {
      throw InvalidValueException.createAmbiguityError(
          "id '%s' is not a plain integer, and its point may mark decimals or thousands; set the option decimal_separator=. or remove the thousands separators"
              .formatted(text));
    }
    return integerIds.parseText(hasDecimalComma ? text.replace(',', '.') : text);
  }

  /**
   * Parses a finite weight without a sign, and returns the index after it. Returns -1 for any text
   * that may be invalid or depend on the decimal separator.
   */
  int scanPlainWeight(byte[] bytes, int start) {
    int count = countWordDigits(bytes, start);
    int end = start + count;
    if (count > 0 && LineBuffer.isTerminator(bytes[end])) {
      scannedWeight = (double) convertWord(bytes, start, count);
      return end;
    }
    if (count == 0 || hasDecimalComma || mayGroupWithPoints) {
      return -1;
    }
    int fractionCount = bytes[end] == '.' ? countWordDigits(bytes, end + 1) : 0;
    int fractionEnd = end + 1 + fractionCount;
    if (fractionCount > 0 && count < 8 && LineBuffer.isTerminator(bytes[fractionEnd])) {
      // Both operands have at most 15 digits and are exact, so the quotient is correctly rounded.
      long scale = POWERS_OF_TEN[fractionCount];
      long digits =
          convertWord(bytes, start, count) * scale + convertWord(bytes, end + 1, fractionCount);
      scannedWeight = (double) digits / (double) scale;
      return fractionEnd;
    }
    while (bytes[end] >= '-' && (bytes[end] <= '9' || (bytes[end] | 0x20) == 'e')) {
      end++;
    }
    try {
      scannedWeight = JavaDoubleParser.parseDouble(bytes, start, end - start);
      return scannedWeight < Double.POSITIVE_INFINITY ? end : -1;
    } catch (NumberFormatException _) {
      return -1;
    }
  }

  double parseWeight(int start, int end) throws IOException {
    byte[] bytes = lines.bytes;
    if (mayGroupWithPoints
        && end - start > 4
        && bytes[end - 4] == '.'
        && GROUPED_NUMBER.matcher(getExcerpt(start, end)).matches()) {
      throw lines.createError(
          "the point in weight '%s' may mark decimals or thousands; set the option decimal_separator=. or remove the thousands separators"
              .formatted(getExcerpt(start, end)));
    }
    for (int index = start; hasDecimalComma && index < end; index++) {
      if (bytes[index] == '.') {
        throw lines.createError("a weight contains '.', but decimal_separator is ','");
      }
      bytes[index] = bytes[index] == ',' ? (byte) '.' : bytes[index];
    }
    // The library follows Java's syntax, in which "5d" and "5f" are numbers.
    if (bytes[end - 1] > '9') {
      return parseSpecialWeight(start, end);
    }
    try {
      return JavaDoubleParser.parseDouble(bytes, start, end - start);
    } catch (NumberFormatException exception) {
      return parseSpecialWeight(start, end);
    }
  }

  private double parseSpecialWeight(int start, int end) {
    String text = getExcerpt(start, end);
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan", "-nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default ->
          throw InvalidValueException.createError(
              "weight '%s' is not a number; %s"
                  .formatted(
                      text,
                      text.contains(",")
                          ? "remove any thousands separators, and if the comma marks decimals, set"
                              + " the option decimal_separator=,"
                          : "if the column holds ids, set the options source_column and"
                              + " target_column; if it holds neither ids nor weights, set the"
                              + " option weight_column=none"),
              hasDecimalPoint || !COMMA_NUMBER.matcher(text).matches());
    };
  }

  private String getExcerpt(int start, int end) {
    return new String(lines.bytes, start, Math.min(end - start, 60), UTF_8)
        .replaceAll("\\p{Cntrl}", "?");
  }
}
