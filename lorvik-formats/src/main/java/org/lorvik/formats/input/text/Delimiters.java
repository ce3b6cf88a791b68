package org.lorvik.formats.input.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.schema.ColumnNames;

/** Selects the delimiter of a text table. {@link DelimiterCheck} verifies a guessed one. */
final class Delimiters {
  /** The delimiters that can be detected, in the order of preference. */
  static final String CANDIDATES = "\t;,|" + FieldScanner.WHITESPACE;

  private static final Pattern QUOTED_FIELD =
      Pattern.compile("(?<![^\\s,;|:])\"([^\"]*+(?:\"\"[^\"]*+)*+)\"");
  private static final Pattern CANDIDATE = Pattern.compile("[" + CANDIDATES + "]");
  private static final Pattern STARTS_WITH_IDS =
      Pattern.compile("[-+]?\\d++(\\s++([-+]?\\d++(\\s|$)|#)|$)");

  private static final Pattern NUMBERS = Pattern.compile("[-+.\\deE\\s]++(#.*)?");
  private static final Pattern TAB_SEPARATED_FIELDS = Pattern.compile("\\S++(\t\\S++)++\t?");

  /** Matches a line whose first tab adjoins another delimiter, unless that is a whole field. */
  private static final Pattern PADDED_DELIMITER =
      Pattern.compile("[^\t]+(?:([,;|]) *+\t|\t *+([,;|])(?!\t)).+");

  private Delimiters() {}

  /** Splits any text without failing. Within quotes, "_" replaces each candidate delimiter. */
  static List<String> splitLine(String line, char delimiter) {
    boolean isWhitespace = delimiter == FieldScanner.WHITESPACE;
    String text = maskQuotedFields(isWhitespace ? line.replace('\t', ' ') : line) + delimiter;
    List<String> fields = new ArrayList<>();
    for (int start = 0; start < text.length(); ) {
      int end = text.indexOf(delimiter, start);
      if (!isWhitespace || end > start) {
        fields.add(text.substring(start, end).trim());
      }
      start = end + 1;
    }
    return fields;
  }

  private static String maskQuotedFields(String line) {
    return line.indexOf('"') < 0
        ? line
        : QUOTED_FIELD
            .matcher(line)
            .replaceAll(
                field ->
                    Matcher.quoteReplacement(CANDIDATE.matcher(field.group(1)).replaceAll("_")));
  }

  /**
   * Sets the delimiter of {@code layout} from the options, or else from the first {@code lines}.
   */
  static void selectDelimiter(InputFile file, List<String> lines, TextLayout layout) {
    InputOptions options = file.options;
    String delimiter = options.getValue("delimiter");
    String format = options.getValue("format");
    if (delimiter.equals("tab") || (delimiter.isEmpty() && format.equals("tsv"))) {
      layout.delimiter = '\t';
    } else if (!delimiter.isEmpty()) {
      layout.delimiter =
          delimiter.equals("whitespace") ? FieldScanner.WHITESPACE : delimiter.charAt(0);
    } else if (!lines.isEmpty() && !format.equals("edges") && !format.equals("snap")) {
      layout.delimiterSample = lines;
      String first = lines.getFirst().trim();
      boolean hasIndexHeader =
          lines.getFirst().matches("\t0\t1(\t.*)?") && !lines.getLast().startsWith("\t");
      if ((!options.hasStringIds() || arePaddedNumbers(options, lines))
          && STARTS_WITH_IDS.matcher(first).lookingAt()
          && !hasIndexHeader
          && !(options.hasColumnOption()
              && first.contains("\t")
              && !first.matches("[^\t]* .*|[^\t]*\t[^\t]* .*"))) {
        layout.tabSeparatedFieldCount = countTabSeparatedFields(lines);
      } else {
        layout.delimiter =
            guessDelimiter(file, lines.stream().map(Delimiters::maskQuotedFields).toList());
      }
    }
  }

