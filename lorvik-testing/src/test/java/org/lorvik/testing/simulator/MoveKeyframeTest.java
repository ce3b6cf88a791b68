package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;
import static org.lorvik.testing.simulator.FaultScripts.runAfterEvent;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.proto.DeliveryTiming;
import org.lorvik.engine.protocol.Frame;

/** A move sends whole values only to its new shards, and its pre-copy logs differences. */
class MoveKeyframeTest {
  // Each starts with one shard, so larger shard ids are those of the move.
  private static final int WORKER_COUNT = 4;
  private static final int SUPERSTEP_MILLIS = 300;

  private record Transfer(boolean isSourceNew, boolean isTargetNew, boolean hasDifferences) {}

  @ParameterizedTest
  @EnumSource(names = {"PAGERANK", "CDLP"})
  void onlyNewShardsReceiveWholeValues(Workload.Program program) {
    Set<Transfer> transfers = new HashSet<>();
    Consumer<Cluster> script =
        cluster ->
            cluster.frameListener = (frame, content) -> addTransfers(frame, content, transfers);

    runDrain(0, program, script);

    assertThat(transfers.stream().filter(each -> !each.hasDifferences))
        .isNotEmpty()
        .allMatch(Transfer::isTargetNew);
    assertThat(transfers).contains(new Transfer(true, false, true));
  }

  @ParameterizedTest
  @EnumSource(names = {"PAGERANK", "CDLP", "MODE", "SSSP", "VECTOR"})
  void lossAfterTheMoveReplaysTheLogOfThePrecopy(Workload.Program program) {
    for (int seed = 0; seed < 2; seed++) {
      long delay = MILLISECOND * seed * SUPERSTEP_MILLIS;
      Consumer<Cluster> script =
          cluster ->
              runAfterEvent(
                  cluster,
                  "move after supersteps",
                  () ->
                      cluster.queue.scheduleEvent(delay, cluster.workers.getFirst()::killProcess));

      assertThat(runDrain(seed, program, script)).containsKey("recovery");
    }
  }

  /** Adds the chunks of export slots in a frame, unless those are of superstep 0. */
  private static void addTransfers(Frame frame, byte[] content, Set<Transfer> transfers) {
    if (frame.round() <= 1) {
      return;
    }
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    if (frame.kind() == Frame.Kind.CHUNK) {
      addTransfer(frame.sourceShard(), frame.targetShard(), buffer.getInt(0), transfers);
    }
    // See BatchEntry for the layout.
    while (frame.kind() == Frame.Kind.BATCH && buffer.hasRemaining()) {
      int source = buffer.getInt();
      int target = buffer.getInt();
      int size = buffer.getInt(buffer.position() + Integer.BYTES);
      int start = buffer.position() + 2 * Integer.BYTES;
      if (size > 0) {
        addTransfer(source, target, buffer.getInt(start), transfers);
      }
      buffer.position(start + Math.max(0, size));
    }
  }

  private static void addTransfer(int source, int target, int typeIndex, Set<Transfer> transfers) {
    Chunk.Type type = List.of(Chunk.Type.values()).get(typeIndex);
    if (type.hasSlotValues()) {
      transfers.add(
          new Transfer(source >= WORKER_COUNT, target >= WORKER_COUNT, type.hasDifferences()));
    }
  }

  /** Drains the last worker, with an upload of several supersteps. Returns the event counts. */
  private static Map<String, Integer> runDrain(
      long seed, Workload.Program program, Consumer<Cluster> script) {
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(new Workload(program, Workload.MEDIUM_GRAPH), 100)
            .withMinSuperstepMillis(SUPERSTEP_MILLIS);
    Cluster result =
        Simulation.runScenario(
            new EventQueue(seed, false),
            Scenario.createWithoutFaults(WORKER_COUNT, MILLISECOND, Scenario.AMPLE_LOG_BYTES, job),
            cluster -> {
              cluster.submitsInOrder = true;
              cluster.specEditor =
                  (spec, _) -> spec.getRunBuilder().setDelivery(DeliveryTiming.DELIVERY_LATE);
              cluster.slowUploads(2 * SECOND / 5);
              runAfterEvent(
                  cluster,
                  "RUNNING",
                  () -> {
                    var _ =
                        Objects.requireNonNull(cluster.log.findLeader())
                            .coordinator
                            .drainWorker(cluster.workers.getLast().getId());
                  });
              script.accept(cluster);
            });
    assertThat(result.eventCounts).containsKeys("move after supersteps", "COMPLETED");
    return result.eventCounts;
  }
}
