package org.lorvik.engine.program;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.LayoutKey;

/**
 * A declared channel.
 *
 * @param layoutKey the in-edge layout that it needs, or null if it is monotone or has no direction
 */
public record ChannelSpec(
    String name,
    @Nullable Reducer reducer,
    @Nullable LayoutKey layoutKey,
    @Nullable DoubleBinaryOperator edgeFunction,
    boolean alwaysDense,
    @Nullable Monotone monotone) {

  /**
   * What a monotone channel has instead of a layout.
   *
   * @param property the index of the property that a message must improve
   * @param edges the direction of sendToNeighbors, and whether it reads weights
   */
  public record Monotone(int property, LayoutKey edges) {}

  // Arbitrary. A program that sends these bits only takes the point-to-point path.
  public static final long UNCOMBINED_ABSENT_BITS = 0xFFF7_4C6F_7276_696BL;

  /** Returns whether a vertex receives the most frequent of its messages. */
  public boolean isMode() {
    return layoutKey != null && layoutKey.getCounted();
  }

  /** Returns the bits that stand for "no message" in outboxes, export vectors and inboxes. */
  public long getAbsentBits() {
    return reducer == null ? UNCOMBINED_ABSENT_BITS : reducer.getAbsentBits();
  }
}
