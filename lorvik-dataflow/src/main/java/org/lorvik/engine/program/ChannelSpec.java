package org.lorvik.engine.program;

import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.VectorWidths;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;

/**
 * What a program declared for one channel. The engine selects the channel's kind from it.
 *
 * @param edges the edges along which sendToNeighbors delivers, or null without a direction
 * @param property the index of the property that the channel sends or must improve, and else -1
 * @param roundedBitCount the number of low bits that are rounded to 0 in export slots
 * @param vectorWordCount the number of int64 in a message of a vector channel, and else 0
 * @param targetsPartitions whether each message is for a whole partition, with its first vertex as
 *     the key
 */
public record ChannelSpec(
    String name,
    @Nullable Reducer reducer,
    @Nullable LayoutKey edges,
    @Nullable DoubleBinaryOperator edgeFunction,
    boolean alwaysDense,
    boolean carriesBytes,
    int property,
    int roundedBitCount,
    int vectorWordCount,
    boolean targetsPartitions) {
  // Arbitrary. A program that sends these bits only takes the point-to-point path.
  public static final long UNCOMBINED_ABSENT_BITS = 0xFFF7_4C6F_7276_696BL;

  private static final int NO_PROPERTY = -1;

  /** Creates the spec of a channel without vectors. */
  public ChannelSpec(
      String name,
      @Nullable Reducer reducer,
      @Nullable LayoutKey edges,
      @Nullable DoubleBinaryOperator edgeFunction,
      boolean alwaysDense,
      boolean carriesBytes,
      int property,
      int roundedBitCount) {
    this(
        name,
        reducer,
        edges,
        edgeFunction,
        alwaysDense,
        carriesBytes,
        property,
        roundedBitCount,
        0,
        false);
  }

  static ChannelSpec forPartitions(String name) {
    return new ChannelSpec(name, null, null, null, false, false, NO_PROPERTY, 0, 0, true);
  }

  static ChannelSpec forLabels(String name, Direction direction, int property) {
    ChannelOptions options = ChannelOptions.toNeighbors(direction).withMostFrequentValue();
    return new ChannelSpec(
        name, null, forNumbers(name, options, false).edges, null, true, false, property, 0);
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
            false,
            NO_PROPERTY,
            Double.PRECISION - options.precision());
    if (channel.roundedBitCount != 0
        && (reducer != Reducer.DOUBLE_SUM
            || options.direction() == null
            || !options.alwaysDense())) {
      throw channel.createException(
          "has a precision, so it needs doubles, a direction and the SUM combiner, and must be"
              + " always dense");
    }
    if (options.edgeFunction() != null && (!isDouble || combiner == null)) {
      throw channel.createException("has an edge function, so it needs doubles and a combiner");
    }
    if (options.mostFrequent() && (isDouble || combiner != null || options.direction() == null)) {
      throw channel.createException(
          "delivers the most frequent value, so it needs longs, a direction and no combiner");
    }
    return channel;
  }

  /** {@code elementType} is {@code double}, {@code long} or {@code byte}. */
  static ChannelSpec forVectors(
      String name, ChannelOptions options, Class<?> elementType, int width) {
    ChannelSpec element = forNumbers(name, options, elementType == double.class);
    Combiner combiner = options.combiner();
    if (combiner == null || options.direction() == null) {
      throw element.createException("carries vectors, so it needs a direction and a combiner");
    }
    boolean isByte = elementType == byte.class;
    return new ChannelSpec(
        name,
        isByte ? Reducer.forBytes(combiner) : element.reducer,
        element.edges,
        element.edgeFunction,
        element.alwaysDense,
        false,
        NO_PROPERTY,
        element.roundedBitCount,
        VectorWidths.countWords(name, width, isByte ? Byte.BYTES : Long.BYTES),
        false);
  }

  static ChannelSpec forBytes(String name, ChannelOptions options) {
    ChannelSpec channel =
        new ChannelSpec(name, null, createLayoutKey(options), null, false, true, NO_PROPERTY, 0);
    if (options.combiner() != null || options.edgeFunction() != null || options.mostFrequent()) {
      throw channel.createException(
          "carries bytes, so it cannot have a combiner, an edge function or a most frequent value");
    }
    return channel;
  }

  /** Returns this channel with a factored layout, if it has a direction and a combiner. */
  ChannelSpec withFactoredLayout() {
    return edges == null || !edges.getCombined()
        ? this
        : new ChannelSpec(
            name,
            reducer,
            edges.toBuilder().setFactored(true).build(),
            edgeFunction,
            alwaysDense,
            carriesBytes,
            property,
            roundedBitCount,
            vectorWordCount,
            targetsPartitions);
  }

  /** Returns this channel with a property that its messages must improve. */
  ChannelSpec withImprovedProperty(int improvedProperty) {
    if (edges == null
        || reducer == null
        || reducer == Reducer.DOUBLE_SUM
        || reducer == Reducer.LONG_SUM
        || alwaysDense) {
      throw createException(
          "is monotone, so it needs a direction and a MIN or MAX combiner, and cannot be always"
              + " dense");
    }
    return new ChannelSpec(name, reducer, edges, edgeFunction, false, false, improvedProperty, 0);
  }

  /**
   * Returns whether a sender may divide its messages into lists. It combines each list, except one
   * of vectors, and the rounding of a sum of doubles would depend on their bounds.
   */
  public boolean allowsDividedLists() {
    return reducer != Reducer.DOUBLE_SUM || vectorWordCount > 0;
  }

  /** Returns whether a receiver holds all of its point-to-point messages in one buffer. */
  public boolean groupsMessagesByVertex() {
    return reducer == null && !targetsPartitions;
  }

  public boolean hasProperty() {
    return property != NO_PROPERTY;
  }

  /** Returns whether a message must improve {@link #property} to be delivered. */
  public boolean improvesProperty() {
    return hasProperty() && reducer != null;
  }

  /**
   * Returns whether an outbox column cannot hold every value that a vertex may send, such as the
   * combiner's identity, or two values for an edge function.
   */
  boolean maySendAlongEdges() {
    boolean isLabel = hasProperty() && reducer == null;
    boolean combinesInColumn =
        alwaysDense
            && edgeFunction == null
            && (vectorWordCount > 0 || reducer == Reducer.DOUBLE_SUM);
    return edges != null && !isLabel && !combinesInColumn;
  }

  /** Returns the edges of a channel that has a direction. */
  public LayoutKey requireEdges() {
    if (edges == null) {
      throw createException("has no direction");
    }
    return edges;
  }

  /** Returns an exception whose message is the channel's name followed by {@code problem}. */
  public IllegalArgumentException createException(String problem) {
    return new IllegalArgumentException("channel '" + name + "' " + problem);
  }

  /** Runs a hot loop that may call the edge function, whose exceptions fail the job. */
  public void runEdgeLoop(Runnable loop) {
    if (edgeFunction == null) {
      CompilationBarrier.runSeparately(loop);
      return;
    }
    try (var _ = new ContextLoaderScope(edgeFunction.getClass())) {
      CompilationBarrier.runSeparately(loop);
    } catch (RuntimeException | Error failure) {
      if (failure instanceof JobFailedException) {
        throw failure;
      }
      throw ProgramClass.describeFailure("the edge function of channel '" + name + "'", failure);
    }
  }

  /** Returns the bits that stand for "no message" in outboxes, export vectors and inboxes. */
  public long getAbsentBits() {
    return reducer == null ? UNCOMBINED_ABSENT_BITS : reducer.getAbsentBits();
  }

  /** Returns null if {@code options} has no direction. */
  private static @Nullable LayoutKey createLayoutKey(ChannelOptions options) {
    return options.direction() == null
        ? null
        : LayoutKey.newBuilder()
            .setDirection(EdgeDirection.valueOf(options.direction().name()))
            .setCombined(options.combiner() != null)
            .setCounted(options.mostFrequent())
            .setWeighted(options.edgeFunction() != null)
            .build();
  }

  /**
   * Rounds the double {@code bits} to the nearest with {@code roundedBitCount} trailing zero bits,
   * or towards 0 if the nearest is infinite. It has no branch.
   */
  public static long roundBits(long bits, int roundedBitCount) {
    long unit = 1L << roundedBitCount;
    long half = unit >>> 1;
    long infinityBits = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    long staysFiniteMask = ((bits & Long.MAX_VALUE) - (infinityBits - half)) >> 63;
    return (bits + (half & staysFiniteMask)) & -unit;
  }
}
