package org.lorvik.formats.input.text;

import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.schema.Columns;
import org.lorvik.formats.input.schema.TableSchema;

/** Detects a text file's format and parses the preambles of Matrix Market, DIMACS and KONECT. */
public final class Preamble {
  private static final Pattern MATRIX_BANNER =
      Pattern.compile(
          "%%?matrixmarket\\s+matrix\\s+coordinate\\s+(real|double|integer|pattern)"
              + "\\s+(general|symmetric|skew-symmetric)");
  private static final Pattern MATRIX_SIZE =
      Pattern.compile("(\\d{1,10})\\s+(\\d{1,10})\\s+(\\d{1,18})");
  private static final Pattern DIMACS_PROBLEM =
      Pattern.compile("p\\s+(sp|edges?|col)\\s+(\\d{1,10})\\s+(\\d{1,18})");
  private static final Pattern KONECT_BANNER = Pattern.compile("%\\s*(sym|asym|bip)\\s+\\w+");

  private final InputFile file;
  private final LineBuffer lines;
  private final TextLayout layout = new TextLayout();

  private Preamble(InputFile file, LineBuffer lines) {
    this.file = file;
    this.lines = lines;
  }

  public static TextLayout detectLayout(InputFile file) throws IOException {
    if (file.options.isVertexFile()) {
      JobOutputFiles.presetOptions(file, false, /* hasTextValues= */ false);
    }
    try (LineBuffer lines = LineBuffer.openSample(file)) {
      return new Preamble(file, lines).parseLines();
    }
  }

  /** Returns the offset after the option skip_lines, and refuses a file that is not text. */
  static long findTextOffset(InputFile file) throws IOException {
    try (LineBuffer lines = LineBuffer.openSample(file)) {
      Preamble preamble = new Preamble(file, lines);
      preamble.readFirstLine();
      return preamble.layout.dataOffset;
    }
  }

  private @Nullable String readFirstLine() throws IOException {
    String skipLines = file.options.getValue("skip_lines");
    int remainingCount = skipLines.isEmpty() ? 0 : Integer.parseInt(skipLines);
    while (remainingCount > 0 && lines.readLine() != null) {
      remainingCount--;
    }
    layout.textOffset = lines.getOffset();
    layout.dataOffset = layout.textOffset;
    String line = readNonBlankLine();
    if (line != null && (line.indexOf(0) >= 0 || line.startsWith("pk\3\4"))) {
      throw file.createError(
          "the file is not UTF-8 text; extract it if it is an archive, export it as CSV if it is a"
              + " workbook, or set the option encoding");
    }
    return line;
  }

  private TextLayout parseLines() throws IOException {
    String line = readFirstLine();
    if (line == null) {
      layout.sampledIdType = Optional.empty();
      return layout;
    }
    if (isFormat("mtx", line.startsWith("%%matrixmarket") || line.startsWith("%matrixmarket"))) {
      parseMatrixMarket(line);
    } else if (isFormat("konect", KONECT_BANNER.matcher(line).matches())) {
      parseKonect(line);
    } else if (!isFormat("dimacs", true) || !parseDimacs(line)) {
      if (file.options.getValue("format").equals("dimacs")) {
        throw lines.createError("expected 'p sp VERTICES EDGES' or 'p edge VERTICES EDGES'");
      }
      skipNetworkxBanner(line);
      new TableDetector(file, layout).detectTable();
      applyBipartiteOption(layout.columns.hasSeparateIdSpaces(layout.header));
      applyUndirectedOption();
      return layout;
    }
    applyOptions();
    return layout;
  }

  /** Applies the options to a format that has a preamble. */
  private void applyOptions() {
    file.checkOptions(layout.format);
    if (file.options.hasStringIds()) {
      throw file.createError("this format has integer ids, but the input's id type is string");
    }
    if (file.options.hasValue("weight_column")) {
      int weight = Columns.resolve(file, TableSchema.NO_HEADER).weight();
      layout.columns = new Columns(layout.columns.source(), layout.columns.target(), weight, "");
    }
    applyUndirectedOption();
  }

  /** NetworkX starts adjacency lists with three comments: the command, the time and a name. */
  private void skipNetworkxBanner(String firstLine) throws IOException {
    if (file.isAdjacency()
        && firstLine.startsWith("#")
        && String.valueOf(lines.readLine()).startsWith("# GMT ")
        && String.valueOf(lines.readLine()).startsWith("#")) {
      layout.dataOffset = lines.getOffset();
    }
  }

  private void applyUndirectedOption() {
    if (file.options.isTrue("undirected") && layout.reverseWeightFactor == 1) {
      layout.reverseWeightFactor = 0;
      layout.omitsReverseEdges = true;
    }
  }

