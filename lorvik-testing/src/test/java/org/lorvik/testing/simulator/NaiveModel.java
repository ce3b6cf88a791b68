package org.lorvik.testing.simulator;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.lorvik.api.ByteVectorChannel;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.Channel;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.DoubleMessages;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.DoubleVectorChannel;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.LongVectorChannel;
import org.lorvik.api.Master;
import org.lorvik.api.NumberArray;
import org.lorvik.api.Parameters;
import org.lorvik.api.PartitionArray;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.Schema;
import org.lorvik.api.SourceSet;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.api.VertexSet;

/** Runs a program on one heap list per vertex and channel, with no code of the engine. */
final class NaiveModel implements Schema, Vertex, Master {
  private record Mailbox(int channel, long vertexId) {}

  private record Type(Combiner combiner, boolean isDouble) {
    Number combineValues(List<Number> values) {
      if (isDouble) {
        var doubles = values.stream().mapToDouble(Number::doubleValue);
        return switch (combiner) {
          case SUM -> doubles.reduce(0, Double::sum);
          case MIN -> doubles.min().orElse(Double.POSITIVE_INFINITY);
          case MAX -> doubles.max().orElse(Double.NEGATIVE_INFINITY);
        };
      }
      var longs = values.stream().mapToLong(Number::longValue);
      return switch (combiner) {
        case SUM -> longs.sum();
        case MIN -> longs.min().orElse(Long.MAX_VALUE);
        case MAX -> longs.max().orElse(Long.MIN_VALUE);
      };
    }
  }

  private final List<Workload.Edge> edges;
  private final Map<Long, Map<Integer, Number>> properties = new TreeMap<>();
  private final List<ChannelOptions> channels = new ArrayList<>();
  private final List<Type> aggregators = new ArrayList<>();
  private final Map<Integer, Number> globals = new HashMap<>();
  private final Set<Long> haltedIds = new HashSet<>();
  // An aggregator's contributions are messages on the channel -1.
  private Map<Mailbox, List<Number>> received = new HashMap<>();
  private Map<Mailbox, List<Number>> sent = new HashMap<>();
  private final Map<Integer, Integer> monotoneProperties = new HashMap<>();
  private final Map<Integer, LongProperty> labelProperties = new TreeMap<>();
  private int propertyCount;
  private int superstep;
  private long id;
  private boolean isHalted;

  private NaiveModel(List<Workload.Edge> edges) {
    this.edges = edges;
    for (Workload.Edge edge : edges) {
      properties.put(edge.source(), new HashMap<>());
      properties.put(edge.target(), new HashMap<>());
    }
  }

  /** Returns each vertex's output value. */
  static Map<Long, Number> runWorkload(Workload workload) {
    NaiveModel model = new NaiveModel(workload.createEdges());
    VertexProgram program = workload.createProgram(model, new Parameters(workload.getParameters()));
    while (!model.isHalted) {
      model.runSuperstep(program);
    }
    Map<Long, Number> output = new TreeMap<>();
    model.properties.forEach((vertexId, values) -> output.put(vertexId, values.get(0)));
    return output;
  }

  private void runSuperstep(VertexProgram program) {
    for (long vertexId : properties.keySet()) {
      id = vertexId;
      if (!haltedIds.contains(id)
          || IntStream.range(0, channels.size()).anyMatch(this::isActivatedBy)) {
        haltedIds.remove(id);
        program.computeVertex(this);
      }
    }
    // A message is in flight until the next superstep, also if a monotone channel drops it then.
    boolean isSilent = sent.keySet().stream().allMatch(mailbox -> mailbox.channel() < 0);
    for (long vertexId : properties.keySet()) {
      id = vertexId;
      labelProperties.forEach((channel, label) -> addNeighborMessages(channel, getValue(label)));
    }
    isSilent &= labelProperties.isEmpty();
    sent.entrySet().removeIf(entry -> isDropped(entry.getKey(), entry.getValue()));
    received = sent;
    sent = new HashMap<>();
    program.computeMaster(this);
    isHalted |= isSilent && haltedIds.size() == properties.size();
    superstep++;
  }

  private boolean isActivatedBy(int index) {
    LongChannel channel = new LongChannel(index);
    LongProperty label = labelProperties.get(index);
    return hasMessage(channel) && (label == null || getCombinedMessage(channel) != getValue(label));
  }

  /** Returns whether a mailbox is on a monotone channel and no message improves its vertex. */
  private boolean isDropped(Mailbox mailbox, List<Number> messages) {
    Integer property = monotoneProperties.get(mailbox.channel());
    if (property == null) {
      return false;
    }
    Number bound = properties.get(mailbox.vertexId()).getOrDefault(property, 0);
    int sign = channels.get(mailbox.channel()).combiner() == Combiner.MIN ? 1 : -1;
    return messages.stream()
        .allMatch(
            message ->
                sign
                        * (message instanceof Double value
                            ? Double.compare(value, bound.doubleValue())
                            : Long.compare(message.longValue(), bound.longValue()))
                    >= 0);
  }

