package org.lorvik.formats.input;

import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The indexes of a table's source, target and weight columns, or {@link #NONE}. In a vertex file,
 * the source is the vertex.
 *
 * @param weightProblem empty, or why the table cannot be used by an algorithm that needs weights
 */
record Columns(int source, int target, int weight, String weightProblem) {
  static final int NONE = -1;

  private static final String ID_SUFFIX = "(node|vertex)?(id)?";
  private static final Pattern SOURCE_NAME =
      Pattern.compile("(source|src|from|origin|start)" + ID_SUFFIX + "|(node|vertex|id)1");
  private static final Pattern TARGET_NAME =
      Pattern.compile("(target|dst|dest|destination|to|end)" + ID_SUFFIX + "|(node|vertex|id)2");
  private static final Pattern WEIGHT_NAME =
      Pattern.compile("(edge)?weights?|w|cost|distance|length|value|count");
  private static final Pattern VERTEX_NAME = Pattern.compile("(node|vertex)(id)?|id");
  private static final Pattern PLAUSIBLE_ID =
      Pattern.compile("from|to|start|end|origin|destination|(node|vertex)[12]?|id[12]");
  private static final Pattern ID_NAME_PAIR =
      Pattern.compile("(?i:u,v|i,j|(.+)1,\\1[2]|(.+[_ ])a,\\2b)|.+([_ ]id|Id|ID),.+([_ ]id|Id|ID)");

  /** Returns whether the fields are the customary names of the id columns. */
  static boolean hasKnownNames(List<String> fields, InputOptions options) {
    return options.isVertexFile()
        ? !findMatches(fields, VERTEX_NAME).isEmpty()
        : !findMatches(fields, SOURCE_NAME).isEmpty()
            && !findMatches(fields, TARGET_NAME).isEmpty();
  }

  /** Returns whether an option or a customary name selects {@code name} as ids or weights. */
  static boolean isSelectedName(String name, InputOptions options) {
    return options.isVertexFile()
        ? isSelectedName(name, options.getValue("source_column"), VERTEX_NAME)
        : isSelectedName(name, options.getValue("source_column"), SOURCE_NAME)
            || isSelectedName(name, options.getValue("target_column"), TARGET_NAME)
            || isSelectedName(name, options.getValue("weight_column"), WEIGHT_NAME);
  }

  private static boolean isSelectedName(String name, String option, Pattern known) {
    return option.isEmpty() ? known.matcher(normalizeName(name)).matches() : option.equals(name);
  }

  static boolean startsWithSourceAndTarget(List<String> names) {
    return findMatches(names, SOURCE_NAME).contains(0)
        && findMatches(names, TARGET_NAME).contains(1);
  }

  /** Returns whether two names are customary above integers, although strings could be ids too. */
  static boolean areIdColumnNames(List<String> names) {
    return ID_NAME_PAIR.matcher(String.join(",", names)).matches();
  }

  /** Returns whether a customary column name is also an ordinary word or a numbered vertex. */
  static boolean isPlausibleId(String name) {
    return PLAUSIBLE_ID.matcher(normalizeName(name)).matches();
  }

  static boolean isColumnName(String option) {
    return !option.matches("[0-9]{0,9}|none");
  }

  /**
   * Applies the column options and the customary names.
   *
   * @param names the header, which is empty if the table has none
   * @param isNumeric whether the column at an index could hold weights
   */
  static Columns resolve(InputFile file, List<String> names, IntPredicate isNumeric) {
    if (file.options.isVertexFile()) {
      int vertex = findColumn(file, names, "source_column", VERTEX_NAME);
      if (vertex == NONE && names.size() > 1) {
        throw file.createError(
            "cannot tell which of " + names + " is the id; set the option vertex_column");
      }
      return new Columns(Math.max(0, vertex), NONE, NONE, "");
    }
    int source = findColumn(file, names, "source_column", SOURCE_NAME);
    int target = findColumn(file, names, "target_column", TARGET_NAME);
    int weight = findColumn(file, names, "weight_column", WEIGHT_NAME);
    boolean isPositional = names.size() <= 2 || (names.size() == 3 && weight == 2);
    source = source == NONE && isPositional ? (target == 0 ? 1 : 0) : source;
    target = target == NONE && isPositional ? (source == 1 ? 0 : 1) : target;
    if (source == NONE || target == NONE || source == target) {
      throw file.createError(
          "cannot tell which columns %sare the source and the target; set the options source_column and target_column, or skip_lines for a title"
              .formatted(names.isEmpty() ? "" : "of " + names + " "));
    }
    if (file.options.hasValue("weight_column")) {
      return new Columns(source, target, weight, "");
    }
    if (names.isEmpty()) {
      weight = source < 2 && target < 2 ? 2 : NONE;
    } else if (weight == source
        || weight == target
        || (weight != NONE
            && !isNumeric.test(weight)
            && !normalizeName(names.get(weight)).contains("weight"))) {
      weight = NONE;
    }
    for (int index = 0; weight == NONE && index < names.size(); index++) {
      if (index != source && index != target && isNumeric.test(index)) {
        String problem =
            "%s: column '%s' may hold the weights; set the option weight_column to a column or to none"
                .formatted(file.location, names.get(index));
        return new Columns(source, target, NONE, problem);
      }
    }
    return new Columns(source, target, weight, "");
  }

  private static int findColumn(InputFile file, List<String> names, String option, Pattern known) {
    String value = file.options.getValue(option);
    if (value.isEmpty()) {
      List<Integer> matches = findMatches(names, known);
      if (matches.size() > 1 && known.equals(WEIGHT_NAME)) {
        matches = findMatches(names, Pattern.compile("weight"));
      }
      return matches.size() == 1 ? matches.getFirst() : NONE;
    }
    if (value.equals("none") && known.equals(WEIGHT_NAME)) {
      return NONE;
    }
    int index = names.indexOf(value);
    if (index != names.lastIndexOf(value)) {
      throw file.createError("several columns are named '" + value + "'; give the column's number");
    }
    if (index < 0 && value.matches("[0-9]{1,9}")) {
      index = Integer.parseInt(value) - 1;
    }
    if (index < 0 || (!names.isEmpty() && index >= names.size())) {
      throw file.createError(
          "there is no column '%s'; columns are numbered from 1, and the names are %s"
              .formatted(value, names));
    }
    return index;
  }

  private static List<Integer> findMatches(List<String> names, Pattern pattern) {
    return IntStream.range(0, names.size())
        .filter(index -> pattern.matcher(normalizeName(names.get(index))).matches())
        .boxed()
        .toList();
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[-_:.\\h]", "");
  }
}
