package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testkit.ScriptedProgram.runWith;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;

/** Combined messages of extreme values, against a reduction over the list of edges. */
class CombinedChannelTest {
  private static final int LAST_SUPERSTEP = 5;
  private static final long[] LONGS = {
    1, 2, Integer.MAX_VALUE, 0, -1, Long.MIN_VALUE, Long.MAX_VALUE
  };
  // Sums of these values and of their products are exact in any order.
  private static final double[] DOUBLES = {
    1, -0.0, 0.0, -1, 0.5, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.NaN
  };

  private record Edge(long source, long target, double weight) {}

  @Property(tries = 100, seed = "1")
  void continuesOnlyIfSenderHasEdge(
      @ForAll Direction direction,
      @ForAll @IntRange(min = 1, max = 3) int senderId,
      @ForAll boolean isDense) {
    LocalJob job = ScriptedProgram.createJob().addEdge(1, 2).addVertex(3);
    LocalResult result =
        runWith(
            job::runJob,
            schema -> {
              schema.addLongProperty("output");
              LongChannel channel =
                  schema.addLongChannel(
                      "values", new ChannelOptions(direction, Combiner.MIN, null, isDense, false));
              return vertex -> {
                if (vertex.getId() == senderId) {
                  vertex.sendToNeighbors(channel, 1);
                }
                vertex.voteToHalt();
              };
            });
    boolean hasEdge = senderId != 3 && direction != (senderId == 1 ? Direction.IN : Direction.OUT);
    assertThat(result.getSuperstepCount()).isEqualTo(hasEdge ? 2 : 1);
  }

  @Property(seed = "1")
  void sendsAnyValuesWithoutEdgeLists(@ForAll Combiner combiner, @ForAll boolean isVector) {
    LocalJob job = ScriptedProgram.createJob().setPartitionCount(2);
    LongStream.range(0, 100).forEach(id -> job.addEdge(id, (id + 7) % 100));
    double identity = combiner == Combiner.SUM ? -0.0 : combineDoubles(combiner, List.of());
    List<List<Double>> valuesByRemainder = List.of(List.of(identity), List.of(2.0, 3.0));
    runWith(
        job::runJob,
        schema -> {
          schema.addLongProperty("output");
          schema.omitEdgeLists();
          ChannelOptions options = new ChannelOptions(Direction.OUT, combiner, null, true, false);
          var vectors = isVector ? schema.addDoubleVectorChannel("vectors", 1, options) : null;
          var scalars = isVector ? null : schema.addDoubleChannel("scalars", options);
          return vertex -> {
            if (vertex.getSuperstep() == 0) {
              for (double value : valuesByRemainder.get((int) vertex.getId() % 2)) {
                if (isVector) {
                  vertex.sendToNeighbors(vectors, new double[] {value});
                } else {
                  vertex.sendToNeighbors(scalars, value);
                }
              }
              return;
            }
            double[] message = new double[1];
            if (isVector) {
              vertex.readCombinedMessage(vectors, message);
            } else {
              message[0] = vertex.getCombinedMessage(scalars);
            }
            List<Double> sent = valuesByRemainder.get((int) (vertex.getId() + 1) % 2);
            assertThat(isVector ? vertex.hasMessage(vectors) : vertex.hasMessage(scalars)).isTrue();
            assertThat(message[0] + 0.0).isEqualTo(combineDoubles(combiner, sent) + 0.0);
            vertex.voteToHalt();
          };
        });
  }

  @Property(tries = 100, seed = "1")
  void combinesEveryMessage(
      @ForAll long seed,
      @ForAll Direction direction,
      @ForAll Combiner combiner,
      @ForAll boolean hasEdgeFunction) {
    Random random = new Random(seed);
    LocalJob job = ScriptedProgram.createJob().setPartitionCount(random.nextInt(1, 9));
    List<Edge> edges = addRandomEdges(job, direction, random);
    ChannelOptions options =
        new ChannelOptions(direction, combiner, null, random.nextBoolean(), false);
    DoubleBinaryOperator function = (value, weight) -> hasEdgeFunction ? value * weight : value;
    runWith(
        job::assertDeterministic,
        schema -> {
          schema.addLongProperty("output");
          LongChannel longs = schema.addLongChannel("longs", options);
          DoubleChannel doubles =
              schema.addDoubleChannel(
                  "doubles", hasEdgeFunction ? options.withEdgeFunction(function) : options);
          return vertex -> {
            int superstep = vertex.getSuperstep();
            List<Long> expectedLongs = new ArrayList<>();
            List<Double> expectedDoubles = new ArrayList<>();
            for (Edge edge : edges) {
              if (superstep > 0 && edge.target() == vertex.getId()) {
                for (int index : drawValueIndexes(seed, edge.source(), superstep - 1)) {
                  expectedLongs.add(LONGS[index % LONGS.length]);
                  expectedDoubles.add(function.applyAsDouble(DOUBLES[index], edge.weight()));
                }
              }
            }
            if (hasEdgeFunction && combiner != Combiner.SUM) {
              expectedDoubles.removeAll(List.of(combineDoubles(combiner, List.of())));
            }
            assertThat(vertex.hasMessage(longs)).isEqualTo(!expectedLongs.isEmpty());
            assertThat(vertex.hasMessage(doubles)).isEqualTo(!expectedDoubles.isEmpty());
            assertThat(vertex.getCombinedMessage(longs))
                .isEqualTo(combineLongs(combiner, expectedLongs));
            assertThat(Double.toString(vertex.getCombinedMessage(doubles)))
                .isEqualTo(Double.toString(combineDoubles(combiner, expectedDoubles)));
            if (superstep == LAST_SUPERSTEP) {
              vertex.voteToHalt();
              return;
            }
            for (int index : drawValueIndexes(seed, vertex.getId(), superstep)) {
              vertex.sendToNeighbors(longs, LONGS[index % LONGS.length]);
              vertex.sendToNeighbors(doubles, DOUBLES[index]);
            }
          };
        });
  }

