package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.proto.ProgramSpec;

class EdgeFunctionsTest {
  private static final int THREAD_COUNT = 4;

  /** Takes 4 MiB. Only the function of channel 1 refers to the instance. */
  public static final class TableProgram implements VertexProgram {
    private final double[] table = new double[1 << 19];

    public TableProgram(Schema schema, Parameters parameters) {
      var _ = schema.addLongProperty("value");
      ChannelOptions options = ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM);
      var _ = schema.addDoubleChannel("stateless", options.withEdgeFunction(Double::sum));
      var _ = schema.addDoubleChannel("stateful", options.withEdgeFunction(this::computeMessage));
      double factor = table.length;
      var _ =
          schema.addDoubleChannel(
              "scaled", options.withEdgeFunction((value, weight) -> factor * value * weight));
    }

    @Override
    public void computeVertex(Vertex vertex) {}

    private double computeMessage(double value, double weight) {
      table[0] = value;
      LockSupport.parkNanos(1_000_000);
      return table[0] * weight;
    }
  }

  private final ProgramClass programClass =
      ProgramClass.load(
          ProgramSpec.newBuilder().setClassName(TableProgram.class.getName()).build(),
          TableProgram.class.getClassLoader());
  private final ProgramSchema schema = programClass.createInstance().schema();
  private int extraInstanceCount;

  @Test
  void statelessFunctionNeedsNoExtraInstance() {
    EdgeFunctions functions = new EdgeFunctions(this::createSchema, THREAD_COUNT, Long.MAX_VALUE);

    assertThat(functions.createFunctions(schema, 0)).hasSize(THREAD_COUNT);
    assertThat(functions.createFunctions(schema, 2)).hasSize(THREAD_COUNT);
    assertThat(extraInstanceCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "11, 2", "100, 4"})
  void budgetLimitsInstancesWithoutChangingResults(long budgetMebibytes, int expectedCount) {
    List<DoubleBinaryOperator> functions =
        new EdgeFunctions(this::createSchema, THREAD_COUNT, budgetMebibytes << 20)
            .createFunctions(schema, 1);
    double[] errors = new double[40];
    try (ParallelExecutor executor = ParallelExecutor.create(THREAD_COUNT)) {
      executor.runLoop(
          errors.length,
          (threadIndex, index) ->
              errors[index] = functions.get(threadIndex).applyAsDouble(index, 1) - index);
    }

    assertThat(extraInstanceCount).isEqualTo(expectedCount);
    assertThat(errors).containsOnly(0);
  }

  private ProgramSchema createSchema() {
    extraInstanceCount++;
    return programClass.createInstance().schema();
  }
}
