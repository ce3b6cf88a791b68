package org.lorvik.engine.program;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;

/**
 * A declared channel.
 *
 * @param layoutKey the in-edge layout that it needs, or null if it is monotone or has no direction
 * @param labelProperty the index of the property that a label channel sends, and else -1
 */
public record ChannelSpec(
    String name,
    @Nullable Reducer reducer,
    @Nullable LayoutKey layoutKey,
    @Nullable DoubleBinaryOperator edgeFunction,
    boolean alwaysDense,
    @Nullable Monotone monotone,
    int labelProperty) {

  /**
   * What a monotone channel has instead of a layout.
   *
   * @param property the index of the property that a message must improve
   * @param edges the direction of sendToNeighbors, and whether it reads weights
   */
  public record Monotone(int property, LayoutKey edges) {}

  // Arbitrary. A program that sends these bits only takes the point-to-point path.
  public static final long UNCOMBINED_ABSENT_BITS = 0xFFF7_4C6F_7276_696BL;

  private static final int NO_PROPERTY = -1;

  static ChannelSpec forLabels(String name, Direction direction, int property) {
    ChannelOptions options = ChannelOptions.toNeighbors(direction).withMostFrequentValue();
    return new ChannelSpec(
        name, null, forNumbers(name, options, false).layoutKey, null, true, null, property);
  }

  static ChannelSpec forNumbers(String name, ChannelOptions options, boolean isDouble) {
    Combiner combiner = options.combiner();
    Reducer reducer = combiner == null ? null : Reducer.forCombiner(combiner, isDouble);
    ChannelSpec channel =
        new ChannelSpec(
            name,
            reducer,
            createLayoutKey(options),
            options.edgeFunction(),
            options.alwaysDense(),
            null,
            NO_PROPERTY);
    if (options.edgeFunction() != null && (!isDouble || combiner == null)) {
      throw channel.createException("has an edge function, so it needs doubles and a combiner");
    }
    if (options.mostFrequent() && (isDouble || combiner != null || options.direction() == null)) {
      throw channel.createException(
          "delivers the most frequent value, so it needs longs, a direction and no combiner");
    }
    return channel;
  }

  /** Its messages are always point-to-point, so it has no layout. */
  static ChannelSpec forBytes(String name, ChannelOptions options) {
    ChannelSpec channel = forNumbers(name, ChannelOptions.toVertices(), false);
    if (options.combiner() != null || options.edgeFunction() != null || options.mostFrequent()) {
      throw channel.createException(
          "carries bytes, so it cannot have a combiner, an edge function or a most frequent value");
    }
    return channel;
  }

  /** Returns null if {@code options} has no direction. */
  static @Nullable LayoutKey createLayoutKey(ChannelOptions options) {
    return options.direction() == null
        ? null
        : LayoutKey.newBuilder()
            .setDirection(EdgeDirection.valueOf(options.direction().name()))
            .setCombined(options.combiner() != null)
            .setCounted(options.mostFrequent())
            .setWeighted(options.edgeFunction() != null)
            .build();
  }

  ChannelSpec toMonotone(int property) {
    if (layoutKey == null
        || reducer == null
        || reducer == Reducer.DOUBLE_SUM
        || reducer == Reducer.LONG_SUM
        || alwaysDense) {
      throw createException(
          "is monotone, so it needs a direction and a MIN or MAX combiner, and cannot be always"
              + " dense");
    }
    return new ChannelSpec(
        name, reducer, null, edgeFunction, false, new Monotone(property, layoutKey), NO_PROPERTY);
  }

  /** Returns an exception whose message is the channel's name followed by {@code problem}. */
  public IllegalArgumentException createException(String problem) {
    return new IllegalArgumentException("channel '" + name + "' " + problem);
  }

  /** Runs a hot loop that may call the edge function, whose exceptions fail the job. */
  public void runEdgeLoop(Runnable loop) {
    try {
      CompilationBarrier.runSeparately(loop);
    } catch (RuntimeException | Error failure) {
      if (edgeFunction == null || failure instanceof JobFailedException) {
        throw failure;
      }
      throw ProgramClass.describeFailure("the edge function of channel '" + name + "'", failure);
    }
  }

  /** Returns whether a vertex receives the most frequent of its messages. */
  public boolean isMode() {
    return layoutKey != null && layoutKey.getCounted();
  }

  /** Returns whether this is a mode channel whose values are those of a property. */
  public boolean isLabel() {
    return labelProperty != NO_PROPERTY;
  }

  /** Returns whether only the values that changed since the previous superstep travel. */
  public boolean sendsChanges() {
    return isMode() && alwaysDense;
  }

  /** Returns the bits that stand for "no message" in outboxes, export vectors and inboxes. */
  public long getAbsentBits() {
    return reducer == null ? UNCOMBINED_ABSENT_BITS : reducer.getAbsentBits();
  }
}
