package org.lorvik.testkit;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.lorvik.engine.proto.SuperstepRecord;

/** The output and the summary of a completed {@link LocalJob}. */
public final class LocalResult {
  private final SortedMap<Long, String> values;
  private final List<SuperstepRecord> records;

  LocalResult(SortedMap<Long, String> values, List<SuperstepRecord> records) {
    this.values = values;
    this.records = records;
  }

  /** Returns the first property by vertex id, as the output files spell it. */
  public SortedMap<Long, String> getTextValues() {
    return Collections.unmodifiableSortedMap(values);
  }

  /** Returns the first property, which must be a long property, by vertex id. */
  public SortedMap<Long, Long> getLongValues() {
    return parseValues(Long::parseLong);
  }

  /** Returns the first property by vertex id. */
  public SortedMap<Long, Double> getDoubleValues() {
    return parseValues(Double::parseDouble);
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

  private <T> SortedMap<Long, T> parseValues(Function<String, T> parser) {
    SortedMap<Long, T> parsed = new TreeMap<>();
    values.forEach((id, text) -> parsed.put(id, parser.apply(text)));
    return parsed;
  }
}
