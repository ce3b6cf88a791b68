package org.lorvik.testkit;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.lorvik.engine.proto.SuperstepRecord;

/** The output and the summary of a completed {@link LocalJob}. */
public final class LocalResult {
  private final List<String> columnNames;
  // The values of each vertex, separated by tabs.
  private final SortedMap<Long, String> rows;
  private final List<SuperstepRecord> records;

  LocalResult(
      List<String> columnNames, SortedMap<Long, String> rows, List<SuperstepRecord> records) {
    this.columnNames = columnNames;
    this.rows = rows;
    this.records = records;
  }

  /** Returns the first property by vertex id, as the output files spell it. */
  public SortedMap<Long, String> getTextValues() {
    return parseValues(0, text -> text);
  }

  /** Returns the first property, which must be a long property, by vertex id. */
  public SortedMap<Long, Long> getLongValues() {
    return parseValues(0, Long::parseLong);
  }

  /** Returns the output column {@code name}, which must be a long property, by vertex id. */
  public SortedMap<Long, Long> getLongValues(String name) {
    return parseValues(findColumn(name), Long::parseLong);
  }

  /** Returns the first property by vertex id. */
  public SortedMap<Long, Double> getDoubleValues() {
    return parseValues(0, Double::parseDouble);
  }

  /** Returns the output column {@code name} by vertex id. */
  public SortedMap<Long, Double> getDoubleValues(String name) {
    return parseValues(findColumn(name), Double::parseDouble);
  }

  /** Returns the entries that the master set. */
  public Map<String, String> getSummary() {
    return records.getLast().getSummaryMap();
  }

  /** Returns the number of supersteps, including superstep 0. */
  public int getSuperstepCount() {
    return records.size();
  }

  List<SuperstepRecord> getRecords() {
    return records;
  }

  SortedMap<Long, String> getRows() {
    return rows;
  }

  private int findColumn(String name) {
    if (!columnNames.contains(name)) {
      throw new IllegalArgumentException(
          "'" + name + "' is not one of the output columns " + columnNames);
    }
    return columnNames.indexOf(name);
  }

  private <T> SortedMap<Long, T> parseValues(int column, Function<String, T> parser) {
    SortedMap<Long, T> parsed = new TreeMap<>();
    rows.forEach((id, row) -> parsed.put(id, parser.apply(row.split("\t", -1)[column])));
    return parsed;
  }
}
