package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.LongVectorChannel;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.master.RecordBuilder;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeAllocator;
import org.lorvik.engine.proto.SuperstepRecord;

/**
 * Compares each channel kind's memory estimate with the least limit at which its job evicts
 * nothing.
 */
@Isolated("changes the memory limit of the process")
class MemoryEstimateTest {
  private static final int VERTEX_COUNT = 1 << 15;
  private static final int PARTITION_COUNT = 32;
  private static final int SUPERSTEP_COUNT = 5;
  // Placement fills this share of a worker's memory, and leaves the rest to scratch space.
  private static final double PLANNED_SHARE = 0.85;

  @ParameterizedTest
  @CsvSource({
    "direct, 1",
    "gather, 1",
    "always-dense, 1",
    "always-dense, 4",
    "monotone, 1",
    "monotone, 4",
    "histogram, 1",
    "histogram, 4",
    "label, 1",
    "vector, 1",
    "always-dense vector, 1"
  })
  void estimateCoversThePeak(String kind, int channelCount) throws IOException {
    LocalJob input =
        LocalJob.forProgram(Sender.class)
            .setPartitionCount(PARTITION_COUNT)
            .setParameter("kind", kind)
            .setParameter("channels", channelCount);
    Random random = new Random(1);
    for (int edge = 0; edge < 4 * VERTEX_COUNT; edge++) {
      input.addEdge(edge % VERTEX_COUNT, random.nextInt(VERTEX_COUNT));
    }
    PreparedJob job = input.prepareJob();
    long estimatedBytes =
        job.graph().getPartitionMemoryBytesList().stream().mapToLong(Long::longValue).sum();

    double ratio = (double) measurePeakBytes(job, 4 * estimatedBytes) / (double) estimatedBytes;
    assertThat(ratio).as("peak / estimate").isBetween(0.5, 1 / PLANNED_SHARE);
  }

  /** Bisects the limit, so that unused buffers do not count. */
  private static long measurePeakBytes(PreparedJob job, long maxBytes) throws IOException {
    BufferManager manager = BufferManager.getProcessManager();
    long sufficientBytes = maxBytes;
    for (long step = maxBytes / 2; step > maxBytes / 200; step /= 2) {
      manager.setEvictsEagerly(false);
      long writtenBytes = manager.getStatistics().writtenBytes();
      manager.setLimitBytes(NativeAllocator.getAllocatedBytes() + sufficientBytes - step);
      try {
        runSupersteps(job);
        sufficientBytes -= manager.getStatistics().writtenBytes() == writtenBytes ? step : 0;
      } catch (RuntimeException exception) {
        assertThat(exception).hasMessageContaining("not enough memory");
      } finally {
        manager.setLimitBytes(Long.MAX_VALUE);
        manager.setEvictsEagerly(true);
      }
    }
    // Eviction starts before the limit, to keep a sixteenth of it as headroom.
    return sufficientBytes - sufficientBytes / 16;
  }

  /** A checkpoint follows every superstep, because this cluster keeps its log in memory. */
  private static void runSupersteps(PreparedJob job) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(job, 2)) {
      cluster.startWorkers();
      SuperstepRecord previous = null;
      for (int superstep = 0; superstep < SUPERSTEP_COUNT; superstep++) {
        previous =
            RecordBuilder.buildRecord(
                    job.programClass().createInstance(),
                    job.graph(),
                    previous,
                    cluster.runSuperstep(previous))
                .build();
        cluster.takeCheckpoint(superstep, "mem:/checkpoints/" + superstep);
      }
    } finally {
      job.storage().deleteRecursively("mem:/checkpoints");
    }
  }

  /**
   * Sends incompressible values. Few vertices send point-to-point messages, which can spill and are
   * not part of the estimate.
   */
  public static final class Sender implements VertexProgram {
    private final String kind;
    private final LongProperty value;
    private final List<LongChannel> channels;
    private final List<LongVectorChannel> vectorChannels = new ArrayList<>();
    private final long[] vector = new long[4];

    public Sender(Schema schema, Parameters parameters) {
      kind = parameters.getString("kind");
      value = schema.addLongProperty("value");
      int channelCount = (int) parameters.getLong("channels", 1);
      ChannelOptions options = ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MIN);
      while (kind.endsWith("vector") && vectorChannels.size() < channelCount) {
        vectorChannels.add(
            schema.addLongVectorChannel(
                "vectors",
                vector.length,
                kind.equals("vector") ? options : options.withAlwaysDense()));
      }
      channels =
          IntStream.range(vectorChannels.size(), channelCount)
              .mapToObj(index -> addChannel(schema, "channel" + index))
              .toList();
    }

    @Override
    public void computeVertex(Vertex vertex) {
      long bits = vertex.getRandom().nextLong();
      // No message improves the smallest value.
      vertex.setValue(value, kind.equals("monotone") ? Long.MIN_VALUE : bits);
      boolean isRareSender = vertex.getId() % 256 == 0;
      for (LongVectorChannel channel : vectorChannels) {
        Arrays.setAll(vector, _ -> vertex.getRandom().nextLong());
        vertex.sendToNeighbors(channel, vector);
      }
      for (LongChannel channel : channels) {
        if (kind.equals("direct")) {
          if (isRareSender) {
            vertex.sendAlongEdge(channel, 0, bits);
          }
        } else if (kind.equals("monotone") ? isRareSender : !kind.equals("label")) {
          vertex.sendToNeighbors(channel, bits);
        }
      }
    }

    private LongChannel addChannel(Schema schema, String name) {
      ChannelOptions options = ChannelOptions.toNeighbors(Direction.OUT);
      return switch (kind) {
        case "direct" -> schema.addLongChannel(name, ChannelOptions.toVertices());
        case "gather" -> schema.addLongChannel(name, options);
        case "always-dense" ->
            schema.addLongChannel(name, options.withCombiner(Combiner.MIN).withAlwaysDense());
        case "monotone" ->
            schema.addMonotoneChannel(name, options.withCombiner(Combiner.MIN), value);
        case "histogram" -> schema.addLongChannel(name, options.withMostFrequentValue());
        case "label" -> schema.addLabelChannel(name, Direction.OUT, value);
        default -> throw new IllegalArgumentException("unknown kind " + kind);
      };
    }
  }
}
