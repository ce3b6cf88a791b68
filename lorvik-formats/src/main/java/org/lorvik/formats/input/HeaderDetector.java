package org.lorvik.formats.input;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides whether the first row of a text table is a header, and rejects an ambiguous one. */
final class HeaderDetector {
  static final Pattern NUMBER = Pattern.compile("[-+]?[.,]?\\d[\\d.,]*+([eE][-+]?\\d+)?");
  private static final Pattern NAME = Pattern.compile("[\\p{L}_][-\\p{L}\\p{N}_ ()]*+");
  private static final Pattern UNDERLINE = Pattern.compile(":?-{3,}:?");

  private final InputFile file;
  private final InputOptions options;
  private final TextLayout layout;

  HeaderDetector(InputFile file, TextLayout layout) {
    this.file = file;
    this.options = file.options;
    this.layout = layout;
  }

  /** Skips a first row only on evidence that it is no edge, and otherwise asks for an option. */
  boolean detectHeader(List<List<String>> rows) {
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
    if (!(areNames(first) || areDottedNames(first, laterRows))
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

  /** Rejects a {@code comment} above the {@code first} row that is a header and affects reading. */
  void checkCommentedHeader(String comment, List<String> first) {
    String separator =
        layout.delimiter == FieldScanner.WHITESPACE ? "\\s+" : "[" + layout.delimiter + "]";
    List<String> names = List.of(comment.split(separator));
    if (names.size() != first.size() || names.getFirst().length() > 1) {
      // The marker is not the name of a column of row numbers.
      names = List.of(comment.substring(1).strip().split(separator));
    }
    if (names.size() != first.size()
        || !Columns.hasKnownNames(names, options)
        || Columns.hasKnownNames(first, options)) {
      return;
    }
    if (options.isTrue("header") && !areNames(first)) {
      throw file.createError(
          "the header '%s' is a comment, and the row below it is data; remove the option %s"
              .formatted(comment, options.isVertexFile() ? "vertex_header" : "header"));
    }
    if (!options.isVertexFile()
        && !options.hasValue("header")
        && !options.hasIdColumnOption()
        && !Columns.startsWithSourceAndTarget(names)) {
      throw file.createError(
          "the comment '%s' may be a header that does not start with the source and the target; set the options source_column and target_column to column numbers"
              .formatted(comment));
    }
  }

  /** Rejects a header whose names may contain the delimiter, which would shift the columns. */
  void checkHeaderWidth(List<List<String>> rows) {
    Columns columns = layout.columns;
    if (layout.delimiter == FieldScanner.WHITESPACE
        && (columns.source() > 1 || columns.target() > 1 || columns.weight() > 2)
        && rows.stream().allMatch(row -> row.size() < layout.header.size())) {
      throw file.createError(
          "the header %s has more fields than the rows below it; quote the names that contain spaces, or set the option skip_lines"
              .formatted(layout.header));
    }
  }

  /** Rejects a {@code row} of dashes below the header, as Markdown and SQL clients write it. */
  void checkHeaderUnderline(List<String> row) {
    if (!layout.header.isEmpty()
        && row.stream().allMatch(field -> field.isEmpty() || UNDERLINE.matcher(field).matches())) {
      throw file.createError(
          "the row %s below the header may be an underline; remove that line".formatted(row));
    }
  }

  /** Distinguishes names such as {@code gene.a}, which R writes, from ids that are host names. */
  private static boolean areDottedNames(List<String> first, List<List<String>> laterRows) {
    return !laterRows.isEmpty()
        && areNames(first.stream().map(field -> field.replace('.', '_')).toList())
        && laterRows.stream()
            .flatMap(row -> row.stream().limit(2))
            .noneMatch(id -> id.contains("."));
  }

  private static boolean areNames(List<String> fields) {
    return fields.stream().allMatch(field -> field.isEmpty() || NAME.matcher(field).matches());
  }

  private boolean ignoresOtherColumns() {
    return options.hasColumnOption()
        && Columns.resolve(file, List.of(), _ -> false).weight() == Columns.NONE;
  }

  /**
   * Above string ids, customary names are a header only if the {@code ids} below are no words, or
   * if a delimited table has names such as {@code source,target}, which are reserved for headers.
   */
  void checkHeaderEvidence(List<String> ids) {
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
}