  private List<Workload.Edge> getOutEdges() {
    return edges.stream().filter(edge -> edge.source() == id).toList();
  }

  private List<Number> getReceived(int channel, long vertexId) {
    return received.getOrDefault(new Mailbox(channel, vertexId), List.of());
  }

  private Number combineMessages(int channel, boolean isDouble) {
    return new Type(channels.get(channel).combiner(), isDouble)
        .combineValues(getReceived(channel, id));
  }

  private void addMessage(int channel, long targetId, Number value) {
    sent.computeIfAbsent(new Mailbox(channel, targetId), _ -> new ArrayList<>()).add(value);
  }

  private void addNeighborMessages(int channel, Number value) {
    ChannelOptions options = channels.get(channel);
    for (Workload.Edge edge : edges) {
      Number message = value;
      if (options.edgeFunction() != null) {
        message = options.edgeFunction().applyAsDouble(value.doubleValue(), edge.weight());
      }
      if (edge.source() == id && options.direction() != Direction.IN) {
        addMessage(channel, edge.target(), message);
      }
      if (edge.target() == id && options.direction() != Direction.OUT) {
        addMessage(channel, edge.source(), message);
      }
    }
  }

  @Override
  public DoubleProperty addDoubleProperty(String name) {
    return new DoubleProperty(propertyCount++);
  }

  @Override
  public LongProperty addLongProperty(String name) {
    return new LongProperty(propertyCount++);
  }

  @Override
  public DoubleChannel addDoubleChannel(String name, ChannelOptions options) {
    return new DoubleChannel(addLongChannel(name, options).index());
  }

  @Override
  public LongChannel addLongChannel(String name, ChannelOptions options) {
    channels.add(options);
    return new LongChannel(channels.size() - 1);
  }

  @Override
  public DoubleChannel addMonotoneChannel(
      String name, ChannelOptions options, DoubleProperty property) {
    return new DoubleChannel(
        addMonotoneChannel(name, options, new LongProperty(property.index())).index());
  }

  @Override
  public LongChannel addMonotoneChannel(
      String name, ChannelOptions options, LongProperty property) {
    monotoneProperties.put(channels.size(), property.index());
    return addLongChannel(name, options);
  }

  @Override
  public LongChannel addLabelChannel(String name, Direction direction, LongProperty label) {
    labelProperties.put(channels.size(), label);
    return addLongChannel(name, ChannelOptions.toNeighbors(direction).withMostFrequentValue());
  }

  @Override
  public DoubleAggregator addDoubleAggregator(String name, Combiner combiner) {
    aggregators.add(new Type(combiner, true));
    return new DoubleAggregator(aggregators.size() - 1);
  }

  @Override
  public LongAggregator addLongAggregator(String name, Combiner combiner) {
    aggregators.add(new Type(combiner, false));
    return new LongAggregator(aggregators.size() - 1);
  }

  @Override
  public DoubleGlobal addDoubleGlobal(String name) {
    return new DoubleGlobal(addLongGlobal(name).index());
  }

  @Override
  public LongGlobal addLongGlobal(String name) {
    globals.put(globals.size(), 0);
    return new LongGlobal(globals.size() - 1);
  }

  @Override
  public VertexSet requireVertices(List<String> ids, String role) {
    return VertexSet.forIds(ids.stream().mapToLong(Long::parseLong));
  }

  @Override
  public LongProperty addVertexIdProperty(String name) {
    return addLongProperty(name);
  }

  @Override
  public void requireNonNegativeWeights() {}

  @Override
  public void readSourceWeights() {}

  @Override
  public Optional<SourceSet> readSourceFile() {
    return Optional.empty();
  }

  @Override
  public boolean hasVertexValues() {
    return false;
  }

  @Override
  public void addInputColumn(DoubleProperty property, double defaultValue) {
    throw new UnsupportedOperationException("the model has no tables, and one output column");
  }

  @Override
  public void addInputColumn(LongProperty property, long defaultValue) {
    throw new UnsupportedOperationException("the model has no tables, and one output column");
  }

  @Override
  public void requireNonNegativeValues() {}

  @Override
  public void addOutputColumn(DoubleProperty property) {
    if (property.index() > 0) {
      throw new UnsupportedOperationException("the model has no tables, and one output column");
    }
  }

  @Override
  public void addOutputColumn(LongProperty property) {
    throw new UnsupportedOperationException("the model has no tables, and one output column");
  }

