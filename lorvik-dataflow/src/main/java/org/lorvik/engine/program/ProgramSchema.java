package org.lorvik.engine.program;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.lorvik.api.ByteVectorChannel;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.DoubleVectorChannel;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongProperty;
import org.lorvik.api.LongVectorChannel;
import org.lorvik.api.NumberArray;
import org.lorvik.api.PartitionArray;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.Schema;
import org.lorvik.api.SourceSet;
import org.lorvik.api.VertexSet;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ProgramSpec;

/** The declarations of one program instance. */
public final class ProgramSchema implements Schema {
  // A superstep record has one bit per channel.
  private static final int MAX_CHANNEL_COUNT = Long.SIZE;

  private final List<ChannelSpec> channels = new ArrayList<>();
  private final List<String> bytesPropertyNames = new ArrayList<>();
  private final List<Class<? extends NumberArray>> arrayTypes = new ArrayList<>();
  private final Set<Direction> weightedEdges = EnumSet.noneOf(Direction.class);
  private final Set<Direction> requiredEdges = EnumSet.noneOf(Direction.class);
  private final List<Reducer> aggregators = new ArrayList<>();
  private final GraphRequirements.Builder requirements = GraphRequirements.newBuilder();
  private final List<RequiredVertices> unresolvedSets = new ArrayList<>();
  private final ProgramColumns columns;
  private final boolean hasFullPrecision;
  private final boolean hashesSingleSends;
  private final boolean usesVersion6Rules;
  private int globalCount;
  private int superstepLimit;
  private boolean isSealed;

  /** Creates the schema of a job without tables. */
  public ProgramSchema() {
    this(ProgramSpec.getDefaultInstance());
  }

  ProgramSchema(ProgramSpec spec) {
    columns = new ProgramColumns(spec);
    hasFullPrecision = spec.getFullPrecision();
    hashesSingleSends = spec.getHashesSingleSends();
    usesVersion6Rules = spec.getUsesVersion6Rules();
  }

  /** Returns whether the job was submitted to a release with metadata version 6 or lower. */
  public boolean usesVersion6Rules() {
    return usesVersion6Rules;
  }

  /** Returns whether a batch must send per vertex, which gives the digests of earlier releases. */
  public boolean hashesSingleSends() {
    return hashesSingleSends;
  }

  @Override
  public DoubleProperty addDoubleProperty(String name) {
    return new DoubleProperty(addProperty(name, ProgramColumns.Type.DOUBLE));
  }

  @Override
  public LongProperty addLongProperty(String name) {
    return new LongProperty(addProperty(name, ProgramColumns.Type.LONG));
  }

  @Override
  public LongProperty addVertexIdProperty(String name) {
    return new LongProperty(addProperty(name, ProgramColumns.Type.VERTEX_ID));
  }

  @Override
  public DoubleChannel addDoubleChannel(String name, ChannelOptions options) {
    ChannelOptions usedOptions =
        hasFullPrecision ? options.withPrecision(Double.PRECISION) : options;
    return new DoubleChannel(addChannel(ChannelSpec.forNumbers(name, usedOptions, true)));
  }

  @Override
  public LongChannel addLongChannel(String name, ChannelOptions options) {
    return new LongChannel(addChannel(ChannelSpec.forNumbers(name, options, false)));
  }

  @Override
  public DoubleChannel addMonotoneChannel(
      String name, ChannelOptions options, DoubleProperty property) {
    return new DoubleChannel(
        addChannel(
            ChannelSpec.forNumbers(name, options, true).withImprovedProperty(property.index())));
  }

  @Override
  public LongChannel addMonotoneChannel(
      String name, ChannelOptions options, LongProperty property) {
    return new LongChannel(
        addChannel(
            ChannelSpec.forNumbers(name, options, false).withImprovedProperty(property.index())));
  }

  @Override
  public LongChannel addLabelChannel(String name, Direction direction, LongProperty label) {
    return new LongChannel(
        addChannel(
            ChannelSpec.forLabels(
                name, direction, Objects.checkIndex(label.index(), columns.getPropertyCount()))));
  }

  @Override
  public DoubleVectorChannel addDoubleVectorChannel(
      String name, int width, ChannelOptions options) {
    ChannelOptions usedOptions =
        hasFullPrecision && !usesVersion6Rules ? options.withPrecision(Double.PRECISION) : options;
    return new DoubleVectorChannel(
        addChannel(ChannelSpec.forVectors(name, usedOptions, double.class, width)));
  }

  @Override
  public LongVectorChannel addLongVectorChannel(String name, int width, ChannelOptions options) {
    return new LongVectorChannel(
        addChannel(ChannelSpec.forVectors(name, options, long.class, width)));
  }

  @Override
  public ByteVectorChannel addByteVectorChannel(String name, int width, ChannelOptions options) {
    return new ByteVectorChannel(
        addChannel(ChannelSpec.forVectors(name, options, byte.class, width)));
  }

