package org.lorvik.algorithms;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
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
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.api.VertexSet;

/** A sequential implementation of the API, with one boxed list of messages per vertex. */
final class InMemoryJob implements Schema, Vertex, Master {
  private record Link(int neighborIndex, double weight) {}

  final Map<String, String> summary = new HashMap<>();
  final List<Integer> outputWriteSupersteps = new ArrayList<>();
  private final TestGraph graph;
  private final long[] ids;
  private final List<List<Link>> outLinks;
  private final List<List<Link>> inLinks;
  private final List<Number[]> properties = new ArrayList<>();
  private final List<Number> globals = new ArrayList<>();
  private final Map<Integer, Number> aggregates = new HashMap<>();
  private final Map<Integer, Number> nextAggregates = new HashMap<>();
  private final boolean[] isHalted;
  private ChannelOptions options;
  private List<List<Number>> inboxes;
  private List<List<Number>> nextInboxes;
  private int aggregatorCount;
  private int superstep;
  private int vertexIndex;
  private boolean isJobHalted;

  private InMemoryJob(TestGraph graph) {
    this.graph = graph;
    ids = graph.ids.stream().mapToLong(Long::longValue).toArray();
    isHalted = new boolean[ids.length];
    outLinks = createLists();
    inLinks = createLists();
    nextInboxes = createLists();
    for (TestGraph.Edge edge : graph.edges) {
      int source = Arrays.binarySearch(ids, edge.source());
      int target = Arrays.binarySearch(ids, edge.target());
      outLinks.get(source).add(new Link(target, edge.weight()));
      inLinks.get(target).add(new Link(source, edge.weight()));
    }
  }

  static InMemoryJob runProgram(String name, TestGraph graph, Map<String, String> values)
      throws ReflectiveOperationException {
    InMemoryJob job = new InMemoryJob(graph);
    Parameters parameters = new Parameters(values);
    VertexProgram program =
        Algorithms.findProgramClass(name)
            .orElseThrow()
            .getConstructor(Schema.class, Parameters.class)
            .newInstance(job, parameters);
    if (!parameters.getUnreadNames().isEmpty()) {
      throw new IllegalArgumentException("unread parameters " + parameters.getUnreadNames());
    }
    while (job.runSuperstep(program)) {
      job.superstep++;
    }
    return job;
  }

  private boolean runSuperstep(VertexProgram program) {
    inboxes = nextInboxes;
    nextInboxes = createLists();
    boolean hasActiveVertex = false;
    for (vertexIndex = 0; vertexIndex < ids.length; vertexIndex++) {
      if (!isHalted[vertexIndex] || !inboxes.get(vertexIndex).isEmpty()) {
        isHalted[vertexIndex] = false;
        hasActiveVertex = true;
        program.computeVertex(this);
      }
    }
    aggregates.clear();
    aggregates.putAll(nextAggregates);
    nextAggregates.clear();
    program.computeMaster(this);
    return hasActiveVertex && !isJobHalted;
  }

  Map<Long, Number> getOutput() {
    Map<Long, Number> output = new TreeMap<>();
    for (int index = 0; index < ids.length; index++) {
      output.put(ids[index], properties.getFirst()[index]);
    }
    return output;
  }

  private <T> List<List<T>> createLists() {
    return Arrays.stream(ids).<List<T>>mapToObj(_ -> new ArrayList<>()).toList();
  }

  private int addProperty() {
    Number[] values = new Number[ids.length];
    Arrays.fill(values, 0);
    properties.add(values);
    return properties.size() - 1;
  }

  private void storeValue(int propertyIndex, Number value) {
    properties.get(propertyIndex)[vertexIndex] = value;
    if (propertyIndex == 0 && vertexIndex == 0) {
      outputWriteSupersteps.add(superstep);
    }
  }

  private void deliverMessages(Number value) {
    List<Link> links = new ArrayList<>(outLinks.get(vertexIndex));
    if (options.direction() == Direction.BOTH) {
      links.addAll(inLinks.get(vertexIndex));
    }
    for (Link link : links) {
      List<Number> inbox = nextInboxes.get(link.neighborIndex());
      if (options.edgeFunction() == null) {
        inbox.add(value);
      } else {
        inbox.add(options.edgeFunction().applyAsDouble(value.doubleValue(), link.weight()));
      }
    }
  }

  @Override
  public BytesChannel addBytesChannel(String name, ChannelOptions channelOptions) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public BytesProperty addBytesProperty(String name) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public DoubleAggregator addDoubleAggregator(String name, Combiner combiner) {
    return new DoubleAggregator(aggregatorCount++);
  }

  @Override
  public DoubleChannel addDoubleChannel(String name, ChannelOptions channelOptions) {
    options = channelOptions;
    return new DoubleChannel(0);
  }

  @Override
  public DoubleGlobal addDoubleGlobal(String name) {
    globals.add(0);
    return new DoubleGlobal(globals.size() - 1);
  }

  @Override
  public DoubleProperty addDoubleProperty(String name) {
    return new DoubleProperty(addProperty());
  }

  @Override
  public LongAggregator addLongAggregator(String name, Combiner combiner) {
    return new LongAggregator(aggregatorCount++);
  }