  @Override
  public <T extends NumberArray> PartitionArray<T> addPartitionArray(String name, Class<T> type) {
    throw new UnsupportedOperationException("the model has no partitions");
  }

  @Override
  public PartitionChannel addPartitionChannel(String name) {
    return new PartitionChannel(addLongChannel(name, ChannelOptions.toVertices()).index());
  }

  @Override
  public GraphPartition getPartition() {
    throw new UnsupportedOperationException("the model has no partitions");
  }

  @Override
  public int getPosition() {
    throw new UnsupportedOperationException("the model has no partitions");
  }

  @Override
  public void reserveArrayMemory(int bytesPerVertex, int bytesPerEdge) {}

  @Override
  public void requireEdges(Direction direction) {}

  @Override
  public void requireNeighbors(Direction direction) {}

  @Override
  public void omitEdgeLists() {}

  @Override
  public int getSuperstep() {
    return superstep;
  }

  @Override
  public long getGraphVertexCount() {
    return properties.size();
  }

  @Override
  public long getGraphEdgeCount() {
    return edges.size();
  }

  @Override
  public double getAggregate(DoubleAggregator aggregator) {
    return getAggregate(aggregator.index()).doubleValue();
  }

  @Override
  public long getAggregate(LongAggregator aggregator) {
    return getAggregate(aggregator.index()).longValue();
  }

  private Number getAggregate(int index) {
    return aggregators.get(index).combineValues(getReceived(-1, index));
  }

  @Override
  public double getGlobal(DoubleGlobal global) {
    return globals.get(global.index()).doubleValue();
  }

  @Override
  public long getGlobal(LongGlobal global) {
    return globals.get(global.index()).longValue();
  }

  @Override
  public void setGlobal(DoubleGlobal global, double value) {
    globals.put(global.index(), value);
  }

  @Override
  public void setGlobal(LongGlobal global, long value) {
    globals.put(global.index(), value);
  }

  @Override
  public void setSummary(String name, String value) {}

  @Override
  public void activateAllVertices() {
    haltedIds.clear();
  }

  @Override
  public void haltJob() {
    isHalted = true;
  }

  @Override
  public long getId() {
    return id;
  }

  @Override
  public int getOutDegree() {
    return getOutEdges().size();
  }

  @Override
  public double getEdgeWeight(int edgeIndex) {
    return getOutEdges().get(edgeIndex).weight();
  }

  @Override
  public double getValue(DoubleProperty property) {
    return properties.get(id).getOrDefault(property.index(), 0).doubleValue();
  }

  @Override
  public long getValue(LongProperty property) {
    return properties.get(id).getOrDefault(property.index(), 0).longValue();
  }

  @Override
  public void setValue(DoubleProperty property, double value) {
    properties.get(id).put(property.index(), value);
  }

  @Override
  public void setValue(LongProperty property, long value) {
    properties.get(id).put(property.index(), value);
  }

  @Override
  public boolean hasMessage(Channel channel) {
    return !getReceived(channel.index(), id).isEmpty();
  }

  @Override
  public double getCombinedMessage(DoubleChannel channel) {
    return combineMessages(channel.index(), true).doubleValue();
  }

  @Override
  public long getCombinedMessage(LongChannel channel) {
    if (channels.get(channel.index()).mostFrequent()) {
      List<Long> values = getReceived(channel.index(), id).stream().map(Number::longValue).toList();
      return values.stream()
          .min(
              Comparator.<Long>comparingInt(value -> -Collections.frequency(values, value))
                  .thenComparing(Comparator.naturalOrder()))
          .orElse(0L);
    }
    return combineMessages(channel.index(), false).longValue();
  }

  @Override
  public DoubleMessages getMessages(DoubleChannel channel) {
    return new Messages(getReceived(channel.index(), id));
  }

  @Override
  public LongMessages getMessages(LongChannel channel) {
    return new Messages(getReceived(channel.index(), id));
  }

  @Override
  public void sendToNeighbors(DoubleChannel channel, double value) {
    addNeighborMessages(channel.index(), value);
  }

  @Override
  public void sendToNeighbors(LongChannel channel, long value) {
    addNeighborMessages(channel.index(), value);
  }

  @Override
  public void sendToNeighbors(DoubleVectorChannel channel, double[] value) {
    for (int index = 0; index < value.length; index++) {
      addNeighborMessages(channel.index() + index, value[index]);
    }
  }

  @Override
  public void sendToNeighbors(LongVectorChannel channel, long[] value) {
    for (int index = 0; index < value.length; index++) {
      addNeighborMessages(channel.index() + index, value[index]);
    }
  }

  @Override
  public void sendToNeighbors(ByteVectorChannel channel, byte[] value) {
    for (int index = 0; index < value.length; index++) {
      addNeighborMessages(channel.index() + index, value[index]);
    }
  }