  @Override
  public BytesChannel addBytesChannel(String name, ChannelOptions options) {
    return new BytesChannel(addChannel(ChannelSpec.forBytes(name, options)));
  }

  @Override
  public BytesProperty addBytesProperty(String name) {
    checkOpen(name);
    if (columns.getPropertyCount() == 0) {
      throw new IllegalArgumentException(
          "bytes property '"
              + name
              + "' cannot be the first property, which is the job's output; add a double or long"
              + " property before it");
    }
    bytesPropertyNames.add(name);
    return new BytesProperty(bytesPropertyNames.size() - 1);
  }

  @Override
  public <T extends NumberArray> PartitionArray<T> addPartitionArray(String name, Class<T> type) {
    checkOpen(name);
    arrayTypes.add(type);
    return new PartitionArray<>(arrayTypes.size() - 1, type);
  }

  @Override
  public PartitionChannel addPartitionChannel(String name) {
    return new PartitionChannel(addChannel(ChannelSpec.forPartitions(name)));
  }

  @Override
  public void reserveArrayMemory(int bytesPerVertex, int bytesPerEdge) {
    checkOpen("reserveArrayMemory");
    if (bytesPerVertex < 0 || bytesPerEdge < 0) {
      throw new IllegalArgumentException(
          "bytesPerVertex and bytesPerEdge must not be negative, but are %d and %d"
              .formatted(bytesPerVertex, bytesPerEdge));
    }
    requirements.setStateBytesPerVertex(requirements.getStateBytesPerVertex() + bytesPerVertex);
    requirements.setStateBytesPerEdge(requirements.getStateBytesPerEdge() + bytesPerEdge);
  }

  @Override
  public void requireEdges(Direction direction) {
    checkOpen("requireEdges");
    addEdgeList(direction, /* isWeighted= */ true);
    weightedEdges.add(direction);
  }

  @Override
  public void requireNeighbors(Direction direction) {
    checkOpen("requireNeighbors");
    addEdgeList(direction, /* isWeighted= */ false);
  }

  @Override
  public void omitEdgeLists() {
    checkOpen("omitEdgeLists");
    requirements.setOmitsEdgeLists(true);
  }

  private void addEdgeList(Direction direction, boolean isWeighted) {
    requiredEdges.add(direction);
    requirements.addEdgeLists(
        LayoutKey.newBuilder()
            .setDirection(EdgeDirection.valueOf(direction.name()))
            .setWeighted(isWeighted));
  }

  /** Returns whether {@link #requireEdges} has declared the OUT or IN edges. */
  public boolean requiresWeights(Direction direction) {
    return weightedEdges.contains(direction) || weightedEdges.contains(Direction.BOTH);
  }

  /** Returns whether the OUT or IN edges are declared, with or without their weights. */
  public boolean requiresEdges(Direction direction) {
    return requiredEdges.contains(direction) || requiredEdges.contains(Direction.BOTH);
  }

  public List<Class<? extends NumberArray>> getArrayTypes() {
    return arrayTypes;
  }

  @Override
  public DoubleAggregator addDoubleAggregator(String name, Combiner combiner) {
    return new DoubleAggregator(addAggregator(name, Reducer.forCombiner(combiner, true)));
  }

  @Override
  public LongAggregator addLongAggregator(String name, Combiner combiner) {
    return new LongAggregator(addAggregator(name, Reducer.forCombiner(combiner, false)));
  }

  @Override
  public DoubleGlobal addDoubleGlobal(String name) {
    return new DoubleGlobal(addGlobal(name));
  }

  @Override
  public LongGlobal addLongGlobal(String name) {
    return new LongGlobal(addGlobal(name));
  }

  @Override
  public VertexSet requireVertices(List<String> ids, String role) {
    checkOpen(role);
    ids.forEach(id -> requirements.putVertices(id, role));
    RequiredVertices vertices = new RequiredVertices(ids);
    unresolvedSets.add(vertices);
    return vertices;
  }

  /** Makes the program's vertex sets readable, given the prepared graph. Later calls do nothing. */
  public void resolveVertices(ByteString graphDescriptor) {
    if (unresolvedSets.isEmpty() && !columns.needsSourceCount()) {
      return;
    }
    try {
      GraphDescriptor graph = GraphDescriptor.parseFrom(graphDescriptor);
      unresolvedSets.forEach(vertices -> vertices.resolveIds(graph));
      columns.setSourceTotals(graph);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("graphDescriptor is not a GraphDescriptor", exception);
    }
    unresolvedSets.clear();
  }

  @Override
  public void requireNonNegativeWeights() {
    checkOpen("requireNonNegativeWeights");
    requirements.setNonNegativeWeights(true);
  }

  @Override
  public Optional<SourceSet> readSourceFile() {
    checkOpen("readSourceFile");
    return columns.readSourceFile();
  }

