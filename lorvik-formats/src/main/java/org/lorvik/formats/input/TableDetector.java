package org.lorvik.formats.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Detects the delimiter, header, columns and id type of a text table from its first rows. */
final class TableDetector {
  private static final int SAMPLE_ROW_COUNT = 64;
  private static final int SAMPLE_FIELD_COUNT = 4096;
  private static final long SAMPLE_CHARACTER_COUNT = 1 << 16;
  private static final Pattern NUMBER = Pattern.compile("[-+]?[.,]?\\d[\\d.,]*+([eE][-+]?\\d+)?");
  private static final Pattern NUMERIC_ID =
      Pattern.compile("[-+]?\\d++(\\.\\d++)?([eE][-+]?\\d+)?");
  private static final Pattern NAME = Pattern.compile("[\\p{L}_][-\\p{L}\\p{N}_ ()]*+");
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*+\"");
  private static final Pattern STARTS_WITH_IDS =
      Pattern.compile("[-+]?\\d++(\\s++([-+]?\\d++(\\s|$)|#)|$)");

  private final InputFile file;
  private final InputOptions options;
  private final TextLayout layout;
  private final List<List<String>> rows = new ArrayList<>();
  private long firstRowEndOffset;

  TableDetector(InputFile file, TextLayout layout) {
    this.file = file;
    this.options = file.options;
    this.layout = layout;
  }

  void detectTable() throws IOException {
    layout.delimiter = detectDelimiter(sampleLines());
    sampleRows();
    boolean isAdjacency = TextLayout.isAdjacency(file);
    if (!rows.isEmpty() && (isAdjacency ? options.isTrue("header") : detectHeader())) {
      layout.header = rows.removeFirst();
      layout.dataOffset = firstRowEndOffset;
    }
    if (!isAdjacency && !rows.isEmpty()) {
      layout.columns = Columns.resolve(file, layout.header, this::isNumericColumn);
    }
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
    List<String> ids =
        rows.stream()
            .flatMap(
                row -> Stream.of(getField(row, columns.source()), getField(row, columns.target())))
            .filter(id -> !id.isEmpty())
            .toList();
    if (layout.mayHeaderBeData && options.hasStringIds()) {
      checkHeaderEvidence(ids);
    }
    boolean isNumeric =
        2 * ids.stream().filter(NUMERIC_ID.asMatchPredicate()).count() >= ids.size();
    layout.sampledIdType =
        rows.isEmpty() ? Optional.empty() : Optional.of(isNumeric ? IdType.INTEGER : IdType.STRING);
  }

  /** Returns the first data lines without their quoted text. */
  private List<String> sampleLines() throws IOException {
    List<String> sample = new ArrayList<>();
    long characterCount = 0;
    boolean allowsComments = !options.getValue("comments").equals("false");
    try (LineBuffer lines = new LineBuffer(file, 0, Long.MAX_VALUE)) {
      while (sample.size() < SAMPLE_ROW_COUNT && characterCount < SAMPLE_CHARACTER_COUNT) {
        boolean isData = lines.getOffset() >= layout.dataOffset;
        String line = lines.readLine();
        if (line == null) {
          break;
        }
        line = line.strip();
        boolean isComment = allowsComments && (line.startsWith("#") || line.startsWith("%"));
        if (isData && sample.isEmpty() && line.matches("sep=.?")) { // Excel's delimiter line.
          layout.dataOffset = lines.getOffset();
        } else if (isData && !line.isEmpty() && !isComment) {
          sample.add(QUOTED_TEXT.matcher(line).replaceAll("q"));
          characterCount += line.length();
        }
      }
    }
    return sample;
  }

  private char detectDelimiter(List<String> sample) {
    String delimiter = options.getValue("delimiter");
    String format = options.getValue("format");
    if (delimiter.equals("tab") || (delimiter.isEmpty() && format.equals("tsv"))) {
      return '\t';
    }
    if (!delimiter.isEmpty()) {
      return delimiter.equals("whitespace") ? FieldScanner.WHITESPACE : delimiter.charAt(0);
    }
    if (sample.isEmpty() || format.equals("edges") || format.equals("snap")) {
      return FieldScanner.WHITESPACE;
    }
    String first = sample.getFirst();
    if (STARTS_WITH_IDS.matcher(first).lookingAt()
        && !(options.hasColumnOption() && first.contains("\t") && !first.contains(" "))) {
      if (!first.contains(" ") && !first.contains("\t\t")) {
        layout.tabSeparatedFieldCount = (int) first.chars().filter(c -> c == '\t').count() + 1;
      }
      return FieldScanner.WHITESPACE;
    }
    for (char candidate : new char[] {'\t', ';', ',', '|'}) {
      long lineCount = sample.stream().filter(line -> line.indexOf(candidate) >= 0).count();
      // A one-column vertex file may hold ids with punctuation, so its header must agree.
      boolean isInFirst = first.indexOf(candidate) >= 0;
      if (2 * lineCount > sample.size()
          ? isInFirst || !options.isVertexFile()
          : 2 * lineCount == sample.size() && isInFirst) {
        return candidate;
      }
    }
    // Tabs never occur in ids, so this keeps the spaces in a one-column file's ids.
    return options.isVertexFile() ? '\t' : FieldScanner.WHITESPACE;
  }

  private void sampleRows() throws IOException {
    try (LineBuffer lines = new LineBuffer(file, 0, Long.MAX_VALUE)) {
      FieldScanner fields = new FieldScanner(lines, layout.delimiter, options, false);
      while (rows.size() < SAMPLE_ROW_COUNT
          && (rows.size() < 2 || lines.getOffset() < firstRowEndOffset + SAMPLE_CHARACTER_COUNT)
          && lines.startLine()) {
        List<String> row = new ArrayList<>();
        if (lines.getOffset() >= layout.dataOffset) {
          for (boolean isFirst = true; fields.findField(isFirst); isFirst = false) {
            if (row.size() < SAMPLE_FIELD_COUNT) {
              row.add(fields.getText());
            }
          }
        }
        lines.skipLine();
        while (!row.isEmpty() && row.getLast().isEmpty()) {
          row.removeLast();
        }
        if (!row.isEmpty()) {
          firstRowEndOffset = rows.isEmpty() ? lines.getOffset() : firstRowEndOffset;
          rows.add(row);
        }
      }
    }
  }

  /** Skips a first row only on evidence that it is no edge, and otherwise asks for an option. */
  private boolean detectHeader() {
    if (options.hasValue("header")) {
      return options.isTrue("header");
    }
    List<String> first = rows.getFirst();
    if (Stream.of("source_column", "target_column", "weight_column")
        .anyMatch(option -> Columns.isColumnName(options.getValue(option)))) {
      return true;
    }
    List<List<String>> laterRows = rows.subList(1, rows.size());
    if (Columns.hasKnownNames(first, options)) {
      if (first.stream().anyMatch(NUMBER.asMatchPredicate())) {
        throw createHeaderError(first);
      }
      // A third name, such as "weight", makes the row an invalid edge unless options ignore it.
      layout.mayHeaderBeData =
          first.size() == (options.isVertexFile() ? 1 : 2) || ignoresOtherColumns();
      return true;
    }
    if (!first.stream().allMatch(field -> field.isEmpty() || NAME.matcher(field).matches())
        || laterRows.stream()
            .filter(row -> !row.equals(first))
            .anyMatch(row -> row.contains(first.getFirst()) || row.contains(first.getLast()))) {
      return false;
    }
    if (laterRows.isEmpty() || !laterRows.stream().allMatch(row -> isDataBelowNames(first, row))) {
      throw createHeaderError(first);
    }
    return true;
  }

  private boolean ignoresOtherColumns() {
    return options.hasColumnOption()
        && Columns.resolve(file, List.of(), _ -> false).weight() == Columns.NONE;
  }

  /**
   * Above string ids, customary names are a header only if the {@code ids} below are no words, or
   * if a delimited table has names such as {@code source,target}, which are reserved for headers.
   */
  private void checkHeaderEvidence(List<String> ids) {
    boolean differsFromIds = !ids.isEmpty() && ids.stream().noneMatch(NAME.asMatchPredicate());
    boolean isReserved =
        layout.delimiter != FieldScanner.WHITESPACE
            && !layout.header.stream().allMatch(Columns::isPlausibleId);
    if (!differsFromIds && !isReserved) {
      throw createHeaderError(layout.header);
    }
  }

  /**
   * Returns whether {@code row} has weights below a word, or integers below names of id columns.
   */
  private boolean isDataBelowNames(List<String> names, List<String> row) {
    return row.size() <= names.size()
        && (row.stream().skip(2).anyMatch(NUMBER.asMatchPredicate())
            || (!options.hasStringIds()
                && (names.size() > 2 || Columns.areIdColumnNames(names))
                && row.stream().limit(2).allMatch(NUMBER.asMatchPredicate())));
  }

  private InvalidInputException createHeaderError(List<String> first) {
    return file.createError(
        "the first row %s may be a header, a title or data; set the option %s"
            .formatted(
                first.subList(0, Math.min(first.size(), 8)),
                options.isVertexFile()
                    ? "vertex_header to true or false"
                    : "header to true or false, or skip_lines"));
  }

  private boolean isNumericColumn(int index) {
    List<String> values =
        rows.stream().map(row -> getField(row, index)).filter(field -> !field.isEmpty()).toList();
    return values.isEmpty() || values.stream().anyMatch(NUMBER.asMatchPredicate());
  }

  private static String getField(List<String> row, int index) {
    return index >= 0 && index < row.size() ? row.get(index) : "";
  }
}
