package org.lorvik.formats.input;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.EdgeSink;

/** The sink for the input's id type, and the summary that a reader builds. */
final class SplitOutput {
  private final @Nullable EdgeSink sink;
  private final @Nullable StringEdgeSink stringSink;
  boolean hasWeights;
  String invalidWeightMessage = "";
  long declaredEdgeCount = -1;
  long edgeLineCount;

  SplitOutput(@Nullable EdgeSink sink, @Nullable StringEdgeSink stringSink) {
    this.sink = sink;
    this.stringSink = stringSink;
  }

  EdgeSink getSink() {
    return Objects.requireNonNull(sink);
  }

  StringEdgeSink getStringSink() {
    return Objects.requireNonNull(stringSink);
  }

  /** Records an explicit weight. Returns whether it is the first negative, NaN or infinite one. */
  boolean recordWeight(double weight) {
    hasWeights = true;
    return !(weight >= 0 && weight < Double.POSITIVE_INFINITY) && invalidWeightMessage.isEmpty();
  }
}
