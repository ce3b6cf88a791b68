package org.lorvik.api;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Collects a program's declarations. Every method throws IllegalStateException once the program's
 * constructor has returned.
 */
public interface Schema {
  /** The most bytes in one message or in one value of a bytes property: 16 MiB. */
  int MAX_BYTES_LENGTH = 1 << 24;

  /** Adds a value per vertex, initially 0. The first property is the job's output. */
  DoubleProperty addDoubleProperty(String name);

  /** Adds a value per vertex, initially 0. The first property is the job's output. */
  LongProperty addLongProperty(String name);

  /**
   * Adds a long property whose values are vertex ids, such as a component's label. If the graph has
   * string ids, the output shows those, and an empty string for a value that is not a vertex id.
   */
  LongProperty addVertexIdProperty(String name);

  DoubleChannel addDoubleChannel(String name, ChannelOptions options);

  LongChannel addLongChannel(String name, ChannelOptions options);

  /**
   * Adds a channel that delivers a vertex's combined message only if it improves {@code property}:
   * if it is smaller for MIN, or larger for MAX, in the order of {@link Double#compare}. The engine
   * drops most other messages at the sender, or never creates them.
   *
   * <p>A vertex that receives a message must set the property to it or to a better value, and after
   * superstep 0 no vertex may worsen the property. Otherwise the job fails.
   *
   * @param options with a direction and a MIN or MAX combiner, and not always dense
   */
  DoubleChannel addMonotoneChannel(String name, ChannelOptions options, DoubleProperty property);

  /** Like {@link #addMonotoneChannel(String, ChannelOptions, DoubleProperty)}, for longs. */
  LongChannel addMonotoneChannel(String name, ChannelOptions options, LongProperty property);

  /**
   * Adds a channel on which every vertex, halted or not, sends its value of {@code label} to its
   * neighbours after each superstep. A vertex receives the most frequent of those values, and the
   * smallest on a tie. That message activates a halted vertex only if it differs from the vertex's
   * own label, so a superstep costs little where labels are stable.
   *
   * <p>The send methods reject this channel. Its messages never end, so the master must halt the
   * job.
   */
  LongChannel addLabelChannel(String name, Direction direction, LongProperty label);

  /** Adds a channel of variable-length messages. It cannot have a combiner or an edge function. */
  BytesChannel addBytesChannel(String name, ChannelOptions options);

  /** Adds a variable-length value per vertex, initially empty. It cannot be the first property. */
  BytesProperty addBytesProperty(String name);

  /**
   * Adds 1 to 128 doubles per vertex, as properties named {@code name_0}, {@code name_1} and so on.
   */
  default DoubleVectorProperty addDoubleVectorProperty(String name, int width) {
    int firstIndex = 0;
    for (int index = 0, count = VectorWidths.countWords(name, width, Double.BYTES);
        index < count;
        index++) {
      firstIndex = addDoubleProperty(name + "_" + index).index() - index;
    }
    return new DoubleVectorProperty(firstIndex, width);
  }

  /** Like {@link #addDoubleVectorProperty}, for longs. */
  default LongVectorProperty addLongVectorProperty(String name, int width) {
    int firstIndex = 0;
    for (int index = 0, count = VectorWidths.countWords(name, width, Long.BYTES);
        index < count;
        index++) {
      firstIndex = addLongProperty(name + "_" + index).index() - index;
    }
    return new LongVectorProperty(firstIndex, width);
  }

  /** Adds {@code width} bytes per vertex, initially 0: a multiple of 8, up to 1,024. */
  default ByteVectorProperty addByteVectorProperty(String name, int width) {
    return new ByteVectorProperty(
        addLongVectorProperty(name, VectorWidths.countWords(name, width, Byte.BYTES)));
  }

  /**
   * Adds a channel whose messages are 1 to 128 doubles. The combiner, the edge function and the
   * precision apply to each element. It supports only {@code sendToNeighbors}.
   *
   * @param options with a direction and a combiner
   */
  DoubleVectorChannel addDoubleVectorChannel(String name, int width, ChannelOptions options);

