package org.lorvik.engine.coordinator.failover;

import org.lorvik.engine.coordinator.failover.Decision.Retry;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.proto.WorkerInfo;

/** The epoch or task that has failed. Its driver carries out a retry or a pause. */
public interface FailedWork {
  /** Returns false once a later epoch or stage has replaced this work. */
  boolean isCurrent();

  /** Called after the delay of {@code retry}, if this work is still current. */
  void retryWork(Retry retry);

  /** Called only while this work is current. */
  void pauseWork(JobError error);

  /** Returns whether this is an epoch whose recovery is incomplete. */
  default boolean isRecovering() {
    return false;
  }

  /** Called only for a current epoch, since a task has no shards. */
  default void resetWorker(WorkerInfo worker, String cause) {
    throw new UnsupportedOperationException("only an epoch can reset a worker");
  }

  /** Called only for a current epoch. See {@link Decision.DiscardSave}. */
  default void discardSave(int shardId, String cause) {
    throw new UnsupportedOperationException("only an epoch can discard a save");
  }
}
