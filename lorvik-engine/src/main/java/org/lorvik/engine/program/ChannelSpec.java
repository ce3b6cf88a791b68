package org.lorvik.engine.program;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.LayoutKey;

/**
 * A declared channel.
 *
 * @param layoutKey the in-edge layout that it needs, or null without sendToNeighbors
 */
public record ChannelSpec(
    String name,
    @Nullable Reducer reducer,
    @Nullable LayoutKey layoutKey,
    @Nullable DoubleBinaryOperator edgeFunction,
    boolean alwaysDense) {

  // Arbitrary. A program that sends these bits only takes the point-to-point path.
  private static final long UNCOMBINED_ABSENT_BITS = 0xFFF7_4C6F_7276_696BL;

  /** Returns the bits that stand for "no message" in outboxes, export vectors and inboxes. */
  public long getAbsentBits() {
    return reducer == null ? UNCOMBINED_ABSENT_BITS : reducer.getAbsentBits();
  }
}
