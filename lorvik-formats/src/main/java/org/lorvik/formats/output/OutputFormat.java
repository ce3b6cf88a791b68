package org.lorvik.formats.output;

import java.util.Locale;

/** The file format of a job's result. */
public enum OutputFormat {
  /** {@code id<TAB>value} lines. */
  TSV,
  /** The header {@code id,value}, then one line per vertex. */
  CSV,
  /** The columns {@code id} and {@code value}. */
  PARQUET;

  /** Parses {@code tsv}, {@code csv} or {@code parquet}. An empty name selects TSV. */
  public static OutputFormat parseName(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "", "tsv" -> TSV;
      case "csv" -> CSV;
      case "parquet" -> PARQUET;
      default ->
          throw new IllegalArgumentException(
              "the output format must be tsv, csv or parquet, but is '" + name + "'");
    };
  }

  /** Returns the suffix from which other tools infer the format. TSV files have none. */
  public String getFileExtension() {
    return this == TSV ? "" : "." + name().toLowerCase(Locale.ROOT);
  }
}