  /** Like {@link #addDoubleVectorChannel}, for longs. */
  LongVectorChannel addLongVectorChannel(String name, int width, ChannelOptions options);

  /**
   * Like {@link #addDoubleVectorChannel}, for signed bytes. The width is a multiple of 8, up to
   * 1,024.
   */
  ByteVectorChannel addByteVectorChannel(String name, int width, ChannelOptions options);

  /**
   * Adds an array per partition, initially empty. Checkpoints include it.
   *
   * @param type IntArray, LongArray or DoubleArray
   */
  <T extends NumberArray> PartitionArray<T> addPartitionArray(String name, Class<T> type);

  /** Adds a channel for {@link GraphPartition#sendToPartition}. */
  PartitionChannel addPartitionChannel(String name);

  /**
   * Adds to the estimated size of the partition arrays, by which partitions are placed on workers.
   *
   * @param bytesPerEdge for each edge in each direction that the program loads
   */
  void reserveArrayMemory(int bytesPerVertex, int bytesPerEdge);

  /** Prepares the edges that {@link GraphPartition#getEdges} may return, with their weights. */
  void requireEdges(Direction direction);

  /** Like {@link #requireEdges}, but loads no weights, so {@code getWeight} fails the job. */
  void requireNeighbors(Direction direction);

  /**
   * Declares that the program reads no edge's target or weight, and sends along no single edge. A
   * job that imports its input then stores only what its channels need, and such a call may fail
   * it. Channels may send any values.
   */
  void omitEdgeLists();

  /** Adds a reduction over one superstep, which the master and the next superstep can read. */
  DoubleAggregator addDoubleAggregator(String name, Combiner combiner);

  /** Adds a reduction over one superstep, which the master and the next superstep can read. */
  LongAggregator addLongAggregator(String name, Combiner combiner);

  /** Adds a value, initially 0, that the master sets and that persists across supersteps. */
  DoubleGlobal addDoubleGlobal(String name);

  /** Adds a value, initially 0, that the master sets and that persists across supersteps. */
  LongGlobal addLongGlobal(String name);

  /**
   * Finds vertices by their ids as the input spells them, which may be strings. Fails the job
   * before superstep 0 if the graph lacks one.
   *
   * @param role names the vertices in that error, such as "source"
   */
  VertexSet requireVertices(List<String> ids, String role);

  /** Fails the job before superstep 0 if an edge weight is negative, infinite or NaN. */
  void requireNonNegativeWeights();

  /** Returns the vertices of {@code --source-file}. {@link SourceSet#findSources} calls this. */
  Optional<SourceSet> readSourceFile();

  /** Reads the source file's {@code weight} column, if any, for {@link SourceSet#getWeight}. */
  void readSourceWeights();

  /**
   * Returns the sources of each value of the source file's {@code topic} column, or none if the job
   * has no such column. The engine first calls the constructor without topics, to learn that it
   * needs them.
   */
  SortedMap<String, SourceSet> readSourceTopics();

  /** Returns whether the job has {@code --vertex-values}. */
  boolean hasVertexValues();

  /**
   * Sets {@code property} before superstep 0 from a column of {@code --vertex-values}, which the
   * job must have. Columns are selected by the properties' names, or else in the order of these
   * calls.
   *
   * @param defaultValue the value of a vertex that has no row
   */
  void addInputColumn(DoubleProperty property, double defaultValue);

  /** Like {@link #addInputColumn(DoubleProperty, double)}, for longs other than vertex ids. */
  void addInputColumn(LongProperty property, long defaultValue);

  /** Fails the job before superstep 0 if an input column has a negative, infinite or NaN value. */
  void requireNonNegativeValues();

  /**
   * Appends {@code property} to the output, which starts with the first property. Several columns
   * are named after their properties.
   */
  void addOutputColumn(DoubleProperty property);

  /** Like {@link #addOutputColumn(DoubleProperty)}, for longs and vertex ids. */
  void addOutputColumn(LongProperty property);
}