  @Override
  public void sendAlongEdge(DoubleChannel channel, int edgeIndex, double value) {
    sendMessage(channel, getOutEdges().get(edgeIndex).target(), value);
  }

  @Override
  public void sendAlongEdge(LongChannel channel, int edgeIndex, long value) {
    sendMessage(channel, getOutEdges().get(edgeIndex).target(), value);
  }

  @Override
  public void sendMessage(DoubleChannel channel, long targetId, double value) {
    addMessage(channel.index(), targetId, value);
  }

  @Override
  public void sendMessage(LongChannel channel, long targetId, long value) {
    addMessage(channel.index(), targetId, value);
  }

  @Override
  public void addToAggregate(DoubleAggregator aggregator, double value) {
    addMessage(-1, aggregator.index(), value);
  }

  @Override
  public void addToAggregate(LongAggregator aggregator, long value) {
    addMessage(-1, aggregator.index(), value);
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException("the API does not specify the generator's values");
  }

  @Override
  public void voteToHalt() {
    haltedIds.add(id);
  }

  @Override
  public BytesChannel addBytesChannel(String name, ChannelOptions options) {
    return new BytesChannel(addLongChannel(name, options).index());
  }

  @Override
  public BytesProperty addBytesProperty(String name) {
    return new BytesProperty(propertyCount++);
  }

  @Override
  public ByteBuffer getValue(BytesProperty property) {
    return decodeBytes(properties.get(id).getOrDefault(property.index(), BigInteger.ONE));
  }

  @Override
  public void setValue(BytesProperty property, ByteBuffer value) {
    properties.get(id).put(property.index(), encodeBytes(value));
  }

  @Override
  public BytesMessages getMessages(BytesChannel channel) {
    return new Messages(getReceived(channel.index(), id));
  }

  @Override
  public void sendToNeighbors(BytesChannel channel, ByteBuffer value) {
    addNeighborMessages(channel.index(), encodeBytes(value));
  }

  @Override
  public void sendAlongEdge(BytesChannel channel, int edgeIndex, ByteBuffer value) {
    sendMessage(channel, getOutEdges().get(edgeIndex).target(), value);
  }

  @Override
  public void sendMessage(BytesChannel channel, long targetId, ByteBuffer value) {
    addMessage(channel.index(), targetId, encodeBytes(value));
  }

  @Override
  public DoubleVectorChannel addDoubleVectorChannel(
      String name, int width, ChannelOptions options) {
    return new DoubleVectorChannel(addElementChannels(width, options));
  }

  @Override
  public LongVectorChannel addLongVectorChannel(String name, int width, ChannelOptions options) {
    return new LongVectorChannel(addElementChannels(width, options));
  }

  @Override
  public ByteVectorChannel addByteVectorChannel(String name, int width, ChannelOptions options) {
    return new ByteVectorChannel(addElementChannels(width, options));
  }

  @Override
  public void readCombinedMessage(DoubleVectorChannel channel, double[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] = getCombinedMessage(new DoubleChannel(channel.index() + index));
    }
  }

  @Override
  public void readCombinedMessage(LongVectorChannel channel, long[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] = getCombinedMessage(new LongChannel(channel.index() + index));
    }
  }

  @Override
  public void readCombinedMessage(ByteVectorChannel channel, byte[] target) {
    for (int index = 0; index < target.length; index++) {
      long value = getCombinedMessage(new LongChannel(channel.index() + index));
      target[index] =
          (byte) (hasMessage(channel) ? value : Math.clamp(value, Byte.MIN_VALUE, Byte.MAX_VALUE));
    }
  }

  @Override
  public SortedMap<String, SourceSet> readSourceTopics() {
    return new TreeMap<>();
  }

  /** A vector channel is one channel per element. Returns the first. */
  private int addElementChannels(int width, ChannelOptions options) {
    channels.addAll(Collections.nCopies(width, options));
    return channels.size() - width;
  }

  /** Returns the bytes as a number. A leading 1 keeps their length. */
  private static Number encodeBytes(ByteBuffer value) {
    return new BigInteger(
        ByteBuffer.allocate(1 + value.remaining()).put((byte) 1).put(value.duplicate()).array());
  }

  private static ByteBuffer decodeBytes(Number value) {
    return ByteBuffer.wrap(((BigInteger) value).toByteArray()).position(1).slice();
  }

  private record Messages(List<Number> values)
      implements LongMessages, DoubleMessages, BytesMessages {
    @Override
    public ByteBuffer getBytes(int index) {
      return decodeBytes(values.get(index));
    }

    @Override
    public int getCount() {
      return values.size();
    }

    @Override
    public long getLong(int index) {
      return values.get(index).longValue();
    }

    @Override
    public double getDouble(int index) {
      return values.get(index).doubleValue();
    }
  }
}
