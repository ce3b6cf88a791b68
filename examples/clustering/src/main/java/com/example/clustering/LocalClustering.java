package com.example.clustering;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * The local clustering coefficient of LDBC Graphalytics: the fraction of the ordered pairs of a
 * vertex's neighbours that an edge connects. Self-loops and duplicate edges do not count.
 *
 * <p>Each vertex sends its list of successors to every neighbour, so the traffic grows with the
 * square of the degree. The parameter {@code batches} spreads it over that many supersteps.
 */
public final class LocalClustering implements VertexProgram {
  private final DoubleProperty coefficient;
  private final LongProperty linkCount;
  // Both are ascending lists of distinct ids.
  private final BytesProperty neighbors;
  private final BytesProperty successors;
  private final LongChannel successorIds;
  private final LongChannel neighborIds;
  private final BytesChannel successorLists;
  private final DoubleAggregator coefficientSum;
  private final long batchCount;

  // Scratch space, which holds nothing between calls.
  private long[] ids = new long[0];
  private ByteBuffer idList = ByteBuffer.allocate(0);

  public LocalClustering(Schema schema, Parameters parameters) {
    coefficient = schema.addDoubleProperty("coefficient");
    linkCount = schema.addLongProperty("link_count");
    neighbors = schema.addBytesProperty("neighbors");
    successors = schema.addBytesProperty("successors");
    successorIds = schema.addLongChannel("successor_ids", ChannelOptions.toNeighbors(Direction.IN));
    neighborIds = schema.addLongChannel("neighbor_ids", ChannelOptions.toNeighbors(Direction.BOTH));
    successorLists = schema.addBytesChannel("successor_lists", ChannelOptions.toVertices());
    coefficientSum = schema.addDoubleAggregator("coefficient_sum", Combiner.SUM);
    batchCount = parameters.getLong("batches", 4);
    if (batchCount < 1 || batchCount > 10_000) {
      throw new IllegalArgumentException(
          "parameter 'batches' must be between 1 and 10000, but is " + batchCount);
    }
  }

  @Override
  public void computeVertex(Vertex vertex) {
    int superstep = vertex.getSuperstep();
    if (superstep == 0) {
      vertex.sendToNeighbors(successorIds, vertex.getId());
      vertex.sendToNeighbors(neighborIds, vertex.getId());
      return;
    }
    if (superstep == 1) {
      vertex.setValue(successors, collectIds(vertex.getMessages(successorIds), vertex.getId()));
      vertex.setValue(neighbors, collectIds(vertex.getMessages(neighborIds), vertex.getId()));
    }
    ByteBuffer neighborList = vertex.getValue(neighbors);
    int degree = neighborList.limit() / Long.BYTES;
    long links = vertex.getValue(linkCount);
    BytesMessages lists = vertex.getMessages(successorLists);
    for (int index = 0; index < lists.getCount(); index++) {
      links += countCommonIds(neighborList, lists.getBytes(index));
    }
    vertex.setValue(linkCount, links);
    if (superstep <= batchCount) {
      ByteBuffer successorList = vertex.getValue(successors);
      for (int index = superstep - 1; index < degree; index += (int) batchCount) {
        vertex.sendMessage(successorLists, neighborList.getLong(index * Long.BYTES), successorList);
      }
    } else {
      double value = degree < 2 ? 0 : links / (degree * (degree - 1.0));
      vertex.setValue(coefficient, value);
      vertex.addToAggregate(coefficientSum, value);
      vertex.voteToHalt();
    }
  }

  @Override
  public void computeMaster(Master master) {
    if (master.getSuperstep() == batchCount + 1) {
      double average = master.getAggregate(coefficientSum) / master.getGraphVertexCount();
      master.setSummary("average_coefficient", Double.toString(average));
    }
  }

  /** Returns the distinct ids other than {@code ownId}, ascending. */
  private ByteBuffer collectIds(LongMessages messages, long ownId) {
    int count = messages.getCount();
    if (ids.length < count) {
      ids = new long[2 * count];
      idList = ByteBuffer.allocate(ids.length * Long.BYTES);
    }
    for (int index = 0; index < count; index++) {
      ids[index] = messages.getLong(index);
    }
    Arrays.sort(ids, 0, count);
    idList.clear();
    for (int index = 0; index < count; index++) {
      if (ids[index] != ownId && (index == 0 || ids[index] != ids[index - 1])) {
        idList.putLong(ids[index]);
      }
    }
    return idList.flip();
  }

  private static int countCommonIds(ByteBuffer left, ByteBuffer right) {
    int count = 0;
    int leftOffset = 0;
    int rightOffset = 0;
    while (leftOffset < left.limit() && rightOffset < right.limit()) {
      int order = Long.compare(left.getLong(leftOffset), right.getLong(rightOffset));
      count += order == 0 ? 1 : 0;
      leftOffset += order <= 0 ? Long.BYTES : 0;
      rightOffset += order >= 0 ? Long.BYTES : 0;
    }
    return count;
  }
}
