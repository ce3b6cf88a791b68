package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.testkit.ScriptedProgram.assertFails;
import static org.lorvik.testkit.ScriptedProgram.runWith;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.algorithms.PageRank;
import org.lorvik.algorithms.ShortestPaths;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.api.VertexSet;
import org.lorvik.engine.memory.NativeAllocator;

final class LocalJobTest {
  private final LocalJob ring = ScriptedProgram.createJob();

  LocalJobTest() {
    for (int id = 0; id < 40; id++) {
      ring.addEdge(id, (id + 1) % 40);
    }
  }

  @AfterEach
  void checkMemoryIsFreed() {
    assertThat(NativeAllocator.getAllocatedBytes()).isZero();
  }

  @Test
  void reversedJobFollowsEdgesBackwards() {
    LocalResult result =
        LocalJob.forProgram(ShortestPaths.class)
            .addEdge(1, 2, 0.5)
            .addEdge(2, 3, 2)
            .setParameter("source", "3")
            .setReverse(true)
            .assertDeterministic();

    assertThat(result.getDoubleValues()).isEqualTo(Map.of(1L, 2.5, 2L, 2.0, 3L, 0.0));
  }

  @Test
  void returnsValuesOfWeightedGraphWithIsolatedVertex() {
    LocalResult result =
        LocalJob.forProgram(ShortestPaths.class)
            .addEdge(-1, 2, 0.5)
            .addEdge(2, 3, 1e-7)
            .addEdge(-1, 3)
            .addVertex(9)
            .setParameter("source", -1)
            .assertDeterministic();
    assertThat(result.getDoubleValues())
        .isEqualTo(Map.of(-1L, 0.0, 2L, 0.5, 3L, 0.5 + 1e-7, 9L, Double.POSITIVE_INFINITY));
  }

  @Test
  void acceptsDenseFloatingPointProgram() {
    LocalJob job = LocalJob.forProgram(PageRank.class).setParameter("iterations", 8);
    Random random = new Random(1);
    for (int edge = 0; edge < 2000; edge++) {
      job.addEdge(random.nextInt(300), random.nextInt(1 + random.nextInt(300)));
    }
    assertThat(job.setPartitionCount(7).assertDeterministic().getSuperstepCount()).isEqualTo(9);
  }

  @Test
  void acceptsNanWithAnyBits() {
    // Stands for the processor and the JIT compiler, which choose the bits of a computed NaN.
    Random random = new Random(1);
    DoubleSupplier nans =
        () -> Double.longBitsToDouble(random.nextLong() | Double.doubleToLongBits(Double.NaN));
    LocalResult result =
        runWith(
            ring::assertDeterministic,
            schema -> {
              var value = schema.addDoubleProperty("value");
              var channel =
                  schema.addDoubleChannel(
                      "values",
                      ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM));
              var sum = schema.addDoubleAggregator("sum", Combiner.SUM);
              var global = schema.addDoubleGlobal("global");
              return new VertexProgram() {
                @Override
                public void computeVertex(Vertex vertex) {
                  vertex.setValue(value, vertex.getCombinedMessage(channel));
                  vertex.addToAggregate(sum, nans.getAsDouble());
                  if (vertex.getSuperstep() == 0) {
                    vertex.sendToNeighbors(channel, nans.getAsDouble());
                    vertex.sendAlongEdge(channel, 0, nans.getAsDouble());
                    vertex.sendMessage(channel, 0, nans.getAsDouble());
                  }
                  vertex.voteToHalt();
                }

                @Override
                public void computeMaster(Master master) {
                  master.setGlobal(global, nans.getAsDouble());
                }
              };
            });

