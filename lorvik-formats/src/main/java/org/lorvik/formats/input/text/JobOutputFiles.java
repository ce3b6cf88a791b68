package org.lorvik.formats.input.text;

import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.file.InputFile;

/** Recognizes the text files of a job's output, whose layout needs no guess. */
public final class JobOutputFiles {

  /** An internal option: the name of the output file to which a link with another name leads. */
  private static final String TARGET_NAME_OPTION = "link_target_name";

  private static final Pattern NAME = Pattern.compile("(?s).*/part-\\d{5,}(\\.csv)?");

  /** The other fields of a row may be string ids. */
  private static final Pattern TSV_NUMBER =
      Pattern.compile("[^\t]\t(-?\\d++(\\.\\d++(E-?\\d++)?)?|-?Infinity|NaN)(\t|$)");

  private JobOutputFiles() {}

  public static InputOptions addTargetName(String location, String target, InputOptions options) {
    String name = target.substring(Math.max(0, target.lastIndexOf('/')));
    return options.isVertexFile() && !location.endsWith(name) && NAME.matcher(name).matches()
        ? options.withValue(TARGET_NAME_OPTION, name)
        : options;
  }

  /** Sets the options of {@code file} that the user has not set, if it has an output's form. */
  public static void presetOptions(InputFile file, boolean isValuesTable, boolean hasTextValues)
      throws IOException {
    Map<String, String> options = file.options.values();
    String name = options.getOrDefault(TARGET_NAME_OPTION, file.location);
    if (!NAME.matcher(name).matches()) {
      return;
    }
    boolean isCsv = name.endsWith(".csv");
    try (LineBuffer lines = new LineBuffer(file, 0, Long.MAX_VALUE)) {
      String line = lines.readLine();
      if (line == null
          || !(isCsv
              ? line.matches("id,\\S.*")
              : hasTextValues ? line.contains("\t") : TSV_NUMBER.matcher(line).find())) {
        return;
      }
    }
    options.put(InputOptions.JOB_OUTPUT, "true");
    options.putIfAbsent("delimiter", isCsv ? "," : "tab");
    options.putIfAbsent("header", Boolean.toString(isCsv));
    // Other tools use these file names too, above all for lists of ids.
    if (isValuesTable) {
      options.putIfAbsent("comments", "false");
      options.putIfAbsent("trim", "false");
    }
  }
}
