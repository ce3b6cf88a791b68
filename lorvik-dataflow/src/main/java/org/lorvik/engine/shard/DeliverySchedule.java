package org.lorvik.engine.shard;

import java.io.IOException;
import org.lorvik.engine.exchange.ExportPipeline;
import org.lorvik.engine.job.ParallelExecutor;

/**
 * Whether one superstep of a shard sends its outboxes while it computes. See
 * journal/early-delivery.md.
 */
sealed interface DeliverySchedule extends AutoCloseable {
  /** Returns whether idle partitions too must pass through {@link #runPartition}. */
  boolean needsEveryPartition();

  /**
   * Runs {@code computePartition} once: on {@code index}, unless the schedule has its own order.
   */
  void runPartition(int threadIndex, int index, ParallelExecutor.LoopBody computePartition)
      throws IOException;

  /** Called once the outboxes are complete. Returns whether they have been delivered. */
  boolean finishDelivery();

  @Override
  void close();

  /** Leaves the outboxes to a delivery after the superstep. */
  record Late() implements DeliverySchedule {
    @Override
    public boolean needsEveryPartition() {
      return false;
    }

    @Override
    public void runPartition(int threadIndex, int index, ParallelExecutor.LoopBody computePartition)
        throws IOException {
      computePartition.runIteration(threadIndex, index);
    }

    @Override
    public boolean finishDelivery() {
      return false;
    }

    @Override
    public void close() {}
  }

  /** Sends each partition's export vectors as soon as it has computed. */
  record Early(ShardSender sender, ExportPipeline pipeline) implements DeliverySchedule {
    @Override
    public boolean needsEveryPartition() {
      return true;
    }

    @Override
    public void runPartition(int threadIndex, int index, ParallelExecutor.LoopBody computePartition)
        throws IOException {
      pipeline.runNextPartition(threadIndex, computePartition);
    }

    @Override
    public boolean finishDelivery() {
      sender.finishPipeline(pipeline);
      return pipeline.hasStarted();
    }

    @Override
    public void close() {
      pipeline.close();
    }
  }
}
