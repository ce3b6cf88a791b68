package org.lorvik.engine.exchange;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.lorvik.engine.job.ParallelExecutor;

/**
 * Sends each partition's export vectors as soon as it has computed, so the network works during the
 * compute. It starts once every always-dense channel has a value, because the superstep's record
 * must then choose the dense encoding for them all. See journal/early-delivery.md.
 */
public final class ExportPipeline implements AutoCloseable {
  final ExportRequest request;
  final TransferSender transfers;

  private final List<SlotExport> exports;
  private final List<Range> ranges = new ArrayList<>();
  private final AtomicIntegerArray isComputed;
  // A bit for each of the exports that has no value yet.
  private final AtomicLong emptyExports;

  ExportPipeline(
      ExportRequest request, TransferSender transfers, List<SlotExport> exports, int threadCount) {
    this.request = request;
    this.transfers = transfers;
    this.exports = exports;
    long partitionCount = request.partitions().length;
    this.isComputed = new AtomicIntegerArray((int) partitionCount);
    this.emptyExports = new AtomicLong(-1L >>> -exports.size());
    for (int index = 0; index < threadCount; index++) {
      ranges.add(
          new Range(
              (int) (partitionCount * index / threadCount),
              (int) (partitionCount * (index + 1) / threadCount)));
    }
  }

  /**
   * Runs {@code computePartition} on the next partition of the thread's range, or else of a later
   * range, and sends what is ready there. Called once per partition.
   */
  public void runNextPartition(int threadIndex, ParallelExecutor.LoopBody computePartition)
      throws IOException {
    for (int offset = 0; offset < ranges.size(); offset++) {
      Range range = ranges.get((threadIndex + offset) % ranges.size());
      int index = range.nextComputedIndex.getAndIncrement();
      if (index < range.end) {
        computePartition.runIteration(threadIndex, index);
        markComputed(index);
        if (hasStarted()) {
          range.sendComputedPartitions(threadIndex);
        }
        return;
      }
    }
  }

  public ExportRequest getRequest() {
    return request;
  }

  /** Returns whether the delivery has started. If not, nothing was sent or logged. */
  public boolean hasStarted() {
    return emptyExports.get() == 0;
  }

  /** Sends the partitions that computed before the start, or while their range was locked. */
  void sendRemainingPartitions(ParallelExecutor executor) {
    List<Range> unsent = ranges.stream().filter(range -> range.nextSentIndex < range.end).toList();
    executor.runLoop(
        unsent.size(),
        (threadIndex, index) -> unsent.get(index).sendComputedPartitions(threadIndex));
    exports.forEach(SlotExport::finishExport);
  }

  @Override
  public void close() {
    ranges.forEach(range -> range.senders.forEach(SlotExport.RangeExport::close));
  }

  private void markComputed(int partitionIndex) {
    for (long rest = emptyExports.get(); rest != 0; rest &= rest - 1) {
      if (exports.get(Long.numberOfTrailingZeros(rest)).hasValue(partitionIndex)) {
        emptyExports.accumulateAndGet(Long.lowestOneBit(rest), (bits, bit) -> bits & ~bit);
      }
    }
    isComputed.set(partitionIndex, 1);
  }

  /** Consecutive partitions, which share payloads and so are sent in order. */
  private final class Range {
    final int end;
    final AtomicInteger nextComputedIndex;
    final ReentrantLock lock = new ReentrantLock();
    final List<SlotExport.RangeExport> senders = new ArrayList<>();
    int nextSentIndex;

    Range(int start, int end) {
      this.end = end;
      this.nextComputedIndex = new AtomicInteger(start);
      this.nextSentIndex = start;
    }

    void sendComputedPartitions(int threadIndex) {
      if (!lock.tryLock()) {
        return;
      }
      try {
        for (; nextSentIndex < end && isComputed.get(nextSentIndex) != 0; nextSentIndex++) {
          for (int index = 0; index < exports.size(); index++) {
            if (index == senders.size()) {
              senders.add(exports.get(index).startRange(nextSentIndex, end));
            }
            senders.get(index).sendPartition(threadIndex, nextSentIndex);
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }
}
