package org.lorvik.api;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** The current vertex. The engine reuses this object, so it is valid only during one call. */
public interface Vertex extends SuperstepContext {
  /**
   * Returns a number whose signed order is the order of the input's ids: a signed id itself, an
   * unsigned id minus 2^63, or the number that the import gave to a string.
   */
  long getId();

  /**
   * Returns whether the graph has an id of 2^63 or more. Then {@code id ^ Long.MIN_VALUE} converts
   * between an id of this API and the 64 bits of the input's id.
   */
  default boolean hasUnsignedIds() {
    return false;
  }

  GraphPartition getPartition();

  /** Returns the position in {@link #getPartition}, from 0. */
  int getPosition();

  int getOutDegree();

  /** Returns the weight of out-edge {@code edgeIndex}, which is 1 on an unweighted graph. */
  double getEdgeWeight(int edgeIndex);

  double getValue(DoubleProperty property);

  long getValue(LongProperty property);

  /**
   * Returns a big-endian copy of the value, from position 0 to the limit. The next call for the
   * same property reuses the buffer.
   */
  ByteBuffer getValue(BytesProperty property);

  void setValue(DoubleProperty property, double value);

  void setValue(LongProperty property, long value);

  /**
   * Copies the remaining bytes of {@code value}. No method of a vertex changes a buffer's position.
   */
  void setValue(BytesProperty property, ByteBuffer value);

  default void setValue(DoubleVectorProperty property, double[] value) {
    VectorWidths.checkLength(value.length, property.width());
    for (int index = 0; index < value.length; index++) {
      setValue(property.getElement(index), value[index]);
    }
  }

  default void setValue(LongVectorProperty property, long[] value) {
    VectorWidths.checkLength(value.length, property.width());
    for (int index = 0; index < value.length; index++) {
      setValue(property.getElement(index), value[index]);
    }
  }

  default void setValue(ByteVectorProperty property, byte[] value) {
    VectorWidths.checkLength(value.length, property.getWidth());
    for (int index = 0; index < value.length / Long.BYTES; index++) {
      setValue(
          property.words().getElement(index),
          (long) ByteVectorProperty.WORD_VIEW.get(value, index * Long.BYTES));
    }
  }

  /** Copies a vector to {@code target}. Every array that holds a vector must have its width. */
  default void readValue(DoubleVectorProperty property, double[] target) {
    VectorWidths.checkLength(target.length, property.width());
    for (int index = 0; index < target.length; index++) {
      target[index] = getValue(property.getElement(index));
    }
  }

  default void readValue(LongVectorProperty property, long[] target) {
    VectorWidths.checkLength(target.length, property.width());
    for (int index = 0; index < target.length; index++) {
      target[index] = getValue(property.getElement(index));
    }
  }

  default void readValue(ByteVectorProperty property, byte[] target) {
    VectorWidths.checkLength(target.length, property.getWidth());
    for (int index = 0; index < target.length / Long.BYTES; index++) {
      ByteVectorProperty.WORD_VIEW.set(
          target, index * Long.BYTES, getValue(property.words().getElement(index)));
    }
  }

  /**
   * Returns whether the previous superstep sent this vertex a message on the channel. On a monotone
   * channel, only a message that improves the property counts.
   */
  boolean hasMessage(Channel channel);

  /** Returns the combined message of a channel with a combiner, or the combiner's identity. */
  double getCombinedMessage(DoubleChannel channel);

  /**
   * Returns the combined message of a channel with a combiner, or the combiner's identity. With
   * {@link ChannelOptions#withMostFrequentValue}, returns that value, or 0.
   */
  long getCombinedMessage(LongChannel channel);

  /** Copies the element-wise combined message, or the combiner's identity, to {@code target}. */
  void readCombinedMessage(DoubleVectorChannel channel, double[] target);

  /** Copies the element-wise combined message, or the combiner's identity, to {@code target}. */
  void readCombinedMessage(LongVectorChannel channel, long[] target);

  /** Copies the element-wise combined message, or the combiner's identity, to {@code target}. */
  void readCombinedMessage(ByteVectorChannel channel, byte[] target);

  /** Returns the messages of a channel without a combiner, in a fixed order. */
  DoubleMessages getMessages(DoubleChannel channel);

  /** Returns the messages of a channel without a combiner, in a fixed order. */
  LongMessages getMessages(LongChannel channel);

  /** Returns the messages in a fixed order. */
  BytesMessages getMessages(BytesChannel channel);

  /** Sends the value along each edge in the channel's direction. */
  void sendToNeighbors(DoubleChannel channel, double value);

  /** Sends the value along each edge in the channel's direction. */
  void sendToNeighbors(LongChannel channel, long value);

  /** Sends a copy of the remaining bytes along each edge in the channel's direction. */
  void sendToNeighbors(BytesChannel channel, ByteBuffer value);

  /** Sends a copy of the vector along each edge in the channel's direction. */
  void sendToNeighbors(DoubleVectorChannel channel, double[] value);

  /** Sends a copy of the vector along each edge in the channel's direction. */
  void sendToNeighbors(LongVectorChannel channel, long[] value);

  /** Sends a copy of the vector along each edge in the channel's direction. */
  void sendToNeighbors(ByteVectorChannel channel, byte[] value);

  /**
   * Like {@code sendToNeighbors} on a monotone channel, but a neighbour in the same partition may
   * receive the value in this superstep. It then runs once more, in the order of the best message.
   * Superstep counts and aggregates therefore depend on the partitions, but not on their placement.
   */
  default void sendToNeighborsEagerly(DoubleChannel channel, double value) {
    sendToNeighbors(channel, value);
  }

  /** Like {@link #sendToNeighborsEagerly(DoubleChannel, double)}, for longs. */
  default void sendToNeighborsEagerly(LongChannel channel, long value) {
    sendToNeighbors(channel, value);
  }

  /** Sends the value to the target of one out-edge, without the edge function. */
  void sendAlongEdge(DoubleChannel channel, int edgeIndex, double value);

  /** Sends the value to the target of one out-edge. */
  void sendAlongEdge(LongChannel channel, int edgeIndex, long value);

  /** Sends a copy of the remaining bytes to the target of one out-edge. */
  void sendAlongEdge(BytesChannel channel, int edgeIndex, ByteBuffer value);

  /** Sends the value to any vertex. The job fails if the graph has no such vertex. */
  void sendMessage(DoubleChannel channel, long targetId, double value);

  /** Sends the value to any vertex. The job fails if the graph has no such vertex. */
  void sendMessage(LongChannel channel, long targetId, long value);

  /**
   * Sends a copy of the remaining bytes to any vertex. The job fails if there is no such vertex.
   */
  void sendMessage(BytesChannel channel, long targetId, ByteBuffer value);

  void addToAggregate(DoubleAggregator aggregator, double value);

  void addToAggregate(LongAggregator aggregator, long value);

  /** Returns a generator seeded by the job seed, the vertex id and the superstep. */
  RandomGenerator getRandom();

  /**
   * Skips this vertex until it receives a message or the master activates all vertices. The job
   * ends when all have halted and no message is in flight.
   */
  void voteToHalt();
}
