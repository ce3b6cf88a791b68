package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.PartitionEdges;
import org.lorvik.api.Schema;
import org.lorvik.api.SuperstepContext;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Labels each strongly connected component with its smallest id. A vertex is <i>live</i> until its
 * component is known.
 *
 * <p>In a <i>round</i>, roots spread their colors forwards, and each vertex keeps the smallest. A
 * root that has kept its own then finds its component by a backward search within that color. The
 * first round's only root is a hub, which finds a giant component cheaply. Between rounds, vertices
 * without a live in-edge or out-edge are <i>trimmed</i>. Once the live vertices have few edges, one
 * partition finishes sequentially. See journal/strong-components.md.
 */
public final class StrongComponents implements VertexProgram {
  // The values of phase.
  private static final int SELECT_HUB = 0;
  private static final int START_FORWARD = 1;
  private static final int FORWARD = 2;
  private static final int START_BACKWARD = 3;
  private static final int BACKWARD = 4;
  private static final int COUNT = 5;
  private static final int TRIM = 6;
  private static final int COLLECT = 7;
  private static final int SOLVE = 8;
  private static final int LABEL = 9;

  // A color is a bijective hash of a vertex index. The bits above it have the round.
  private static final int COLOR_BIT_COUNT = 40;
  private static final long COLOR_MASK = (1L << COLOR_BIT_COUNT) - 1;

  // The values of state. A vertex that a root has found has that root's color.
  private static final long LIVE = -1;
  private static final long SINGLETON = -2;

  // The units of liveDegrees.
  private static final long IN_EDGE = 1;
  private static final long OUT_EDGE = 1L << Integer.SIZE;

  // The sequential limit starts as a share of the graph, and doubles after each round that removes
  // little.
  private static final long MIN_SEQUENTIAL_SIZE = 1 << 18;
  private static final long MAX_INITIAL_SEQUENTIAL_SIZE = 1 << 22;
  private static final long MAX_SEQUENTIAL_SIZE = 1 << 26;
  private static final int SEQUENTIAL_SIZE_DIVISOR = 16;
  private static final int MIN_PROGRESS_DIVISOR = 8;

  // Trimming stops once its barriers have cost about as much as a round.
  private static final int MIN_TRIM_SUPERSTEP_COUNT = 16;
  private static final int ROUND_COST_PER_EDGE = 8;

  private final long requestedSequentialSize;
  private final LongProperty component;
  private final LongProperty state;
  private final LongProperty forwardKey;
  private final LongProperty backwardKey;
  private final LongProperty liveDegrees;
  private final LongChannel forwardKeys;
  private final LongChannel backwardKeys;
  private final LongChannel degreeChanges;
  private final LongChannel labels;
  private final SequentialComponents sequential;
  private final SmallestIds smallestIds;
  private final LongAggregator bestHub;
  private final LongAggregator senderCount;
  // Sizes are vertices plus their out-edges.
  private final LongAggregator removedSize;
  private final LongGlobal liveSize;
  private final LongGlobal roundStartSize;
  private final LongGlobal sequentialSize;
  private final LongGlobal phase;
  private final LongGlobal round;
  private final LongGlobal hubIndex;
  private final LongGlobal lastTrimSuperstep;

