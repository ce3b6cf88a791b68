package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.algorithms.PageRank;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.DoubleVectorChannel;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.memory.BufferManager;

/** Jobs whose messages or rows exceed the memory, although each partition fits. */
class WorkingSetTest {
  /** Vertex 0 sends one vector along its in-edges. */
  public static final class HubVector implements VertexProgram {
    private final DoubleProperty result;
    private final DoubleVectorChannel channel;
    private final double[] vector = new double[31];

    public HubVector(Schema schema, Parameters parameters) {
      result = schema.addDoubleProperty("result");
      channel =
          schema.addDoubleVectorChannel(
              "vectors",
              vector.length,
              ChannelOptions.toNeighbors(Direction.IN).withCombiner(Combiner.SUM));
    }

    @Override
    public void computeVertex(Vertex vertex) {
      if (vertex.getSuperstep() > 0) {
        vertex.readCombinedMessage(channel, vector);
        vertex.setValue(result, Arrays.hashCode(vector));
      } else if (vertex.getId() == 0) {
        Arrays.setAll(vector, index -> index + 0.1);
        vertex.sendToNeighbors(channel, vector);
      }
      vertex.voteToHalt();
    }
  }

  /** Every partition sends to partition 0, which reads in both directions. */
  public static final class PartitionFanIn implements VertexProgram {
    private final LongProperty hash;
    private final PartitionChannel channel;

    public PartitionFanIn(Schema schema, Parameters parameters) {
      hash = schema.addLongProperty("hash");
      channel = schema.addPartitionChannel("words");
    }

    @Override
    public void computePartition(GraphPartition partition) {
      for (int index = 0; partition.getSuperstep() == 0 && index < 40_001; index++) {
        partition.sendToPartition(channel, 0, 1_000_003L * index + partition.getNumber());
      }
    }

    @Override
    public void computeVertex(Vertex vertex) {
      LongMessages messages = vertex.getPartition().getMessages(channel);
      long value = 0;
      for (int index = 0, count = messages.getCount(); index < 2 * count; index++) {
        value = value * 31 + messages.getLong(index < count ? index : 2 * count - 1 - index);
      }
      vertex.setValue(hash, value);
      vertex.voteToHalt();
    }
  }

  @AfterEach
  void removeLimit() {
    BufferManager.getProcessManager().setLimitBytes(Long.MAX_VALUE);
  }

  @Test
  void hubSendsMoreVectorsThanFitInMemory() throws IOException {
    LocalJob job = LocalJob.forProgram(HubVector.class).setPartitionCount(16);
    for (int page = 1; page <= 16_000; page++) {
      job.addEdge(page, 0);
    }

    assertSameValuesWithLimit(job, 6 << 20, 2);
  }

  @Test
  void partitionReceivesMoreMessagesThanFitInMemory() throws IOException {
    LocalJob job = LocalJob.forProgram(PartitionFanIn.class).setPartitionCount(16);
    for (int page = 0; page < 32; page++) {
      job.addEdge(page, (page + 1) % 32);
    }

    assertSameValuesWithLimit(job, 4 << 20, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outputFileExceedsMemory(boolean isClustered) throws IOException {
    int vertexCount = 40_000;
    LocalJob job =
        LocalJob.forProgram(PageRank.class)
            .setParameter("iterations", 0)
            .setClustered(isClustered)
            .setPartitionCount(64);
    Random random = new Random(1);
    for (int page = 0; page < vertexCount; page++) {
      job.addEdge(page, (page + 97) % vertexCount);
      job.addSource(page, 1 + random.nextInt(9), "topic" + page % 64);
    }

    // InProcessCluster would keep the rows between two workers pinned.
    assertSameValuesWithLimit(job, 2 << 20, 1);
  }

  private static void assertSameValuesWithLimit(LocalJob input, long limitBytes, int workerCount)
      throws IOException {
    PreparedJob job = input.prepareJob();
    LocalResult expected = job.runOnWorkers(1, false);
    BufferManager.getProcessManager().setLimitBytes(limitBytes);

    assertThat(job.runOnWorkers(workerCount, true).getTextValues())
        .isEqualTo(expected.getTextValues());
  }
}
