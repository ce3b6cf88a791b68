package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.api.ByteVectorChannel;
import org.lorvik.api.ByteVectorProperty;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleVectorChannel;
import org.lorvik.api.DoubleVectorProperty;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongVectorChannel;
import org.lorvik.api.LongVectorProperty;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Vector channels, against one scalar channel per element. */
class VectorChannelTest {
  private static final int LAST_SUPERSTEP = 5;

  /** The hub's row spans several pieces of a long slice, and other partitions send it partials. */
  private static LocalJob createJob(Random random) {
    LocalJob job =
        ScriptedProgram.createJob()
            .setPartitionCount(1 + random.nextInt(4))
            .setUndirected(random.nextInt(4) == 0);
    boolean isWeighted = random.nextBoolean();
    for (int count = 0; count < 2600; count++) {
      job.addEdge(
          random.nextInt(700),
          count % 2 == 0 ? 3 : random.nextInt(900),
          isWeighted ? random.nextInt(8) / 4.0 : 1);
    }
    return job;
  }

  private static ChannelOptions drawOptions(Random random, Combiner combiner) {
    ChannelOptions options =
        ChannelOptions.toNeighbors(Direction.values()[random.nextInt(3)]).withCombiner(combiner);
    return random.nextBoolean() ? options.withAlwaysDense() : options;
  }

  /** All vertices send in the first supersteps, then half of them, and then a few, twice. */
  private static int drawSendCount(Vertex vertex, boolean mayRepeat) {
    return switch (vertex.getSuperstep()) {
      case 0, 1, 3 -> 1;
      case 2 -> vertex.getRandom().nextInt(2);
      case LAST_SUPERSTEP -> 0;
      default -> vertex.getId() % 401 != 7 ? 0 : mayRepeat ? 2 : 1;
    };
  }

  private static void assertRuns(LocalJob job, Function<Schema, VertexProgram> factory) {
    LocalResult result = ScriptedProgram.runWith(job::assertDeterministic, factory);

    assertThat(result.getSuperstepCount()).isEqualTo(LAST_SUPERSTEP + 1);
  }

  private static void finishVertex(Vertex vertex) {
    if (vertex.getSuperstep() == LAST_SUPERSTEP) {
      vertex.voteToHalt();
    }
  }

  /** Both channels are always dense, so that they use the same encoding and order. */
  @Property(tries = 6, seed = "1")
  void doubleElementHasBitsOfScalarChannel(@ForAll Random random, @ForAll Combiner combiner) {
    int width = new int[] {1, 3, 8, 17}[random.nextInt(4)];
    int element = random.nextInt(width);
    ChannelOptions plain =
        drawOptions(random, combiner)
            .withAlwaysDense()
            .withPrecision(combiner == Combiner.SUM ? 30 : 53);
    ChannelOptions options =
        random.nextBoolean()
            ? plain
            : plain.withEdgeFunction((value, weight) -> value * weight + 1);
    assertRuns(
        createJob(random),
        schema -> {
          DoubleVectorProperty property = schema.addDoubleVectorProperty("received", width);
          DoubleVectorChannel vectors = schema.addDoubleVectorChannel("vectors", width, options);
          DoubleChannel scalars = schema.addDoubleChannel("scalars", options);
          double[] vector = new double[width];
          return vertex -> {
            vertex.readCombinedMessage(vectors, vector);
            vertex.setValue(property, vector);
            assertThat(vertex.getValue(property.getElement(element)))
                .isEqualTo(vertex.getCombinedMessage(scalars));
            assertThat(vertex.hasMessage(vectors)).isEqualTo(vertex.hasMessage(scalars));
            for (int count = drawSendCount(vertex, false); count > 0; count--) {
              Arrays.setAll(vector, _ -> vertex.getRandom().nextGaussian());
              vertex.sendToNeighbors(vectors, vector);
              vertex.sendToNeighbors(scalars, vector[element]);
            }
            finishVertex(vertex);
          };
        });
  }

