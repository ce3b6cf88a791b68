package org.lorvik.engine.exchange;

/** Encodes, logs and sends one channel's export slots of one superstep, partition by partition. */
public interface SlotExport {
  /** Sends consecutive partitions, which share payloads. */
  interface RangeExport extends AutoCloseable {
    /** Sends the next partition of the range. */
    void sendPartition(int threadIndex, int partitionIndex);

    @Override
    void close();
  }

  /** Returns whether a computed partition has a value to send. */
  boolean hasValue(int partitionIndex);

  /** Starts the partitions with the indexes {@code [start, end)}. */
  RangeExport startRange(int start, int end);

  /** Called after the last partition, whose values the next differences refer to. */
  void finishExport();
}
