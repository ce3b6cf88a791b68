package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.api.Direction;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.IntArray;
import org.lorvik.api.LongArray;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.NumberArray;
import org.lorvik.api.Parameters;
import org.lorvik.api.PartitionArray;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.PartitionEdges;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

class GraphPartitionTest {
  /** The example of docs/programming.md. */
  public static final class InDegree implements VertexProgram {
    private final LongProperty inDegree;
    private final PartitionArray<IntArray> counts;
    private final PartitionChannel targets;

    public InDegree(Schema schema, Parameters parameters) {
      inDegree = schema.addLongProperty("in_degree");
      counts = schema.addPartitionArray("counts", IntArray.class);
      targets = schema.addPartitionChannel("targets");
      schema.requireEdges(Direction.OUT);
    }

    @Override
    public void computePartition(GraphPartition partition) {
      IntArray array = partition.getArray(counts);
      if (partition.getSuperstep() == 0) {
        array.setLength(partition.getVertexCount());
        PartitionEdges edges = partition.getEdges(Direction.OUT);
        for (int edge = 0; edge < edges.getFirstEdge(partition.getVertexCount()); edge++) {
          long index = edges.getNeighborIndex(edge);
          int owner = partition.findPartition(index);
          partition.sendToPartition(targets, owner, index - partition.getFirstVertexIndex(owner));
        }
      }
      LongMessages positions = partition.getMessages(targets);
      for (int index = 0; index < positions.getCount(); index++) {
        int position = (int) positions.getLong(index);
        array.setInt(position, array.getInt(position) + 1);
      }
    }

    @Override
    public void computeVertex(Vertex vertex) {
      if (vertex.getSuperstep() == 1) {
        vertex.setValue(
            inDegree, vertex.getPartition().getArray(counts).getInt(vertex.getPosition()));
        vertex.voteToHalt();
      }
    }
  }

  /** Makes the invalid call that the parameter {@code call} names. */
  public static final class InvalidCall implements VertexProgram {
    private final String call;
    private final PartitionChannel channel;
    private Runnable laterCall = () -> {};

    public InvalidCall(Schema schema, Parameters parameters) {
      call = parameters.getString("call");
      schema.addLongProperty("output");
      schema.requireEdges(Direction.OUT);
      channel = schema.addPartitionChannel("channel");
    }

    @Override
    public void computePartition(GraphPartition partition) {
      laterCall.run();
      LongArray scratch = partition.createScratchArray(LongArray.class, 3);
      switch (call) {
        case "array_index" -> scratch.setLong(3, 0);
        case "array_type" -> partition.createScratchArray(NumberArray.class, 1);
        case "edge_index" -> partition.getEdges(Direction.OUT).getNeighborIndex(5);
        case "message_index" -> partition.getMessages(channel).getLong(0);
        case "undeclared_edges" -> partition.getEdges(Direction.IN);
        case "kept_array" -> laterCall = () -> scratch.addLong(1);
        case "kept_partition" -> laterCall = () -> partition.getVertexId(0);
        default ->
            assertThatThrownBy(() -> partition.sendToPartition(channel, 9, 0))
                .isInstanceOf(IndexOutOfBoundsException.class);
      }
    }

    @Override
    public void computeVertex(Vertex vertex) {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionsExchangeMessagesByVertexIndex(boolean isClustered) {
    LocalJob job = LocalJob.forProgram(InDegree.class).setClustered(isClustered);
    job.setPartitionCount(6).addEdge(10, 30).addEdge(20, 30).addEdge(30, 30).addEdge(40, 10);

    assertThat(job.assertDeterministic().getLongValues())
        .isEqualTo(Map.of(10L, 1L, 20L, 0L, 30L, 3L, 40L, 0L));
  }

  @ParameterizedTest
  @CsvSource({
    "array_index, Index 3 out of bounds",
    "array_type, type must be IntArray",
    "edge_index, Index 5 out of bounds",
    "message_index, Index 0 out of bounds",
    "undeclared_edges, declared with requireEdges",
    "kept_array, the array was kept",
    "kept_partition, the partition was kept",
    "caught_send_failure, Index 9 out of bounds"
  })
  void invalidCallFailsTheJob(String call, String expectedMessage) {
    LocalJob job = LocalJob.forProgram(InvalidCall.class).addEdge(1, 2).setPartitionCount(1);

    assertThatThrownBy(job.setParameter("call", call)::runJob)
        .hasMessageContainingAll("computePartition for partition 0", expectedMessage);
  }
}
