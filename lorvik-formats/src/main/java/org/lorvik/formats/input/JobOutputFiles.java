package org.lorvik.formats.input;

import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;

/** Recognizes the text files of a job's output, whose layout needs no guess. */
final class JobOutputFiles {
  /** An internal option, which is true for such a file. */
  static final String OPTION = "is_job_output";

  private static final Pattern NAME = Pattern.compile("(?s).*/part-\\d{5,}(\\.csv)?");
  private static final Pattern TSV_ROW =
      Pattern.compile("[^\t]++(\t(-?\\d++(\\.\\d++(E-?\\d++)?)?|-?Infinity|NaN))++");

  private JobOutputFiles() {}

  /** Sets the options of {@code file} that the user has not set, if it has an output's form. */
  static void presetOptions(InputFile file) throws IOException {
    if (!NAME.matcher(file.location).matches()) {
      return;
    }
    boolean isCsv = file.location.endsWith(".csv");
    try (LineBuffer lines = new LineBuffer(file, 0, Long.MAX_VALUE)) {
      String line = lines.readLine();
      if (line != null && (isCsv ? line.matches("id,\\S.*") : TSV_ROW.matcher(line).matches())) {
        Map.of(
                OPTION,
                "true",
                "comments",
                "false",
                "trim",
                "false",
                "delimiter",
                isCsv ? "," : "tab",
                "header",
                Boolean.toString(isCsv))
            .forEach(file.options.values()::putIfAbsent);
      }
    }
  }
}
