package org.lorvik.formats.input;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lorvik.formats.input.TextSample.Line;

/** Detects the delimiter, header, columns and id type of a text table from its first rows. */
final class TableDetector {
  private static final Pattern NETWORKX_LINE = Pattern.compile("[^{]+([ \t,;|])\\{('.*)?}\\s*");
  private static final Pattern NUMERIC_ATTRIBUTE = Pattern.compile("'([^']+)': (-?\\d|np\\.)");

  /** Matches a number whose comma cannot be a thousands separator. */
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("[-+]?+(?![1-9]\\d{0,2},\\d{3}$)\\d+,\\d+([eE][-+]?\\d+)?");

  private static final Pattern PADDED_ID = Pattern.compile("[+0]\\d+");
  private static final Pattern NUMERIC_ID =
      Pattern.compile("[-+]?\\d++(\\.\\d++)?([eE][-+]?\\d+)?");
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*+\"");
  private static final Pattern STARTS_WITH_IDS =
      Pattern.compile("[-+]?\\d++(\\s++([-+]?\\d++(\\s|$)|#)|$)");

  /** Matches tab-separated fields of a line such as {@code 1: 2 3} or {@code (1, 2)}. */
  private static final Pattern PUNCTUATED_ROW =
      Pattern.compile("[^\t]*:(\t.*)?|[(\\[][^\t)\\]]*\t.*[)\\]]");

  private final InputFile file;
  private final InputOptions options;
  private final TextLayout layout;
  private final TextSample sample;
  private final List<List<String>> rows;

  TableDetector(InputFile file, TextLayout layout) throws IOException {
    this.file = file;
    this.options = file.options;
    this.layout = layout;
    this.sample = new TextSample(file, layout.dataOffset);
    this.rows = sample.rows;
  }

  /** Sets the layout's data offset and delimiter, and returns the lines below any title. */
  TextSample detectTitleAndDelimiter() {
    skipTitle();
    layout.delimiter =
        detectDelimiter(
            sample.lines.stream()
                .map(line -> QUOTED_TEXT.matcher(line.text().strip()).replaceAll("q"))
                .toList());
    return sample;
  }

  void detectTable() throws IOException {
    detectTitleAndDelimiter();
    detectFormat();
    sample.readRows(layout);
    layout.sampledIdType = Optional.empty();
    if (rows.isEmpty() || sample.lines.isEmpty()) {
      setFieldCounts();
      return;
    }
    SizeLine.checkFirstRow(file, sample);
    HeaderDetector headerDetector =
        new HeaderDetector(file, layout, sample.lines.getFirst().number());
    boolean hasFixedColumns = file.isAdjacency() || layout.hasAttributeDictionary;
    if (!hasFixedColumns && sample.lastComment != null) {
      headerDetector.checkCommentedHeader(sample.lastComment, rows.getFirst());
    }
    if (hasFixedColumns ? options.isTrue("header") : headerDetector.detectHeader(rows)) {
      layout.header = rows.removeFirst();
      layout.dataOffset = sample.firstRowEndOffset;
      sample.fieldStyles.removeFirst();
    }
    if (!hasFixedColumns && !rows.isEmpty()) {
      layout.columns = Columns.resolve(file, layout.header, this::isNumericColumn);
      headerDetector.checkHeaderWidth(rows);
      headerDetector.checkHeaderUnderline(rows.getFirst());
    }
    setFieldCounts();
    List<String> ids = getSampledIds();
    if (layout.mayHeaderBeData && options.hasStringIds()) {
      headerDetector.checkHeaderEvidence(ids, rows);
    }
    if (!rows.isEmpty()) {
      layout.sampledIdType = Optional.of(detectIdType(ids));
      detectSpellings();
    }
  }

  private void skipTitle() {
    List<Line> lines = sample.lines;
    boolean hasExcelDelimiterLine =
        !lines.isEmpty() && lines.getFirst().text().strip().matches("sep=.?");
    int skippedCount = hasExcelDelimiterLine ? 1 : 0;
    if (!file.isAdjacency()) {
      skippedCount += TitleLines.countLines(file, lines.subList(skippedCount, lines.size()));
    }
    if (skippedCount > 0) {
      lines.subList(0, skippedCount).clear();
      layout.dataOffset = lines.isEmpty() ? Long.MAX_VALUE : lines.getFirst().offset();
    }
  }

  private void detectFormat() {
    Matcher networkx =
        NETWORKX_LINE.matcher(sample.lines.isEmpty() ? "" : sample.lines.getFirst().text());
    if (file.isAdjacency()) {
      layout.format = "adjacency";
    } else if (!options.isVertexFile() && !options.hasIdColumnOption() && networkx.matches()) {
      layout.format = "networkx";
      layout.hasAttributeDictionary = true;
      layout.delimiter =
          options.hasValue("delimiter") ? layout.delimiter : networkx.group(1).charAt(0);
      layout.columns = new Columns(0, 1, Columns.NONE, findAttributeProblem());
    } else {
      layout.format =
          switch (layout.delimiter) {
            case FieldScanner.WHITESPACE -> options.isVertexFile() ? "text" : "edges";
            case '\t' -> "tsv";
            default -> "csv";
          };
    }
    file.checkOptions(layout.format);
  }

  /** Returns the weight problem of NetworkX lines that lack the weight's key. */
  private String findAttributeProblem() {
    String key = AttributeDictionary.getWeightKey(options);
    List<String> numericKeys =
        sample.lines.stream()
            .flatMap(line -> NUMERIC_ATTRIBUTE.matcher(line.text()).results())
            .map(match -> match.group(1))
            .distinct()
            .toList();
    return key.equals("none")
            || numericKeys.contains(key)
            || (numericKeys.isEmpty() && !options.hasValue("weight_column"))
        ? ""
        : "%s: the first rows have no attribute '%s'; set the option weight_column to one of %s or to none"
            .formatted(file.location, key, numericKeys);
  }

  /** Records how the first rows write ids and weights, with which every later row must agree. */
  private void detectSpellings() {
    layout.fieldStyles =
        sample.fieldStyles.get(
            IntStream.range(0, rows.size())
                .filter(row -> !options.hasValue("max_bad_rows") || hasIds(row))
                .findFirst()
                .orElse(0));
    int firstDelimiter = sample.lines.getFirst().text().indexOf(layout.delimiter);
    // Values of different lengths end at one position only if a writer has padded them.
    layout.isAligned =
        firstDelimiter >= 0
            && rows.stream().map(row -> row.getFirst().length()).distinct().count() > 1
            && sample.lines.stream()
                .allMatch(line -> line.text().indexOf(layout.delimiter) == firstDelimiter);
    layout.hasDecimalComma =
        !options.hasValue("decimal_separator")
            && (layout.delimiter == ';' || !layout.header.isEmpty())
            && TextSample.getValues(rows, layout.columns.weight()).stream()
                .anyMatch(DECIMAL_COMMA.asMatchPredicate());
    for (int row = 0; row < rows.size(); row++) {
      for (int column : new int[] {layout.columns.source(), layout.columns.target()}) {
        if (column >= 0
            && column < rows.get(row).size()
            && sample.fieldStyles.get(row).get(column) == TextIds.QUOTED
            && PADDED_ID.matcher(rows.get(row).get(column)).matches()) {
          layout.paddedIdLength = rows.get(row).get(column).length();
        }
      }
    }
  }

  /** Returns whether no id of a sampled row is empty or may be a null. */
  private boolean hasIds(int row) {
    List<String> fields = rows.get(row);
    return IntStream.of(layout.columns.source(), layout.columns.target())
        .filter(column -> column != Columns.NONE)
        .allMatch(
            column ->
                column < fields.size()
                    && !fields.get(column).isEmpty()
                    && !TextIds.isNullMarker(fields.get(column)));
  }

  private void setFieldCounts() {
    Columns columns = layout.columns;
    if (options.hasValue("weight_column")
        && layout.header.isEmpty()
        && !rows.isEmpty()
        && rows.stream().allMatch(row -> row.size() <= columns.weight())) {
      throw file.createError("the first rows have no column " + options.getValue("weight_column"));
    }
    layout.minFieldCount = Math.max(columns.source(), columns.target()) + 1;
    if (!layout.header.isEmpty()) {
      layout.maxFieldCount = layout.header.size();
    } else if (options.hasColumnOption()) {
      layout.maxFieldCount = Integer.MAX_VALUE;
    } else if (options.isVertexFile()) {
      layout.maxFieldCount = 1;
    }
  }

  private List<String> getSampledIds() {
    Columns columns = layout.columns;
    return Stream.of(columns.source(), columns.target())
        .flatMap(index -> TextSample.getValues(rows, index).stream())
        .toList();
  }

  private IdType detectIdType(List<String> ids) {
    if (!options.hasValue("id_type")
        && rows.stream()
            .allMatch(row -> PUNCTUATED_ROW.matcher(String.join("\t", row)).matches())) {
      throw file.createError(
          "the colon or bracket in '%s' may not be part of the id; remove it from every line, or set the option id_type=string to keep it"
              .formatted(rows.getFirst().getFirst()));
    }
    long numericCount = ids.stream().filter(NUMERIC_ID.asMatchPredicate()).count();
    long nullCount = numericCount == 0 ? 0 : ids.stream().filter(TextIds::isNullMarker).count();
    return 2 * numericCount >= ids.size() - nullCount ? IdType.INTEGER : IdType.STRING;
  }

  /** {@code lines} are without their quoted text. */
  private char detectDelimiter(List<String> lines) {
    String delimiter = options.getValue("delimiter");
    String format = options.getValue("format");
    if (delimiter.equals("tab") || (delimiter.isEmpty() && format.equals("tsv"))) {
      return '\t';
    }
    if (!delimiter.isEmpty()) {
      return delimiter.equals("whitespace") ? FieldScanner.WHITESPACE : delimiter.charAt(0);
    }
    if (lines.isEmpty() || format.equals("edges") || format.equals("snap")) {
      return FieldScanner.WHITESPACE;
    }
    String first = lines.getFirst();
    if (STARTS_WITH_IDS.matcher(first).lookingAt()
        && !(options.hasColumnOption() && first.contains("\t") && !first.contains(" "))) {
      if (!first.contains(" ") && !first.contains("\t\t")) {
        layout.tabSeparatedFieldCount = (int) first.chars().filter(c -> c == '\t').count() + 1;
      }
      return FieldScanner.WHITESPACE;
    }
    for (char candidate : new char[] {'\t', ';', ',', '|'}) {
      long lineCount = lines.stream().filter(line -> line.indexOf(candidate) >= 0).count();
      // A one-column vertex file may hold ids with punctuation, so its header must agree.
      boolean isInFirst = first.indexOf(candidate) >= 0;
      if (2 * lineCount > lines.size()
          ? isInFirst || !options.isVertexFile()
          : 2 * lineCount == lines.size() && isInFirst) {
        return candidate;
      }
    }
    // Tabs never occur in ids, so this keeps the spaces in a one-column file's ids.
    return options.isVertexFile() ? '\t' : FieldScanner.WHITESPACE;
  }

  private boolean isNumericColumn(int index) {
    List<String> values = TextSample.getValues(rows, index);
    return values.isEmpty() || values.stream().anyMatch(TextSample::isNumber);
  }
}