  @Override
  public LongChannel addLongChannel(String name, ChannelOptions channelOptions) {
    options = channelOptions;
    return new LongChannel(0);
  }

  @Override
  public LongGlobal addLongGlobal(String name) {
    globals.add(0);
    return new LongGlobal(globals.size() - 1);
  }

  @Override
  public LongProperty addLongProperty(String name) {
    return new LongProperty(addProperty());
  }

  @Override
  public void addToAggregate(DoubleAggregator aggregator, double value) {
    nextAggregates.merge(aggregator.index(), value, (sum, _) -> sum.doubleValue() + value);
  }

  @Override
  public void addToAggregate(LongAggregator aggregator, long value) {
    nextAggregates.merge(aggregator.index(), value, (sum, _) -> sum.longValue() + value);
  }

  @Override
  public double getAggregate(DoubleAggregator aggregator) {
    return aggregates.getOrDefault(aggregator.index(), 0).doubleValue();
  }

  @Override
  public long getAggregate(LongAggregator aggregator) {
    return aggregates.getOrDefault(aggregator.index(), 0).longValue();
  }

  @Override
  public double getCombinedMessage(DoubleChannel channel) {
    var values = inboxes.get(vertexIndex).stream().mapToDouble(Number::doubleValue);
    return options.combiner() == Combiner.SUM
        ? values.sum()
        : values.min().orElse(Double.POSITIVE_INFINITY);
  }

  @Override
  public long getCombinedMessage(LongChannel channel) {
    return inboxes.get(vertexIndex).stream()
        .mapToLong(Number::longValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public double getEdgeWeight(int edgeIndex) {
    return outLinks.get(vertexIndex).get(edgeIndex).weight();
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
  public long getGraphEdgeCount() {
    return graph.edges.size();
  }

  @Override
  public long getGraphVertexCount() {
    return ids.length;
  }

  @Override
  public long getId() {
    return ids[vertexIndex];
  }

  @Override
  public BytesMessages getMessages(BytesChannel channel) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public DoubleMessages getMessages(DoubleChannel channel) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public LongMessages getMessages(LongChannel channel) {
    return new ListMessages(inboxes.get(vertexIndex));
  }

  @Override
  public int getOutDegree() {
    return outLinks.get(vertexIndex).size();
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public int getSuperstep() {
    return superstep;
  }

  @Override
  public ByteBuffer getValue(BytesProperty property) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public double getValue(DoubleProperty property) {
    return properties.get(property.index())[vertexIndex].doubleValue();
  }

  @Override
  public long getValue(LongProperty property) {
    return properties.get(property.index())[vertexIndex].longValue();
  }

  @Override
  public void haltJob() {
    isJobHalted = true;
  }

  @Override
  public boolean hasMessage(Channel channel) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void requireNonNegativeWeights() {
    if (graph.edges.stream().anyMatch(edge -> edge.weight() < 0)) {
      throw new IllegalArgumentException("negative weight");
    }
  }

  @Override
  public VertexSet requireVertices(List<String> names, String role) {
    Set<Long> ids =
        names.stream().map(name -> Long.valueOf(name.strip())).collect(Collectors.toSet());
    for (long id : ids) {
      if (!graph.ids.contains(id)) {
        throw new IllegalArgumentException("missing " + role + " " + id);
      }
    }
    return VertexSet.forIds(ids.stream().mapToLong(Long::longValue));
  }

  @Override
  public LongProperty addVertexIdProperty(String name) {
    return addLongProperty(name);
  }

  @Override
  public void sendAlongEdge(BytesChannel channel, int edgeIndex, ByteBuffer value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void sendAlongEdge(DoubleChannel channel, int edgeIndex, double value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void sendAlongEdge(LongChannel channel, int edgeIndex, long value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void sendMessage(BytesChannel channel, long targetId, ByteBuffer value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void sendMessage(DoubleChannel channel, long targetId, double value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void sendMessage(LongChannel channel, long targetId, long value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void sendToNeighbors(BytesChannel channel, ByteBuffer value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void sendToNeighbors(DoubleChannel channel, double value) {
    deliverMessages(value);
  }

  @Override
  public void sendToNeighbors(LongChannel channel, long value) {
    deliverMessages(value);
  }

  @Override
  public void setGlobal(DoubleGlobal global, double value) {
    globals.set(global.index(), value);
  }

  @Override
  public void setGlobal(LongGlobal global, long value) {
    globals.set(global.index(), value);
  }

  @Override
  public void setSummary(String name, String value) {
    summary.put(name, value);
  }

  @Override
  public void setValue(BytesProperty property, ByteBuffer value) {
    throw new UnsupportedOperationException("no built-in program calls this method");
  }

  @Override
  public void setValue(DoubleProperty property, double value) {
    storeValue(property.index(), value);
  }

  @Override
  public void setValue(LongProperty property, long value) {
    storeValue(property.index(), value);
  }

  @Override
  public void voteToHalt() {
    isHalted[vertexIndex] = true;
  }

  record ListMessages(List<? extends Number> values) implements LongMessages {
    @Override
    public int getCount() {
      return values.size();
    }

    @Override
    public long getLong(int index) {
      return values.get(index).longValue();
    }
  }
}
