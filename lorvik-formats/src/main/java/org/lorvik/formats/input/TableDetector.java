package org.lorvik.formats.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Detects the delimiter, header, columns and id type of a text table from its first rows. */
final class TableDetector {
  private static final int SAMPLE_ROW_COUNT = 64;
  private static final int SAMPLE_FIELD_COUNT = 4096;
  private static final long SAMPLE_CHARACTER_COUNT = 1 << 16;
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
  private final List<List<String>> rows = new ArrayList<>();
  private long firstRowEndOffset;

  /** The last comment line above the first row. */
  private @Nullable String lastComment;

  TableDetector(InputFile file, TextLayout layout) {
    this.file = file;
    this.options = file.options;
    this.layout = layout;
  }

  void detectTable() throws IOException {
    layout.delimiter = detectDelimiter(sampleLines());
    sampleRows();
    boolean isAdjacency = file.isAdjacency();
    HeaderDetector headerDetector = new HeaderDetector(file, layout);
    if (!isAdjacency && !rows.isEmpty() && lastComment != null) {
      headerDetector.checkCommentedHeader(lastComment, rows.getFirst());
    }
    if (!rows.isEmpty()
        && (isAdjacency ? options.isTrue("header") : headerDetector.detectHeader(rows))) {
      layout.header = rows.removeFirst();
      layout.dataOffset = firstRowEndOffset;
    }
    if (!isAdjacency && !rows.isEmpty()) {
      layout.columns = Columns.resolve(file, layout.header, this::isNumericColumn);
      headerDetector.checkHeaderWidth(rows);
      headerDetector.checkHeaderUnderline(rows.getFirst());
    }
    setFieldCounts();
    List<String> ids = getSampledIds();
    if (layout.mayHeaderBeData && options.hasStringIds()) {
      headerDetector.checkHeaderEvidence(ids);
    }
    layout.sampledIdType = rows.isEmpty() ? Optional.empty() : Optional.of(detectIdType(ids));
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
    return rows.stream()
        .flatMap(row -> Stream.of(getField(row, columns.source()), getField(row, columns.target())))
        .filter(id -> !id.isEmpty())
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
    return 2 * numericCount >= ids.size() ? IdType.INTEGER : IdType.STRING;
  }

  /** Returns the first data lines without their quoted text. */
  private List<String> sampleLines() throws IOException {
    List<String> sample = new ArrayList<>();
    long characterCount = 0;
    try (LineBuffer lines = new LineBuffer(file, 0, Long.MAX_VALUE)) {
      while (sample.size() < SAMPLE_ROW_COUNT && characterCount < SAMPLE_CHARACTER_COUNT) {
        boolean isData = lines.getOffset() >= layout.dataOffset;
        String line = lines.readLine();
        if (line == null) {
          break;
        }
        line = line.strip();
        boolean isComment =
            options.allowsComments() && (line.startsWith("#") || line.startsWith("%"));
        if (isData && sample.isEmpty() && line.matches("sep=.?")) { // Excel's delimiter line.
          layout.dataOffset = lines.getOffset();
        } else if (isData && !line.isEmpty() && !isComment) {
          sample.add(QUOTED_TEXT.matcher(line).replaceAll("q"));
          characterCount += line.length();
        } else if (isData && isComment && sample.isEmpty()) {
          lastComment = line;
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

  private boolean isNumericColumn(int index) {
    List<String> values =
        rows.stream().map(row -> getField(row, index)).filter(field -> !field.isEmpty()).toList();
    return values.isEmpty() || values.stream().anyMatch(HeaderDetector.NUMBER.asMatchPredicate());
  }

  private static String getField(List<String> row, int index) {
    return index >= 0 && index < row.size() ? row.get(index) : "";
  }
}
