package org.lorvik.engine.worker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.lorvik.engine.log.LogDisk;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.log.LogSpace;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.LogSink;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and releases a job's log segments in the background, and accounts for their space. */
final class LogWriter implements LogSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);
  private static final int MAX_PENDING_BATCH_COUNT = 2;
  // Segments of a small frontier wait for each other, since each write wakes a thread.
  private static final int MIN_IMMEDIATE_BYTES = 256 << 10;
  private static final int BATCH_DELAY_MILLIS = 50;
  private static final int MEMORY_PER_CACHED_BYTE = 10;

  private record Request(LogSegment segment, boolean isRelease) {}

  private final JobChannel channel;
  // Each holds a copy of every segment. They and refusedSegments are guarded by this writer.
  private final LogSpace[] spaces;
  // The unreleased segments whose writes have failed.
  private final Set<LogSegment> refusedSegments = new HashSet<>();
  private final LongSupplier budgetBytes;
  private final Runnable onBatchDone;
  // Filled by the compute executor.
  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  private final Map<LogSegment, Long> segmentSizes = new HashMap<>();
  private final Set<LogSegment> unwrittenSegments = new HashSet<>();
  private List<Request> nextBatch = new ArrayList<>();
  private boolean isBatchScheduled;
  private long usedBytes;
  private int pendingBatchCount;
  private volatile int restoreSuperstep = -1;

  /** {@code budgetBytes} gives the positive number of bytes that the log may use now. */
  LogWriter(
      JobChannel channel,
      LogDisk disk,
      LogDisk replicaDisk,
      LongSupplier budgetBytes,
      Runnable onBatchDone) {
    this.channel = channel;
    long cacheBytes =
        BufferManager.getProcessManager().getLimitBytes() / MEMORY_PER_CACHED_BYTE / 2;
    this.spaces =
        Stream.of(disk, replicaDisk)
            .map(each -> new LogSpace(each, cacheBytes))
            .toArray(LogSpace[]::new);
    this.budgetBytes = budgetBytes;
    this.onBatchDone = onBatchDone;
  }

  @Override
  public synchronized void writeSegment(LogSegment segment) {
    if (refusedSegments.contains(segment)) {
      return;
    }
    try {
      segment.writeToDisk(spaces);
    } catch (IOException exception) {
      LOGGER.warn(
          "{} keeps a log segment in memory: {}", channel.getLogPrefix(), exception.getMessage());
      refusedSegments.add(segment);
    }
  }

  @Override
  public void appendSegment(LogSegment segment) {
    requests.add(new Request(segment, false));
  }

  @Override
  public void releaseSegment(LogSegment segment) {
    requests.add(new Request(segment, true));
  }

  /** Sets the superstep from which a recovery would replay, whose segments stay cached. */
  void setRestoreSuperstep(int superstep) {
    restoreSuperstep = superstep;
  }

  /** Returns the size of all copies. */
  long getUsedBytes() {
    return usedBytes * spaces.length;
  }

  /** Returns the used fraction of the budget. Segments that the disk refused count as all of it. */
  double getPressure() {
    return unwrittenSegments.isEmpty() ? (double) getUsedBytes() / budgetBytes.getAsLong() : 1;
  }

  /** Returns whether the disk is so far behind that the next superstep must wait. */
  boolean isBacklogged() {
    return pendingBatchCount > MAX_PENDING_BATCH_COUNT;
  }

  /** Starts the requests that the compute executor has made. */
  void submitRequests() {
    long previousBytes = usedBytes;
    boolean hasRelease = false;
    for (Request request = requests.poll(); request != null; request = requests.poll()) {
      nextBatch.add(request);
      hasRelease |= request.isRelease();
      LogSegment segment = request.segment();
      if (request.isRelease()) {
        usedBytes -= segmentSizes.getOrDefault(segment, 0L);
        segmentSizes.remove(segment);
        unwrittenSegments.remove(segment);
      } else {
        usedBytes += segmentSizes.computeIfAbsent(segment, LogSegment::getSize);
      }
    }
    if (hasRelease || usedBytes - previousBytes >= MIN_IMMEDIATE_BYTES) {
      submitBatch();
    } else if (!nextBatch.isEmpty() && !isBatchScheduled) {
      isBatchScheduled = true;
      channel
          .getScheduler()
          .scheduleCallback(
              BATCH_DELAY_MILLIS,
              () -> {
                isBatchScheduled = false;
                submitBatch();
              });
    }
  }

  private void submitBatch() {
    List<Request> batch = nextBatch;
    if (batch.isEmpty()) {
      return;
    }
    nextBatch = new ArrayList<>();
    pendingBatchCount++;
    channel.submitWork(
        Scheduler.ExecutorKind.LOG,
        () -> runBatch(batch),
        failedSegments -> {
          pendingBatchCount--;
          failedSegments.stream().filter(segmentSizes::containsKey).forEach(unwrittenSegments::add);
          onBatchDone.run();
        },
        JobChannel::rethrowFailure);
  }

  /** Returns the segments that stay in memory because the disk refused them. */
  private synchronized List<LogSegment> runBatch(List<Request> batch) {
    for (LogSpace space : spaces) {
      space.setRestoreSuperstep(restoreSuperstep);
    }
    List<LogSegment> failedSegments = new ArrayList<>();
    for (Request request : batch) {
      if (request.isRelease()) {
        request.segment().releaseSegment();
        refusedSegments.remove(request.segment());
        continue;
      }
      writeSegment(request.segment());
      if (refusedSegments.contains(request.segment())) {
        failedSegments.add(request.segment());
      }
    }
    return failedSegments;
  }
}