  @Property(tries = 6, seed = "2")
  void longElementEqualsScalarChannel(@ForAll Random random, @ForAll Combiner combiner) {
    int width = new int[] {1, 2, 9, 128}[random.nextInt(4)];
    int element = random.nextInt(width);
    ChannelOptions options = drawOptions(random, combiner);
    assertRuns(
        createJob(random),
        schema -> {
          LongVectorProperty property = schema.addLongVectorProperty("received", width);
          LongVectorChannel vectors = schema.addLongVectorChannel("vectors", width, options);
          LongChannel scalars = schema.addLongChannel("scalars", options);
          long[] vector = new long[width];
          return vertex -> {
            vertex.readCombinedMessage(vectors, vector);
            vertex.setValue(property, vector);
            assertThat(vertex.getValue(property.getElement(element)))
                .isEqualTo(vertex.getCombinedMessage(scalars));
            assertThat(vertex.hasMessage(vectors)).isEqualTo(vertex.hasMessage(scalars));
            for (int count = drawSendCount(vertex, true); count > 0; count--) {
              int shift = vertex.getRandom().nextInt(Long.SIZE);
              Arrays.setAll(vector, _ -> vertex.getRandom().nextLong() >> shift);
              vertex.sendToNeighbors(vectors, vector);
              vertex.sendToNeighbors(scalars, vector[element]);
            }
            finishVertex(vertex);
          };
        });
  }

  @ParameterizedTest
  @CsvSource({"SUM, 72", "MIN, 64", "MAX, 8", "MAX, 136"})
  void byteElementEqualsScalarChannel(Combiner combiner, int width) {
    Random random = new Random(width);
    int element = random.nextInt(Math.min(width, 128));
    ChannelOptions options = ChannelOptions.toNeighbors(Direction.OUT).withCombiner(combiner);
    assertRuns(
        createJob(random),
        schema -> {
          ByteVectorProperty property = schema.addByteVectorProperty("received", width);
          ByteVectorChannel vectors = schema.addByteVectorChannel("vectors", width, options);
          LongChannel scalars = schema.addLongChannel("scalars", options);
          byte[] vector = new byte[width];
          byte[] stored = new byte[width];
          return vertex -> {
            vertex.readCombinedMessage(vectors, vector);
            vertex.setValue(property, vector);
            vertex.readValue(property, stored);
            long expected = vertex.getCombinedMessage(scalars);
            assertThat(stored[element])
                .isEqualTo(
                    (byte)
                        (vertex.hasMessage(scalars)
                            ? expected
                            : Math.clamp(expected, Byte.MIN_VALUE, Byte.MAX_VALUE)));
            for (int count = drawSendCount(vertex, true); count > 0; count--) {
              // The maximum has a faster path for vectors without a negative byte.
              int minimum = vertex.getRandom().nextInt(4) == 0 ? Byte.MIN_VALUE : 0;
              for (int index = 0; index < width; index++) {
                vector[index] = (byte) vertex.getRandom().nextInt(minimum, Byte.MAX_VALUE + 1);
              }
              vertex.sendToNeighbors(vectors, vector);
              vertex.sendToNeighbors(scalars, vector[element]);
            }
            finishVertex(vertex);
          };
        });
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, true, 'must be a multiple of 8 between 8 and 1024, but is 0'",
    "12, 12, true, 'must be a multiple of 8 between 8 and 1024, but is 12'",
    "1032, 1032, true, but is 1032",
    "8, 16, true, 'the array has length 16, but the vector has width 8'",
    "8, 8, false, needs a direction and a combiner"
  })
  void invalidUseFailsJob(int width, int length, boolean hasCombiner, String expectedText) {
    ChannelOptions options = ChannelOptions.toNeighbors(Direction.OUT);
    ScriptedProgram.assertFails(
        ScriptedProgram.createJob().addEdge(1, 2),
        expectedText,
        schema -> {
          schema.addLongProperty("unused");
          ByteVectorChannel channel =
              schema.addByteVectorChannel(
                  "vectors", width, hasCombiner ? options.withCombiner(Combiner.MAX) : options);
          return vertex -> vertex.sendToNeighbors(channel, new byte[length]);
        });
  }
}
