package org.lorvik.algorithms.louvain;

import org.lorvik.api.GraphPartition;
import org.lorvik.api.IntArray;
import org.lorvik.api.LongArray;
import org.lorvik.api.LongMessages;
import org.lorvik.api.PartitionArray;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.Schema;

/**
 * Moves nodes to the neighbouring community with the largest modularity gain. Within a partition
 * the moves are sequential. Other partitions see them in the next <i>round</i>, so a node with a
 * remote neighbour moves only in one pseudo-random round of each <i>pass</i>.
 */
final class LocalMoving {
  static final int ROUNDS_PER_PASS = 4;

  private final double resolution;
  private final RemoteLookup lookup;
  // The total degree of each slot's community. A remote slot has a copy from its last lookup.
  private final PartitionArray<LongArray> totalsArray;
  // 1 for a node whose neighbourhood has changed since it was last evaluated.
  private final PartitionArray<IntArray> pendingArray;
  private final PartitionArray<IntArray> scheduledArray;
  private final PartitionArray<IntArray> requestedArray;
  // Pairs of a node's key and its new community's key.
  private final PartitionChannel moves;
  // Pairs of a community's position and the change of its total degree in one partition.
  private final PartitionChannel totalChanges;

  LocalMoving(Schema schema, RemoteLookup lookup, double resolution) {
    this.resolution = resolution;
    this.lookup = lookup;
    totalsArray = schema.addPartitionArray("totals", LongArray.class);
    pendingArray = schema.addPartitionArray("pending", IntArray.class);
    scheduledArray = schema.addPartitionArray("scheduled_nodes", IntArray.class);
    requestedArray = schema.addPartitionArray("requested_slots", IntArray.class);
    moves = schema.addPartitionChannel("moves");
    totalChanges = schema.addPartitionChannel("total_changes");
  }

  /** Makes each node a community. */
  void startLevel(LevelGraph graph) {
    LongArray totals = graph.partition.getArray(totalsArray);
    IntArray pending = graph.partition.getArray(pendingArray);
    totals.resetValues(graph.getSlotCount());
    pending.resetValues(graph.getNodeCount());
    graph.communities.resetValues(graph.getSlotCount());
    for (int slot = 0; slot < graph.getSlotCount(); slot++) {
      graph.communities.setInt(slot, slot);
    }
    for (int node = 0; node < graph.getNodeCount(); node++) {
      totals.setLong(node, graph.degrees.getLong(node));
      pending.setInt(node, 1);
    }
  }

  /** Applies the other partitions' moves of the previous superstep. */
  void applyRemoteMoves(LevelGraph graph) {
    IntArray pending = graph.partition.getArray(pendingArray);
    LongMessages messages = graph.partition.getMessages(moves);
    for (int index = 0; index < messages.getCount(); index += 2) {
      int ghost = graph.internKey(messages.getLong(index));
      setCommunity(graph, pending, ghost, graph.internKey(messages.getLong(index + 1)));
    }
    LongArray totals = graph.partition.getArray(totalsArray);
    totals.setLength(graph.getSlotCount());
    LongMessages changes = graph.partition.getMessages(totalChanges);
    for (int index = 0; index < changes.getCount(); index += 2) {
      addToTotal(totals, (int) changes.getLong(index), changes.getLong(index + 1));
    }
  }

  /** Selects the nodes of a round, and requests the remote totals that they compare. */
  void scheduleNodes(LevelGraph graph, long round) {
    IntArray pending = graph.partition.getArray(pendingArray);
    IntArray scheduled = graph.partition.getArray(scheduledArray);
    IntArray bitmap =
        graph.partition.createScratchArray(
            IntArray.class, Math.ceilDiv(graph.getSlotCount(), Integer.SIZE));
    long passSeed = Keys.hashKey(round / ROUNDS_PER_PASS + 1);
    for (int node = 0; node < graph.getNodeCount(); node++) {
      if (pending.getInt(node) != 0
          && (!graph.hasRemoteNeighbor(node)
              || Math.floorMod(Keys.hashKey(graph.getKey(node) + passSeed), ROUNDS_PER_PASS)
                  == round % ROUNDS_PER_PASS)) {
        scheduled.addInt(node);
        markRemoteCommunities(graph, node, bitmap);
      }
    }
    IntArray requested = graph.partition.getArray(requestedArray);
    for (int word = 0; word < bitmap.getLength(); word++) {
      for (int bits = bitmap.getInt(word); bits != 0; bits &= bits - 1) {
        int slot = word * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
        requested.addInt(slot);
        lookup.requestValue(graph.partition, graph.getKey(slot));
      }
    }
  }

  void sendTotals(GraphPartition partition) {
    lookup.answerRequests(partition, partition.getArray(totalsArray));
  }