  /**
   * Refuses tab as a guessed delimiter if it pads the same other delimiter in each sampled line.
   */
  static void checkTabPadding(InputFile file, TextLayout layout) {
    if (layout.delimiter != '\t' || file.options.isVertexFile()) {
      return;
    }
    List<String> lines =
        layout.delimiterSample.stream()
            .map(String::trim)
            .filter(line -> line.contains("\t"))
            .toList();
    if (lines.isEmpty() || !PADDED_DELIMITER.matcher(lines.getFirst()).matches()) {
      return;
    }
    List<String> others =
        lines.stream()
            .map(PADDED_DELIMITER::matcher)
            .map(line -> line.matches() ? line.replaceFirst("$1$2") : "")
            .distinct()
            .toList();
    // A shard may start with the links of one URL that ends with punctuation.
    boolean hasOneUrl =
        lines.stream().map(line -> line.substring(0, line.indexOf('\t'))).distinct().count() == 1
            && lines.getFirst().contains("://");
    if (others.size() == 1 && !hasOneUrl) {
      // In a file that is called TSV, an id such as gi|1|ref| ends with its own separator.
      String innerDelimiter =
          "(?s)[^\t]*%1$s[^\t]+%1$s\t.*".formatted(Pattern.quote(others.getFirst()));
      if (file.hasExtension("tsv")
          && lines.stream().allMatch(line -> line.matches(innerDelimiter))) {
        return;
      }
      throw file.createError(
          "the '%s' beside each tab may be the delimiter or part of an id; set the option delimiter to '%1$s' or to tab"
              .formatted(others.getFirst()));
    }
  }

  /** Returns the advice for a guessed delimiter if every sampled line has another one too. */
  static String createAdvice(InputOptions options, TextLayout layout) {
    List<String> lines = layout.delimiterSample;
    boolean isDoubtful =
        !lines.isEmpty()
            && !Character.isWhitespace(layout.delimiter)
            && CANDIDATES
                .chars()
                .anyMatch(
                    other ->
                        other != layout.delimiter
                            && lines.stream().allMatch(line -> line.indexOf(other) >= 0));
    return isDoubtful
        ? "; but if the delimiter is not '%c', set the option %s"
            .formatted(layout.delimiter, options.getUserOptionName("delimiter"))
        : "";
  }

  /** Returns whether id_type=string was set for numbers that more than single tabs separate. */
  private static boolean arePaddedNumbers(InputOptions options, List<String> lines) {
    return !options.isTrue(InputOptions.ID_TYPE_DETECTED)
        && !options.isVertexFile()
        && lines.stream().allMatch(NUMBERS.asMatchPredicate())
        && !lines.stream().allMatch(TAB_SEPARATED_FIELDS.asMatchPredicate());
  }

  private static int countTabSeparatedFields(List<String> lines) {
    return lines.stream()
        .map(String::trim)
        .filter(line -> !line.contains(" ") && !line.contains("\t\t"))
        .mapToInt(line -> (int) line.chars().filter(character -> character == '\t').count() + 1)
        .max()
        .orElse(0);
  }

  private static char guessDelimiter(InputFile file, List<String> rawLines) {
    InputOptions options = file.options;
    List<String> trimmedLines = rawLines.stream().map(String::trim).toList();
    // A tab at either end of a line is padding if another delimiter separates all lines' fields.
    boolean areTabsPadding =
        trimmedLines.stream()
            .allMatch(
                line ->
                    !line.contains("\t")
                        && (line.contains("://")
                            ? line.contains(" ")
                            : CANDIDATE.matcher(line).find()));
    List<String> lines = areTabsPadding ? trimmedLines : rawLines;
    // Punctuation that a header lacks is part of the values. So it may be in a one-column file.
    boolean requiresFirstLine = options.isVertexFile() || isHeader(options, lines.getFirst());
    // In a file that is called CSV, no delimiter with fewer lines replaces the comma.
    long minLineCount =
        (file.hasExtension("csv") || options.getValue("format").equals("csv"))
                && lines.getFirst().contains(",")
            ? lines.stream().filter(line -> line.contains(",")).count()
            : 0;
    for (int index = 0; index < CANDIDATES.length() - 1; index++) {
      char candidate = CANDIDATES.charAt(index);
      long lineCount = lines.stream().filter(line -> line.indexOf(candidate) >= 0).count();
      boolean isInFirst = lines.getFirst().indexOf(candidate) >= 0;
      if (lineCount >= minLineCount
          && (2 * lineCount > lines.size()
              ? isInFirst || !requiresFirstLine
              : 2 * lineCount == lines.size() && isInFirst)) {
        return candidate;
      }
    }
    // Tabs never occur in ids, so this keeps the spaces in a one-column file's ids.
    return options.isVertexFile() ? '\t' : FieldScanner.WHITESPACE;
  }

  private static boolean isHeader(InputOptions options, String line) {
    return options.hasValue("header")
        ? options.isTrue("header")
        : options.hasColumnNameOption()
            || CANDIDATES
                .chars()
                .anyMatch(
                    candidate ->
                        ColumnNames.hasIdNames(splitLine(line, (char) candidate), options));
  }
}
