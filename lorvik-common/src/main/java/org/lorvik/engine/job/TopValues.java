package org.lorvik.engine.job;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.TopValue;

/**
 * Selects the rows with the largest values. Ties go to the smaller id, so placement is irrelevant.
 */
public final class TopValues {
  public static final int MAX_COUNT = 1000;

  /** Puts the largest value first. */
  public static final Comparator<TopValue> ORDER =
      Comparator.comparingLong(TopValue::getSortKey)
          .reversed()
          .thenComparingLong(TopValue::getVertexId);

  private TopValues() {}

  /** Returns the first {@code count} of {@code rows} in {@link #ORDER}. */
  public static List<TopValue> selectLargest(Collection<TopValue> rows, int count) {
    return rows.stream().sorted(ORDER).limit(count).toList();
  }

  /** Adds one worker's output to {@code output}, and keeps the {@code count} largest values. */
  public static void mergeOutput(OutputManifest.Builder output, OutputManifest other, int count) {
    List<TopValue> rows = selectLargest(output.mergeFrom(other).getTopValuesList(), count);
    output.clearTopValues().addAllTopValues(rows);
  }
}