  private boolean isFormat(String name, boolean isDetected) {
    return file.options.hasValue("format")
        ? file.options.getValue("format").equals(name)
        : isDetected && !file.options.isVertexFile() && !file.options.hasOnlyRows();
  }

  private void parseMatrixMarket(String bannerLine) throws IOException {
    Matcher banner = MATRIX_BANNER.matcher(bannerLine);
    if (!banner.matches()) {
      throw lines.createError(
          "expected '%%MatrixMarket matrix coordinate real|integer|pattern"
              + " general|symmetric|skew-symmetric'");
    }
    String line = bannerLine;
    while (line != null && line.startsWith("%")) {
      line = readNonBlankLine();
    }
    Matcher size = MATRIX_SIZE.matcher(line == null ? "" : line);
    if (!size.matches()) {
      throw lines.createError("expected the size line 'ROWS COLUMNS ENTRIES'");
    }
    declareCounts(size.group(1), size.group(2), size.group(3));
    layout.minFieldCount = banner.group(1).equals("pattern") ? 2 : 3;
    layout.maxFieldCount = layout.minFieldCount;
    layout.reverseWeightFactor =
        switch (banner.group(2)) {
          case "symmetric" -> 1;
          case "skew-symmetric" -> -1;
          default -> 0;
        };
    layout.format = "mtx";
    applyBipartiteOption(layout.declaredSourceCount != layout.declaredTargetCount);
  }

  private void parseKonect(String bannerLine) throws IOException {
    Matcher banner = KONECT_BANNER.matcher(bannerLine);
    if (!banner.matches()) {
      throw lines.createError("expected a KONECT header such as '% asym unweighted'");
    }
    if (bannerLine.endsWith("dynamic")) {
      throw lines.createError(
          "a dynamic KONECT network has edge removals, which are not supported");
    }
    layout.maxFieldCount = 4; // The fourth field is a timestamp.
    layout.reverseWeightFactor = banner.group(1).equals("sym") ? 1 : 0;
    layout.format = "konect";
    applyBipartiteOption(banner.group(1).equals("bip"));
  }

  /** Returns false if the lines are not a DIMACS preamble. */
  private boolean parseDimacs(String firstLine) throws IOException {
    String line = firstLine;
    // The bound stops early on an edge list whose string ids are "c".
    while (line != null && line.matches("(?s)c(\\s.*)?") && lines.getOffset() < 1 << 20) {
      line = readNonBlankLine();
    }
    Matcher problem = DIMACS_PROBLEM.matcher(line == null ? "" : line);
    if (!problem.matches()) {
      return false;
    }
    declareCounts(problem.group(2), problem.group(2), problem.group(3));
    boolean isDirected = problem.group(1).equals("sp");
    layout.format = "dimacs";
    layout.edgeTag = isDirected ? 'a' : 'e';
    layout.reverseWeightFactor = isDirected ? 0 : 1;
    layout.columns = new Columns(1, 2, 3, "");
    layout.minFieldCount = isDirected ? 4 : 3;
    layout.maxFieldCount = 4;
    return true;
  }

  private void declareCounts(String sourceCount, String targetCount, String edgeCount) {
    layout.declaredSourceCount = Long.parseLong(sourceCount);
    layout.declaredTargetCount = Long.parseLong(targetCount);
    layout.declaredEdgeCount = Long.parseLong(edgeCount);
    layout.dataOffset = lines.getOffset();
  }

  private void applyBipartiteOption(boolean isBipartite) {
    boolean hasStringIds =
        file.options.hasValue("id_type")
            ? file.options.hasStringIds()
            : layout.sampledIdType.equals(Optional.of(IdType.STRING));
    if (isBipartite && !file.options.hasValue("bipartite")) {
      throw file.createError(
          "the graph is bipartite, so a source and a target with equal ids are two vertices; "
              + (hasStringIds
                  ? "give each side its own prefix if they share ids, and set the option"
                      + " bipartite=merge"
                  : "set the option bipartite=negate to negate the target ids, or bipartite=merge"
                      + " if the sides share no ids"));
    }
    layout.negatesTargets = file.options.getValue("bipartite").equals("negate");
    if (layout.negatesTargets && (hasStringIds || layout.reverseWeightFactor != 0)) {
      throw file.createError(
          "the option bipartite=negate does not apply to "
              + (hasStringIds ? "string ids" : "a symmetric file"));
    }
  }

  private @Nullable String readNonBlankLine() throws IOException {
    String line = lines.readLine();
    while (line != null && line.isBlank()) {
      line = lines.readLine();
    }
    return line == null ? null : line.strip().toLowerCase(Locale.ROOT);
  }
}