  /** A receiver adds later differences to a partial, so a redo must reproduce its bits. */
  @Test
  void partialThatIsNanHasCanonicalBits() {
    LocalJob job = ScriptedProgram.createJob().setPartitionCount(2);
    LongStream.range(0, 1000).forEach(job::addVertex);
    LongStream.range(0, 20).forEach(source -> job.addEdge(source, 999));
    ChannelOptions options =
        ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM).withAlwaysDense();

    LocalResult result =
        runWith(
            job::runJob,
            schema -> {
              LongProperty bits = schema.addLongProperty("bits");
              DoubleChannel channel = schema.addDoubleChannel("infinities", options);
              return vertex -> {
                if (vertex.getSuperstep() == 0) {
                  vertex.sendToNeighbors(
                      channel,
                      vertex.getId() == 0 ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
                }
                vertex.setValue(
                    bits, Double.doubleToRawLongBits(vertex.getCombinedMessage(channel)));
                vertex.voteToHalt();
              };
            });

    assertThat(result.getLongValues().get(999L)).isEqualTo(Double.doubleToLongBits(Double.NaN));
  }

  /** Adds a graph with extreme ids and a hub, and returns the edges that messages follow. */
  private static List<Edge> addRandomEdges(LocalJob job, Direction direction, Random random) {
    boolean isUndirected = random.nextBoolean();
    long[] ids = random.longs(2 + random.nextInt(1 << random.nextInt(7))).toArray();
    ids[0] = Long.MAX_VALUE;
    ids[1] = Long.MIN_VALUE;
    LongStream.of(ids).forEach(job.setUndirected(isUndirected)::addVertex);
    int weightCount = random.nextInt(DOUBLES.length) + 1;
    List<Edge> edges = new ArrayList<>();
    for (int count = random.nextInt(8 * ids.length); count > 0; count--) {
      long source = ids[random.nextInt(ids.length)];
      long target = ids[random.nextBoolean() ? 0 : random.nextInt(ids.length)];
      double weight = DOUBLES[random.nextInt(weightCount)];
      job.addEdge(source, target, weight);
      if (isUndirected || direction != Direction.IN) {
        edges.add(new Edge(source, target, weight));
      }
      if (isUndirected || direction != Direction.OUT) {
        edges.add(new Edge(/* source= */ target, /* target= */ source, weight));
      }
    }
    return edges;
  }

  /** Returns what a vertex sends. Odd supersteps have few senders, so they are often sparse. */
  private static int[] drawValueIndexes(long seed, long id, int superstep) {
    var random = new SplittableRandom(seed + 31 * id + superstep);
    int count = superstep % 2 == 0 || random.nextInt(20) == 0 ? random.nextInt(3) : 0;
    return random.ints(count, 0, 1 + Math.floorMod(seed + superstep, DOUBLES.length)).toArray();
  }

  private static long combineLongs(Combiner combiner, List<Long> values) {
    return switch (combiner) {
      case SUM -> values.stream().reduce(0L, Long::sum);
      case MIN -> values.stream().reduce(Long.MAX_VALUE, Math::min);
      case MAX -> values.stream().reduce(Long.MIN_VALUE, Math::max);
    };
  }

  private static double combineDoubles(Combiner combiner, List<Double> values) {
    return switch (combiner) {
      case SUM -> values.stream().reduce(0.0, Double::sum);
      case MIN -> values.stream().reduce(Double.POSITIVE_INFINITY, Math::min);
      case MAX -> values.stream().reduce(Double.NEGATIVE_INFINITY, Math::max);
    };
  }
}