  /** Reads {@code sequential_size}. */
  public StrongComponents(Schema schema, Parameters parameters) {
    requestedSequentialSize = parameters.getLong("sequential_size", 0);
    ParameterChecks.checkParameter(
        requestedSequentialSize >= 0 && requestedSequentialSize <= MAX_SEQUENTIAL_SIZE,
        "sequential_size",
        "between 0 and " + MAX_SEQUENTIAL_SIZE,
        requestedSequentialSize);
    schema.requireNeighbors(Direction.OUT);
    schema.requireNeighbors(Direction.IN);
    component = schema.addVertexIdProperty("component");
    state = schema.addLongProperty("state");
    forwardKey = schema.addLongProperty("forward_key");
    backwardKey = schema.addLongProperty("backward_key");
    liveDegrees = schema.addLongProperty("live_degrees");
    forwardKeys =
        schema.addMonotoneChannel(
            "forward_keys",
            ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MIN),
            forwardKey);
    // A successor's color is at most the vertex's own, so MAX preserves an equal one.
    backwardKeys =
        schema.addMonotoneChannel(
            "backward_keys",
            ChannelOptions.toNeighbors(Direction.IN).withCombiner(Combiner.MAX),
            backwardKey);
    degreeChanges =
        schema.addLongChannel(
            "degree_changes", ChannelOptions.toVertices().withCombiner(Combiner.SUM));
    labels =
        schema.addLongChannel("labels", ChannelOptions.toVertices().withCombiner(Combiner.MIN));
    sequential = new SequentialComponents(schema, labels);
    smallestIds = new SmallestIds(schema, state, labels);
    bestHub = schema.addLongAggregator("best_hub", Combiner.MAX);
    senderCount = schema.addLongAggregator("sender_count", Combiner.SUM);
    removedSize = schema.addLongAggregator("removed_size", Combiner.SUM);
    liveSize = schema.addLongGlobal("live_size");
    roundStartSize = schema.addLongGlobal("round_start_size");
    sequentialSize = schema.addLongGlobal("sequential_size");
    phase = schema.addLongGlobal("phase");
    round = schema.addLongGlobal("round");
    hubIndex = schema.addLongGlobal("hub_index");
    lastTrimSuperstep = schema.addLongGlobal("last_trim_superstep");
  }

  @Override
  public void computePartition(GraphPartition partition) {
    switch ((int) partition.getGlobal(phase)) {
      case SELECT_HUB -> proposeHub(partition);
      case COUNT -> sendDegrees(partition);
      case COLLECT -> {
        sequential.sendEdges(partition, position -> partition.getValue(state, position) == LIVE);
        smallestIds.sendCandidates(partition);
      }
      case SOLVE -> {
        sequential.sendLabels(partition);
        smallestIds.reduceCandidates(partition);
      }
      case LABEL -> smallestIds.sendLabels(partition);
      default -> {}
    }
  }

  @Override
  public void computeVertex(Vertex vertex) {
    int currentPhase = (int) vertex.getGlobal(phase);
    // A sender may lack edges, so the graph's first vertex keeps the job running.
    if (currentPhase == LABEL || vertex.getPosition() > 0 || getIndex(vertex) > 0) {
      vertex.voteToHalt();
    }
    if (currentPhase == SELECT_HUB) {
      initializeVertex(vertex);
    } else if (currentPhase == LABEL) {
      vertex.setValue(
          component, Math.min(vertex.getValue(component), vertex.getCombinedMessage(labels)));
    } else if (vertex.getValue(state) == LIVE) {
      switch (currentPhase) {
        case START_FORWARD, FORWARD -> searchForwards(vertex, currentPhase == START_FORWARD);
        case START_BACKWARD, BACKWARD -> searchBackwards(vertex);
        case COUNT ->
            vertex.setValue(liveDegrees, countsLiveEdges(vertex) ? 0 : getDegrees(vertex));
        case TRIM -> trimVertex(vertex);
        default -> {}
      }
    }
  }

  @Override
  public void computeMaster(Master master) {
    int currentPhase = (int) master.getGlobal(phase);
    if (currentPhase == SELECT_HUB) {
      long size = getGraphSize(master);
      master.setGlobal(liveSize, size);
      master.setGlobal(hubIndex, master.getAggregate(bestHub) & COLOR_MASK);
      master.setGlobal(
          sequentialSize,
          requestedSequentialSize > 0
              ? requestedSequentialSize
              : Math.clamp(
                  size / SEQUENTIAL_SIZE_DIVISOR,
                  MIN_SEQUENTIAL_SIZE,
                  MAX_INITIAL_SEQUENTIAL_SIZE));
    }
    master.setGlobal(liveSize, master.getGlobal(liveSize) - master.getAggregate(removedSize));
    boolean hasSenders = master.getAggregate(senderCount) > 0;
    int nextPhase =
        switch (currentPhase) {
          case SELECT_HUB -> isSmall(master) ? COLLECT : startRound(master);
          case START_FORWARD, FORWARD -> hasSenders ? FORWARD : START_BACKWARD;
          case START_BACKWARD, BACKWARD ->
              hasSenders ? BACKWARD : isSmall(master) ? COLLECT : COUNT;
          case COUNT -> startTrimming(master);
          case TRIM ->
              isSmall(master)
                  ? COLLECT
                  : hasSenders && master.getSuperstep() < master.getGlobal(lastTrimSuperstep)
                      ? TRIM
                      : startRound(master);
          case COLLECT -> SOLVE;
          default -> LABEL;
        };
    master.setGlobal(phase, nextPhase);
    if (nextPhase != currentPhase
        && nextPhase != FORWARD
        && nextPhase != BACKWARD
        && nextPhase <= COLLECT) {
      master.activateAllVertices();
    }
  }

  private static long getGraphSize(SuperstepContext context) {
    return context.getGraphVertexCount() + context.getGraphEdgeCount();
  }

  private boolean isSmall(Master master) {
    return master.getGlobal(liveSize) <= master.getGlobal(sequentialSize);
  }

  private int startRound(Master master) {
    long size = master.getGlobal(liveSize);
    long startSize = master.getGlobal(roundStartSize);
    if (master.getGlobal(round) > 1 && startSize - size < startSize / MIN_PROGRESS_DIVISOR) {
      master.setGlobal(
          sequentialSize, Math.min(MAX_SEQUENTIAL_SIZE, 2 * master.getGlobal(sequentialSize)));
    }
    master.setGlobal(roundStartSize, size);
    master.setGlobal(round, master.getGlobal(round) + 1);
    return START_FORWARD;
  }

  private int startTrimming(Master master) {
    master.setGlobal(
        lastTrimSuperstep,
        (long) master.getSuperstep()
            + MIN_TRIM_SUPERSTEP_COUNT
            + ROUND_COST_PER_EDGE
                * master.getGlobal(liveSize)
                / DistanceLimit.getBarrierEdgeCount(master));
    return TRIM;
  }

  /** Proposes the vertex with the largest product of its degrees, on a logarithmic scale. */
  private void proposeHub(GraphPartition partition) {
    PartitionEdges outEdges = partition.getEdges(Direction.OUT);
    PartitionEdges inEdges = partition.getEdges(Direction.IN);
    long bestProduct = 0;
    int bestPosition = 0;
    for (int position = 0; position < partition.getVertexCount(); position++) {
      long product = getDegree(outEdges, position) * getDegree(inEdges, position);
      if (product > bestProduct) {
        bestProduct = product;
        bestPosition = position;
      }
    }
    long score = Double.doubleToRawLongBits((double) bestProduct) & ~COLOR_MASK;
    partition.addToAggregate(
        bestHub, score | (partition.getFirstVertexIndex(partition.getNumber()) + bestPosition));
  }

  private static long getDegree(PartitionEdges edges, int position) {
    return (long) edges.getFirstEdge(position + 1) - edges.getFirstEdge(position);
  }

  private static long getDegrees(Vertex vertex) {
    return OUT_EDGE * vertex.getOutDegree()
        + IN_EDGE * getDegree(vertex.getPartition().getEdges(Direction.IN), vertex.getPosition());
  }

  private void initializeVertex(Vertex vertex) {
    vertex.setValue(component, vertex.getId());
    vertex.setValue(state, LIVE);
    if (vertex.getOutDegree() == 0) {
      removeVertex(vertex, SINGLETON);
    }
  }

  /** Keys fall from round to round, so that each round improves the property. */
  private long getForwardKey(Vertex vertex, long color) {
    return -vertex.getGlobal(round) << COLOR_BIT_COUNT | color;
  }

  private static long getIndex(Vertex vertex) {
    GraphPartition partition = vertex.getPartition();
    return partition.getFirstVertexIndex(partition.getNumber()) + vertex.getPosition();
  }

  /** With ids as colors, a round would find only one component of a chain whose ids ascend. */
  private static long getColor(long vertexIndex) {
    long hash = vertexIndex * 0x9E37_79B9_7F4A_7C15L & COLOR_MASK;
    return (hash ^ hash >>> (COLOR_BIT_COUNT / 2)) * 0xBF58_476D_1CE4_E5B9L & COLOR_MASK;
  }

  private void searchForwards(Vertex vertex, boolean startsRound) {
    long key = vertex.getCombinedMessage(forwardKeys);
    if (startsRound
        && (vertex.getGlobal(round) > 1 || getIndex(vertex) == vertex.getGlobal(hubIndex))) {
      key = Math.min(key, getForwardKey(vertex, getColor(getIndex(vertex))));
    }
    if (key < vertex.getValue(forwardKey)) {
      vertex.setValue(forwardKey, key);
      vertex.sendToNeighborsEagerly(forwardKeys, key);
      vertex.addToAggregate(senderCount, 1);
    }
  }

  private void searchBackwards(Vertex vertex) {
    long message = vertex.getCombinedMessage(backwardKeys);
    long key = vertex.getValue(forwardKey);
    boolean isReached =
        vertex.hasMessage(backwardKeys) && key == getForwardKey(vertex, message & COLOR_MASK);
    if (isReached || key == getForwardKey(vertex, getColor(getIndex(vertex)))) {
      removeVertex(vertex, key & COLOR_MASK);
      vertex.sendToNeighborsEagerly(
          backwardKeys, vertex.getGlobal(round) << COLOR_BIT_COUNT | (key & COLOR_MASK));
      vertex.addToAggregate(senderCount, 1);
    } else {
      vertex.setValue(backwardKey, Math.max(vertex.getValue(backwardKey), message));
    }
  }

  /**
   * Returns whether the live vertices add their edges. Otherwise the others subtract theirs, which
   * are fewer.
   */
  private boolean countsLiveEdges(SuperstepContext context) {
    return context.getGlobal(liveSize) < getGraphSize(context) / 2;
  }

  private void sendDegrees(GraphPartition partition) {
    boolean countsLiveEdges = countsLiveEdges(partition);
    for (int position = 0; position < partition.getVertexCount(); position++) {
      if ((partition.getValue(state, position) == LIVE) == countsLiveEdges) {
        sendDegreeChanges(partition, position, countsLiveEdges ? 1 : -1);
      }
    }
  }

  private void sendDegreeChanges(GraphPartition partition, int position, int sign) {
    sendAlongEdges(partition, partition.getEdges(Direction.OUT), position, sign * IN_EDGE);
    sendAlongEdges(partition, partition.getEdges(Direction.IN), position, sign * OUT_EDGE);
  }

  private void sendAlongEdges(
      GraphPartition partition, PartitionEdges edges, int position, long change) {
    for (int edge = edges.getFirstEdge(position), end = edges.getFirstEdge(position + 1);
        edge < end;
        edge++) {
      partition.sendToVertex(degreeChanges, edges.getNeighborIndex(edge), change);
    }
  }

  private void trimVertex(Vertex vertex) {
    long degrees = vertex.getValue(liveDegrees) + vertex.getCombinedMessage(degreeChanges);
    vertex.setValue(liveDegrees, degrees);
    if (degrees / OUT_EDGE == 0 || degrees % OUT_EDGE == 0) {
      removeVertex(vertex, SINGLETON);
      sendDegreeChanges(vertex.getPartition(), vertex.getPosition(), -1);
      vertex.addToAggregate(senderCount, 1);
    }
  }

  /** No message improves the keys afterwards. */
  private void removeVertex(Vertex vertex, long newState) {
    vertex.setValue(state, newState);
    vertex.setValue(forwardKey, Long.MIN_VALUE);
    vertex.setValue(backwardKey, Long.MAX_VALUE);
    vertex.addToAggregate(removedSize, 1L + vertex.getOutDegree());
  }
}