  @Override
  public void readSourceWeights() {
    checkOpen("readSourceWeights");
    requirements.setSourceWeights(true);
  }

  @Override
  public SortedMap<String, SourceSet> readSourceTopics() {
    checkOpen("readSourceTopics");
    SortedMap<String, SourceSet> topics = columns.readSourceTopics();
    requirements
        .setReadsSourceTopics(columns.hasSourceFile())
        .clearSourceTopics()
        .addAllSourceTopics(topics.keySet());
    return topics;
  }

  @Override
  public boolean hasVertexValues() {
    checkOpen("hasVertexValues");
    return columns.hasVertexValues();
  }

  @Override
  public void addInputColumn(DoubleProperty property, double defaultValue) {
    addInputColumn(new LongProperty(property.index()), Double.doubleToLongBits(defaultValue));
  }

  @Override
  public void addInputColumn(LongProperty property, long defaultValue) {
    checkOpen("addInputColumn");
    requirements.addInputColumns(columns.addInputColumn(property.index(), defaultValue));
  }

  @Override
  public void requireNonNegativeValues() {
    checkOpen("requireNonNegativeValues");
    requirements.setNonNegativeValues(true);
  }

  @Override
  public void addOutputColumn(DoubleProperty property) {
    addOutputColumn(new LongProperty(property.index()));
  }

  @Override
  public void addOutputColumn(LongProperty property) {
    checkOpen("addOutputColumn");
    columns.addOutputColumn(property.index());
  }

  /** Rejects further declarations, for which partitions would have no memory. */
  void sealDeclarations() {
    isSealed = true;
    columns.sealDeclarations();
  }

  public List<ChannelSpec> getChannels() {
    return channels;
  }

  public List<String> getBytesPropertyNames() {
    return bytesPropertyNames;
  }

  public List<Reducer> getAggregators() {
    return aggregators;
  }

  /** Returns each aggregator's identity in a new array. */
  public long[] createAggregates() {
    long[] aggregates = new long[aggregators.size()];
    for (int index = 0; index < aggregates.length; index++) {
      aggregates[index] = aggregators.get(index).getIdentityBits();
    }
    return aggregates;
  }

  public int getPropertyCount() {
    return columns.getPropertyCount();
  }

  /**
   * Returns ProgramSpec.iterations if the program does not read that parameter, and otherwise 0.
   */
  public int getSuperstepLimit() {
    return superstepLimit;
  }

  void setSuperstepLimit(int superstepLimit) {
    this.superstepLimit = superstepLimit;
  }

  public int getGlobalCount() {
    return globalCount;
  }

  public boolean isOutputDouble() {
    return columns.getOutputColumns().getFirst().type() == ProgramColumns.Type.DOUBLE;
  }

  public ProgramColumns getColumns() {
    return columns;
  }

  /** Returns the number of int64 per vertex that a partition allocates for the properties. */
  public int getColumnCount() {
    return columns.getPropertyCount() + 2 * bytesPropertyNames.size();
  }

  /** Returns what the program requires of the graph, apart from its channels' needs. */
  public GraphRequirements getDeclaredRequirements() {
    return requirements.build().toBuilder().setOmitsEdgeLists(omitsEdgeLists()).build();
  }

  /** Returns whether the program has called {@link #omitEdgeLists}, and no channel needs them. */
  public boolean omitsEdgeLists() {
    return requirements.getOmitsEdgeLists()
        && channels.stream().noneMatch(ChannelSpec::maySendAlongEdges);
  }

  private int addChannel(ChannelSpec channel) {
    checkOpen(channel.name());
    if (channels.size() == MAX_CHANNEL_COUNT) {
      throw channel.createException("exceeds the limit of " + MAX_CHANNEL_COUNT + " channels");
    }
    for (ChannelSpec other : channels) {
      if (channel.improvesProperty()
          && other.improvesProperty()
          && other.property() == channel.property()
          && other.reducer() != channel.reducer()) {
        throw new IllegalArgumentException(
            "monotone channels '%s' and '%s' have the same property, so they need the same combiner"
                .formatted(other.name(), channel.name()));
      }
    }
    channels.add(hasFullPrecision ? channel : channel.withFactoredLayout());
    return channels.size() - 1;
  }

  private int addProperty(String name, ProgramColumns.Type type) {
    checkOpen(name);
    return columns.addProperty(name, type);
  }

  private int addAggregator(String name, Reducer reducer) {
    checkOpen(name);
    aggregators.add(reducer);
    return aggregators.size() - 1;
  }

  private int addGlobal(String name) {
    checkOpen(name);
    return globalCount++;
  }

  private void checkOpen(String declaration) {
    if (isSealed) {
      throw new IllegalStateException(
          "'" + declaration + "' must be declared in the program's constructor");
    }
  }
}
