package org.lorvik.engine.program;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleGlobal;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Schema;
import org.lorvik.api.VertexSet;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;

/** The declarations of one program instance. */
public final class ProgramSchema implements Schema {
  // A superstep record has one bit per channel.
  private static final int MAX_CHANNEL_COUNT = Long.SIZE;

  private final List<ChannelSpec> channels = new ArrayList<>();
  private final List<String> bytesPropertyNames = new ArrayList<>();
  private final Map<Integer, LayoutKey> bytesEdgeLists = new TreeMap<>();
  private final List<Reducer> aggregators = new ArrayList<>();
  private final GraphRequirements.Builder requirements = GraphRequirements.newBuilder();
  private final List<RequiredVertices> unresolvedSets = new ArrayList<>();
  private int propertyCount;
  private int globalCount;
  private boolean outputIsDouble;
  private boolean outputIsVertexId;

  @Override
  public DoubleProperty addDoubleProperty(String name) {
    outputIsDouble |= propertyCount == 0;
    return new DoubleProperty(propertyCount++);
  }

  @Override
  public LongProperty addLongProperty(String name) {
    return new LongProperty(propertyCount++);
  }

  @Override
  public LongProperty addVertexIdProperty(String name) {
    outputIsVertexId |= propertyCount == 0;
    return addLongProperty(name);
  }

  @Override
  public DoubleChannel addDoubleChannel(String name, ChannelOptions options) {
    return new DoubleChannel(addChannel(name, options, true, null));
  }

  @Override
  public LongChannel addLongChannel(String name, ChannelOptions options) {
    return new LongChannel(addChannel(name, options, false, null));
  }

  @Override
  public DoubleChannel addMonotoneChannel(
      String name, ChannelOptions options, DoubleProperty property) {
    return new DoubleChannel(addChannel(name, options, true, property.index()));
  }

  @Override
  public LongChannel addMonotoneChannel(
      String name, ChannelOptions options, LongProperty property) {
    return new LongChannel(addChannel(name, options, false, property.index()));
  }

  @Override
  public BytesChannel addBytesChannel(String name, ChannelOptions options) {
    if (options.combiner() != null || options.edgeFunction() != null || options.mostFrequent()) {
      throw new IllegalArgumentException(
          "channel '"
              + name
              + "' carries bytes, so it cannot have a combiner, an edge function or a most frequent"
              + " value");
    }
    // Its messages are always point-to-point, so it needs edge lists but no layout.
    int index = addChannel(name, ChannelOptions.toVertices(), false, null);
    if (options.direction() != null) {
      EdgeDirection direction = EdgeDirection.valueOf(options.direction().name());
      bytesEdgeLists.put(index, LayoutKey.newBuilder().setDirection(direction).build());
    }
    return new BytesChannel(index);
  }

