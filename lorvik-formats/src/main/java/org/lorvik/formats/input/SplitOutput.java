package org.lorvik.formats.input;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.EdgeSink;

/** The sink for the input's id type, and the summary that a reader builds. */
final class SplitOutput {
  private final @Nullable EdgeSink sink;
  private final @Nullable StringEdgeSink stringSink;
  final DroppedRows droppedRows;
  String invalidWeightMessage = "";
  long declaredEdgeCount = -1;
  long edgeLineCount;
  @Nullable InputReading reading;

  SplitOutput(@Nullable EdgeSink sink, @Nullable StringEdgeSink stringSink, InputOptions options) {
    this.droppedRows = new DroppedRows(options.values());
    this.sink = sink;
    this.stringSink = stringSink;
  }

  EdgeSink getSink() {
    return Objects.requireNonNull(sink);
  }

  StringEdgeSink getStringSink() {
    return Objects.requireNonNull(stringSink);
  }

  /** Returns whether {@code weight} is negative, NaN or infinite, and no problem is recorded. */
  boolean isFirstInvalidWeight(double weight) {
    return !(weight >= 0 && weight < Double.POSITIVE_INFINITY) && invalidWeightMessage.isEmpty();
  }
}