    assertThat(result.getTextValues().values()).containsOnly("NaN");
  }

  @Test
  void resolvesRequiredVerticesForTheMaster() {
    LocalResult result =
        runWith(
            ring::runJob,
            schema -> {
              schema.addLongProperty("value");
              VertexSet sources = schema.requireVertices(List.of("3", "5"), "source");
              return new VertexProgram() {
                @Override
                public void computeVertex(Vertex vertex) {
                  vertex.voteToHalt();
                }

                @Override
                public void computeMaster(Master master) {
                  master.setSummary("source_count", Integer.toString(sources.getSize()));
                }
              };
            });
    assertThat(result.getSummary()).isEqualTo(Map.of("source_count", "2"));
  }

  @Test
  void reportsUnseededRandomValue() {
    Random shared = new Random(1);
    assertRejected(
        "in a second run, vertex 0 has the value",
        schema -> {
          LongProperty value = schema.addLongProperty("value");
          return vertex -> {
            vertex.setValue(value, shared.nextLong());
            vertex.voteToHalt();
          };
        });
  }

  @Test
  void reportsMessageThatDependsOnPlacement() {
    assertRejected(
        "on 2 workers, superstep 0 gave other messages",
        schema -> {
          schema.addLongProperty("value");
          LongChannel channel = schema.addLongChannel("counts", ChannelOptions.toVertices());
          long[] callCount = {0};
          return vertex -> {
            if (vertex.getSuperstep() == 0) {
              vertex.sendAlongEdge(channel, 0, callCount[0]++);
            }
            vertex.voteToHalt();
          };
        });
  }

  @Test
  void reportsVertexStateThatCheckpointsMiss() {
    assertRejected(
        "with crashes, vertex 0 has the value 3, expected 7",
        schema -> {
          LongProperty value = schema.addLongProperty("value");
          long[] callCounts = new long[40];
          return vertex -> {
            vertex.setValue(value, ++callCounts[(int) vertex.getId()]);
            if (vertex.getSuperstep() == 6) {
              vertex.voteToHalt();
            }
          };
        });
  }

  @Test
  void reportsMasterStateOutsideGlobals() {
    assertRejected(
        "with crashes, superstep 1 ended with the summary {calls=1}, expected {calls=2}",
        schema -> {
          schema.addLongProperty("value");
          return new VertexProgram() {
            private int callCount;

            @Override
            public void computeVertex(Vertex vertex) {}

            @Override
            public void computeMaster(Master master) {
              master.setSummary("calls", Integer.toString(++callCount));
              if (master.getSuperstep() == 2) {
                master.haltJob();
              }
            }
          };
        });
  }

  @Test
  void failsProgramThatNeverHalts() {
    assertFails(
        ring.setSuperstepLimit(5),
        "had not halted after superstep 5",
        schema -> {
          schema.addLongProperty("value");
          return _ -> {};
        });
  }

  @Test
  void rejectsDeclarationAfterTheConstructor() {
    assertFails(
        ring,
        "'late' must be declared in the program's constructor",
        schema -> {
          schema.addLongProperty("value");
          return _ -> schema.addLongProperty("late");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"dense", "sparse", "monotone"})
  void namesTheChannelWhoseEdgeFunctionThrows(String name) {
    ChannelOptions options =
        ChannelOptions.toNeighbors(Direction.OUT)
            .withCombiner(Combiner.MIN)
            .withEdgeFunction(
                (_, _) -> {
                  throw new ArithmeticException();
                });
    assertFails(
        ring.addEdge(0, 2, 0.5),
        "the edge function of channel '" + name + "' threw java.lang.ArithmeticException",
        schema -> {
          var value = schema.addDoubleProperty("value");
          var channel =
              switch (name) {
                case "dense" -> schema.addDoubleChannel(name, options.withAlwaysDense());
                case "sparse" -> schema.addDoubleChannel(name, options);
                default -> schema.addMonotoneChannel(name, options, value);
              };
          return vertex -> {
            if (vertex.getId() == 0) {
              vertex.sendToNeighbors(channel, 1);
            }
          };
        });
  }

  private void assertRejected(String expectedText, Function<Schema, VertexProgram> factory) {
    assertThatThrownBy(() -> runWith(ring::assertDeterministic, factory))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("ScriptedProgram is not deterministic: " + expectedText);
  }
}