  @Override
  public BytesProperty addBytesProperty(String name) {
    if (propertyCount == 0) {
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
  public DoubleAggregator addDoubleAggregator(String name, Combiner combiner) {
    aggregators.add(Reducer.forCombiner(combiner, true));
    return new DoubleAggregator(aggregators.size() - 1);
  }

  @Override
  public LongAggregator addLongAggregator(String name, Combiner combiner) {
    aggregators.add(Reducer.forCombiner(combiner, false));
    return new LongAggregator(aggregators.size() - 1);
  }

  @Override
  public DoubleGlobal addDoubleGlobal(String name) {
    return new DoubleGlobal(globalCount++);
  }

  @Override
  public LongGlobal addLongGlobal(String name) {
    return new LongGlobal(globalCount++);
  }

  @Override
  public VertexSet requireVertices(List<String> ids, String role) {
    ids.forEach(id -> requirements.putVertices(id, role));
    RequiredVertices vertices = new RequiredVertices(ids);
    unresolvedSets.add(vertices);
    return vertices;
  }

  /** Makes the program's vertex sets readable, given the prepared graph. Later calls do nothing. */
  public void resolveVertices(ByteString graphDescriptor) {
    if (unresolvedSets.isEmpty()) {
      return;
    }
    try {
      GraphDescriptor graph = GraphDescriptor.parseFrom(graphDescriptor);
      unresolvedSets.forEach(vertices -> vertices.resolveIds(graph));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("graphDescriptor is not a GraphDescriptor", exception);
    }
    unresolvedSets.clear();
  }

  @Override
  public void requireNonNegativeWeights() {
    requirements.setNonNegativeWeights(true);
  }

  public List<ChannelSpec> getChannels() {
    return channels;
  }

  public List<String> getBytesPropertyNames() {
    return bytesPropertyNames;
  }

  /** Returns the direction of each bytes channel that has one, by channel index. */
  public Map<Integer, LayoutKey> getBytesEdgeLists() {
    return bytesEdgeLists;
  }

  public List<Reducer> getAggregators() {
    return aggregators;
  }

  /** Returns each aggregator's identity in a new array. */
  public long[] createAggregates() {
    return aggregators.stream().mapToLong(Reducer::getIdentityBits).toArray();
  }

  public int getPropertyCount() {
    return propertyCount;
  }

  public int getGlobalCount() {
    return globalCount;
  }

  public boolean isOutputDouble() {
    return outputIsDouble;
  }

  public boolean isOutputVertexId() {
    return outputIsVertexId;
  }

  /** Returns what the stages must prepare and check before superstep 0. */
  public GraphRequirements getRequirements() {
    Set<LayoutKey> layouts = new LinkedHashSet<>();
    Set<LayoutKey> edgeLists = new LinkedHashSet<>(bytesEdgeLists.values());
    int columnCount = propertyCount + 2 * bytesPropertyNames.size();
    for (ChannelSpec channel : channels) {
      ChannelSpec.Monotone monotone = channel.monotone();
      if (monotone != null) {
        // The shard's part of the candidate table, and the heads of each reverse edge list. No
        // checkpoint copies them, so each count stands for two.
        columnCount += monotone.edges().getDirection() == EdgeDirection.BOTH ? 2 : 1;
        // Without an edge function, receivers also read the reverse edges.
        edgeLists.add(
            monotone.edges().getWeighted()
                ? monotone.edges()
                : monotone.edges().toBuilder().setDirection(EdgeDirection.BOTH).build());
      }
      LayoutKey key = channel.layoutKey();
      if (key != null) {
        columnCount++;
        // The own values and modes of two supersteps.
        columnCount += channel.isMode() ? 2 : 0;
        layouts.add(key);
        if (!channel.alwaysDense()) {
          edgeLists.add(key);
        }
      }
    }
    // A checkpoint that is being uploaded holds a second copy of each column.
    return requirements
        .clone()
        .addAllLayouts(layouts)
        .addAllEdgeLists(edgeLists)
        .setStateBytesPerVertex(2 * columnCount * Long.BYTES)
        .build();
  }

  private int addChannel(
      String name, ChannelOptions options, boolean isDouble, @Nullable Integer monotoneProperty) {
    if (channels.size() == MAX_CHANNEL_COUNT) {
      throw new IllegalArgumentException(
          "channel '" + name + "' exceeds the limit of " + MAX_CHANNEL_COUNT + " channels");
    }
    Combiner combiner = options.combiner();
    boolean hasEdgeFunction = options.edgeFunction() != null;
    if (hasEdgeFunction && (!isDouble || combiner == null)) {
      throw new IllegalArgumentException(
          "channel '" + name + "' has an edge function, so it needs doubles and a combiner");
    }
    if (options.mostFrequent() && (isDouble || combiner != null || options.direction() == null)) {
      throw new IllegalArgumentException(
          "channel '"
              + name
              + "' delivers the most frequent value, so it needs longs, a direction and no"
              + " combiner");
    }
    LayoutKey key =
        options.direction() == null
            ? null
            : LayoutKey.newBuilder()
                .setDirection(EdgeDirection.valueOf(options.direction().name()))
                .setCombined(combiner != null)
                .setCounted(options.mostFrequent())
                .setWeighted(hasEdgeFunction)
                .build();
    Reducer reducer = combiner == null ? null : Reducer.forCombiner(combiner, isDouble);
    ChannelSpec.Monotone monotone = null;
    if (monotoneProperty != null) {
      if (key == null
          || (combiner != Combiner.MIN && combiner != Combiner.MAX)
          || options.alwaysDense()) {
        throw new IllegalArgumentException(
            "channel '"
                + name
                + "' is monotone, so it needs a direction and a MIN or MAX combiner, and cannot be"
                + " always dense");
      }
      for (ChannelSpec other : channels) {
        if (other.monotone() != null
            && other.monotone().property() == monotoneProperty
            && other.reducer() != reducer) {
          throw new IllegalArgumentException(
              "monotone channels '%s' and '%s' have the same property, so they need the same combiner"
                  .formatted(other.name(), name));
        }
      }
      monotone = new ChannelSpec.Monotone(monotoneProperty, key);
      key = null;
    }
    channels.add(
        new ChannelSpec(
            name, reducer, key, options.edgeFunction(), options.alwaysDense(), monotone));
    return channels.size() - 1;
  }
}