  /** Moves the scheduled nodes, and returns the modularity gain if no other partition moved any. */
  double moveNodes(LevelGraph graph, double totalWeight) {
    GraphPartition partition = graph.partition;
    IntArray scheduled = partition.getArray(scheduledArray);
    if (scheduled.getLength() == 0) {
      return 0;
    }
    LongArray totals = partition.getArray(totalsArray);
    IntArray requested = partition.getArray(requestedArray);
    RemoteLookup.Responses responses = lookup.openResponses(partition);
    for (int index = 0; index < requested.getLength(); index++) {
      int slot = requested.getInt(index);
      totals.setLong(slot, responses.readValue(graph.getKey(slot)));
    }
    IntArray pending = partition.getArray(pendingArray);
    WeightSums sums = new WeightSums(partition, graph.getSlotCount());
    double penaltyScale =
        totalWeight / LevelGraph.TOTAL_DEGREE / LevelGraph.TOTAL_DEGREE * resolution;
    double gain = 0;
    for (int index = 0; index < scheduled.getLength(); index++) {
      gain += moveNode(graph, scheduled.getInt(index), totals, pending, sums, penaltyScale);
    }
    sendTotalChanges(graph, totals, requested);
    scheduled.setLength(0);
    requested.setLength(0);
    return 2 * gain / totalWeight;
  }

  /** Returns the gain in units of edge weight. */
  private double moveNode(
      LevelGraph graph,
      int node,
      LongArray totals,
      IntArray pending,
      WeightSums sums,
      double penaltyScale) {
    graph.sumWeightsByCommunity(node, sums);
    int current = graph.communities.getInt(node);
    long degree = graph.degrees.getLong(node);
    double penalty = penaltyScale * (double) degree;
    addToTotal(totals, current, -degree);
    double currentScore = sums.getSum(current) - penalty * (double) totals.getLong(current);
    int best = current;
    double bestScore = currentScore;
    // Concurrent moves can overfill a community, so a node may return to its own empty one.
    if (bestScore < 0 && totals.getLong(node) == 0) {
      best = node;
      bestScore = 0;
    }
    for (int index = 0; index < sums.getCount(); index++) {
      int candidate = sums.getSlot(index);
      double weight = sums.getSum(candidate);
      if (weight > bestScore) {
        double score = weight - penalty * (double) totals.getLong(candidate);
        if (score > bestScore) {
          best = candidate;
          bestScore = score;
        }
      }
    }
    sums.clearSums();
    addToTotal(totals, best, degree);
    if (best == current) {
      pending.setInt(node, 0);
      return 0;
    }
    setCommunity(graph, pending, node, best);
    graph.sendToSubscribers(moves, node, graph.getKey(best));
    return bestScore - currentScore;
  }

  /** Sends one change per remote community, however many nodes have joined or left it. */
  private void sendTotalChanges(LevelGraph graph, LongArray totals, IntArray requested) {
    RemoteLookup.Responses oldTotals = lookup.openResponses(graph.partition);
    for (int index = 0; index < requested.getLength(); index++) {
      int slot = requested.getInt(index);
      long key = graph.getKey(slot);
      long change = totals.getLong(slot) - oldTotals.readValue(key);
      if (change != 0) {
        graph.partition.sendToPartition(
            totalChanges, Keys.getPartition(key), Keys.getPosition(key));
        graph.partition.sendToPartition(totalChanges, Keys.getPartition(key), change);
      }
    }
  }

  private static void setCommunity(LevelGraph graph, IntArray pending, int slot, int community) {
    graph.communities.setInt(slot, community);
    int end = graph.getFirstEdge(slot + 1);
    for (int edge = graph.getFirstEdge(slot); edge < end; edge++) {
      int neighbor = graph.neighbors.getInt(edge);
      if (neighbor < pending.getLength() && graph.communities.getInt(neighbor) != community) {
        pending.setInt(neighbor, 1);
      }
    }
  }

  private static void markRemoteCommunities(LevelGraph graph, int node, IntArray bitmap) {
    markRemoteCommunity(graph, node, bitmap);
    int end = graph.getFirstEdge(node + 1);
    for (int edge = graph.getFirstEdge(node); edge < end; edge++) {
      markRemoteCommunity(graph, graph.neighbors.getInt(edge), bitmap);
    }
  }

  private static void markRemoteCommunity(LevelGraph graph, int member, IntArray bitmap) {
    int community = graph.communities.getInt(member);
    if (community >= graph.getNodeCount()) {
      int word = community / Integer.SIZE;
      bitmap.setInt(word, bitmap.getInt(word) | 1 << community);
    }
  }

  private static void addToTotal(LongArray totals, int community, long change) {
    totals.setLong(community, totals.getLong(community) + change);
  }
}
