package org.lorvik.api;

/**
 * Consecutive vertices of one partition, valid during one call of {@link
 * BatchProgram#computeBatch}.
 *
 * <p>A method with arrays has the effect of its default implementation, which calls a method of
 * {@link Vertex} for each vertex in order. Arrays may be longer than the batch.
 */
public interface VertexBatch {
  int MAX_VERTEX_COUNT = 1024;

  /** Returns the number of vertices, from 1 to {@link #MAX_VERTEX_COUNT}. */
  int getVertexCount();

  /** Returns one vertex, which is valid until the next call of a method of this batch. */
  Vertex getVertex(int index);

  /** Returns the superstep, the graph's size, and the aggregates and globals. */
  default SuperstepContext getContext() {
    return getVertex(0);
  }

  default void readOutDegrees(int[] target) {
    for (int index = 0; index < getVertexCount(); index++) {
      target[index] = getVertex(index).getOutDegree();
    }
  }

  default void readValues(DoubleProperty property, double[] target) {
    for (int index = 0; index < getVertexCount(); index++) {
      target[index] = getVertex(index).getValue(property);
    }
  }

  default void readValues(LongProperty property, long[] target) {
    for (int index = 0; index < getVertexCount(); index++) {
      target[index] = getVertex(index).getValue(property);
    }
  }

  default void writeValues(DoubleProperty property, double[] values) {
    for (int index = 0; index < getVertexCount(); index++) {
      getVertex(index).setValue(property, values[index]);
    }
  }

  default void writeValues(LongProperty property, long[] values) {
    for (int index = 0; index < getVertexCount(); index++) {
      getVertex(index).setValue(property, values[index]);
    }
  }

  default void readCombinedMessages(DoubleChannel channel, double[] target) {
    for (int index = 0; index < getVertexCount(); index++) {
      target[index] = getVertex(index).getCombinedMessage(channel);
    }
  }

  default void readCombinedMessages(LongChannel channel, long[] target) {
    for (int index = 0; index < getVertexCount(); index++) {
      target[index] = getVertex(index).getCombinedMessage(channel);
    }
  }

  /** {@code target} has one array per element of the vectors. */
  default void readCombinedMessages(DoubleVectorChannel channel, double[][] target) {
    double[] vector = new double[target.length];
    for (int index = 0; index < getVertexCount(); index++) {
      getVertex(index).readCombinedMessage(channel, vector);
      for (int element = 0; element < vector.length; element++) {
        target[element][index] = vector[element];
      }
    }
  }

  default void sendToNeighbors(DoubleChannel channel, double[] values) {
    for (int index = 0; index < getVertexCount(); index++) {

      getVertex(index).sendToNeighbors(channel, values[index]);
    }
  }

  default void sendToNeighbors(LongChannel channel, long[] values) {
    for (int index = 0; index < getVertexCount(); index++) {

      getVertex(index).sendToNeighbors(channel, values[index]);
    }
  }

  /** {@code values} has one array per element of the vectors. */
  default void sendToNeighbors(DoubleVectorChannel channel, double[][] values) {
    double[] vector = new double[values.length];
    for (int index = 0; index < getVertexCount(); index++) {
      for (int element = 0; element < vector.length; element++) {
        vector[element] = values[element][index];
      }
      getVertex(index).sendToNeighbors(channel, vector);
    }
  }

  default void addToAggregate(DoubleAggregator aggregator, double[] values) {
    for (int index = 0; index < getVertexCount(); index++) {

      getVertex(index).addToAggregate(aggregator, values[index]);
    }
  }

  default void addToAggregate(LongAggregator aggregator, long[] values) {
    for (int index = 0; index < getVertexCount(); index++) {

      getVertex(index).addToAggregate(aggregator, values[index]);
    }
  }
}
