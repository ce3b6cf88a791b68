package org.lorvik.algorithms;

import java.util.Arrays;
import org.lorvik.api.ByteVectorChannel;
import org.lorvik.api.ByteVectorProperty;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Estimates the sum of 1 / d(u, v) over all other u, by HyperBall (Boldi and Vigna, 2013). After t
 * hops, a vertex's HyperLogLog counter holds the vertices within the distance t.
 *
 * <p>A vertex sets one register. So each <i>pass</i> can handle one slice of the registers, and
 * count the vertices that fall in it, and memory does not grow with their number. See
 * journal/hyperball.md.
 */
public final class HarmonicCentrality implements VertexProgram {
  public static final int DEFAULT_REGISTER_COUNT = 256;
  private static final int MIN_REGISTER_COUNT = 16;
  private static final int MAX_REGISTER_COUNT = 1 << 16;
  // One cache line.
  private static final int MAX_SLICE_LENGTH = 64;

  private final int registerCount;
  private final int maxDistance;
  private final DoubleProperty centrality;
  private final DoubleProperty ballSize;
  private final LongProperty hash;
  private final ByteVectorProperty counter;
  private final ByteVectorChannel counters;
  private final LongAggregator senderCount;
  private final LongGlobal pass;
  private final LongGlobal distance;
  private final HyperLogLog estimator;
  private final byte[] registers;
  private final byte[] received;

  /** Reads {@code registers}, and {@code iterations}, which is the largest distance that counts. */
  public HarmonicCentrality(Schema schema, Parameters parameters) {
    long count = parameters.getLong("registers", DEFAULT_REGISTER_COUNT);
    ParameterChecks.checkParameter(
        isValidRegisterCount(count),
        "registers",
        "a power of 2 between " + MIN_REGISTER_COUNT + " and " + MAX_REGISTER_COUNT,
        count);
    registerCount = (int) count;
    maxDistance = ParameterChecks.readIterationCount(parameters, Integer.MAX_VALUE);
    int sliceLength = Math.min(registerCount, MAX_SLICE_LENGTH);
    centrality = schema.addDoubleProperty("centrality");
    ballSize = schema.addDoubleProperty("ball_size");
    hash = schema.addLongProperty("hash");
    counter = schema.addByteVectorProperty("counter", sliceLength);
    counters =
        schema.addByteVectorChannel(
            "counters",
            sliceLength,
            ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MAX));
    senderCount = schema.addLongAggregator("sender_count", Combiner.SUM);
    pass = schema.addLongGlobal("pass");
    distance = schema.addLongGlobal("distance");
    estimator = new HyperLogLog(sliceLength);
    registers = new byte[sliceLength];
    received = new byte[sliceLength];
  }

  public static boolean isValidRegisterCount(long count) {
    return count >= MIN_REGISTER_COUNT && count <= MAX_REGISTER_COUNT && Long.bitCount(count) == 1;
  }

  @Override
  public void computeVertex(Vertex vertex) {
    vertex.voteToHalt();
    long hopCount = vertex.getGlobal(distance);
    if (hopCount == 0 ? !startPass(vertex) : !mergeMessage(vertex)) {
      return;
    }
    double size = estimator.estimateCount(registers);
    if (hopCount > 0) {
      vertex.setValue(
          centrality,
          vertex.getValue(centrality) + (size - vertex.getValue(ballSize)) / (double) hopCount);
    }
    vertex.setValue(ballSize, size);
    vertex.setValue(counter, registers);
    if (hopCount < maxDistance) {
      vertex.sendToNeighbors(counters, registers);
      vertex.addToAggregate(senderCount, Math.min(1, vertex.getOutDegree()));
    }
  }

  @Override
  public void computeMaster(Master master) {
    if (master.getAggregate(senderCount) > 0) {
      master.setGlobal(distance, master.getGlobal(distance) + 1);
    } else if ((master.getGlobal(pass) + 1) * registers.length < registerCount) {
      master.setGlobal(pass, master.getGlobal(pass) + 1);
      master.setGlobal(distance, 0);
      master.activateAllVertices();
    }
  }

  /**
   * Empties the counter. Returns true, with new {@link #registers}, if the vertex is in the pass's
   * slice.
   */
  private boolean startPass(Vertex vertex) {
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(hash, vertex.getRandom().nextLong());
    }
    Arrays.fill(registers, (byte) 0);
    vertex.setValue(counter, registers);
    vertex.setValue(ballSize, 0);
    long bits = vertex.getValue(hash);
    int register = (int) bits & (registerCount - 1);
    if (register / registers.length != vertex.getGlobal(pass)) {
      return false;
    }
    registers[register % registers.length] = HyperLogLog.getRank(bits);
    return true;
  }

  /** Returns true, with new {@link #registers}, if the message changes the counter. */
  private boolean mergeMessage(Vertex vertex) {
    vertex.readValue(counter, registers);
    vertex.readCombinedMessage(counters, received);
    return HyperLogLog.mergeRegisters(registers, received);
  }
}
