package org.lorvik.engine.worker;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.log.LogDisk;
import org.lorvik.engine.proto.IoStall;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;
import org.lorvik.storage.TemporaryNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds this worker's I/O calls that do not return, and repeats those of other workers. */
final class IoWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(IoWatchdog.class);
  private static final long TIMEOUT_MILLIS = 30_000;
  // The timeout of a call grows by about 1 s per MB.
  private static final long MIN_BYTES_PER_MILLI = 1000;
  // A connector may fetch several MB for a small read, over a link that many workers share.
  private static final long CONNECTOR_TIMEOUT_MILLIS = 60_000;
  private static final long CONNECTOR_MIN_BYTES_PER_MILLI = 20;
  private static final int PROBE_BUFFER_BYTES = 64 << 10;
  private static final long MAX_PROBE_WRITE_BYTES = 64 << 20;

  private final Scheduler scheduler;
  private final WorkerResources resources;
  private final Map<BlockingCall, Long> remainingMillisByCall = new LinkedHashMap<>();
  private @Nullable BlockingCall stalledCall;
  private long stallId;
  private boolean isProbing;

  IoWatchdog(Scheduler scheduler, WorkerResources resources) {
    this.scheduler = scheduler;
    this.resources = resources;
  }

  /** Returns whether an overdue call blocks a thread. */
  boolean hasStall() {
    return stalledCall != null && stalledCall.getFailureCount() == 0;
  }

  /**
   * Returns a call that has exceeded its timeout, and the same one until it returns. Calls age by
   * {@code intervalMillis} instead of by the clock, so a pause of the process does not count.
   */
  @Nullable IoStall checkCalls(long intervalMillis) {
    Set<BlockingCall> calls = new LinkedHashSet<>(resources.ioMonitor().pendingCalls().get());
    remainingMillisByCall.keySet().retainAll(calls);
    remainingMillisByCall.replaceAll((_, millis) -> millis - intervalMillis);
    if (!calls.contains(stalledCall)) {
      stalledCall = null;
    }
    IoStall stall = null;
    for (BlockingCall call : calls) {
      long remainingMillis =
          remainingMillisByCall.computeIfAbsent(call, _ -> getTimeoutMillis(call));
      // A failing call must not hide a blocked one.
      if (remainingMillis <= 0
          && (stalledCall == null || (!hasStall() && call.getFailureCount() == 0))) {
        LOGGER.warn("a call to {} {} does not return", getVerb(call), call.getLocation());
        stalledCall = call;
        stallId = scheduler.nextRandomLong();
      }
      if (call.equals(stalledCall)) {
        stall = describeStall(call, -remainingMillis);
      }
    }
    return stall;
  }

  /** Runs {@code onSuccess} once this worker has done what another one is blocked in. */
  void probeLocation(IoStall stall, Runnable onSuccess) {
    if (isProbing) {
      return;
    }
    isProbing = true;
    scheduler.submitWork(
        stall.getIsLocal() ? Scheduler.ExecutorKind.LOG : Scheduler.ExecutorKind.CONCURRENT,
        () -> {
          runProbe(stall);
          return true;
        },
        _ -> {
          isProbing = false;
          onSuccess.run();
        },
        throwable -> {
          isProbing = false;
          LOGGER.warn("the probe for {} failed: {}", stall.getLocation(), throwable.toString());
        });
  }

  private IoStall describeStall(BlockingCall call, long overdueMillis) {
    return IoStall.newBuilder()
        .setId(stallId)
        .setOperation(getVerb(call))
        .setLocation(call.getLocation())
        .setIsRead(call.getOperation() == BlockingCall.Operation.READ)
        .setIsLocal(resources.ioMonitor().isLocal(call.getLocation()))
        .setOffset(call.getOffset())
        .setByteCount(call.getByteCount())
        .setFailureCount(call.getFailureCount())
        .setOverdueMs(overdueMillis)
        .build();
  }

  private static long getTimeoutMillis(BlockingCall call) {
    if (call.getFailureCount() > 0) {
      return TIMEOUT_MILLIS;
    }
    return call.isRemote()
        ? CONNECTOR_TIMEOUT_MILLIS + call.getByteCount() / CONNECTOR_MIN_BYTES_PER_MILLI
        : TIMEOUT_MILLIS + call.getByteCount() / MIN_BYTES_PER_MILLI;
  }

  /** Describes the oldest pending call for a job's status. */
  Optional<String> describeOldestCall() {
    return remainingMillisByCall.keySet().stream()
        .findFirst()
        .map(call -> "is in a call to " + getVerb(call) + " " + call.getLocation());
  }

  private static String getVerb(BlockingCall call) {
    return call.getOperation().name().toLowerCase(Locale.ROOT);
  }

  private void runProbe(IoStall stall) throws IOException {
    if (stall.getIsLocal()) {
      probeLogDisk();
    } else if (stall.getIsRead()) {
      probeRead(resources.storage(), stall);
    } else {
      probeWrite(resources.storage(), stall);
    }
  }

  private void probeLogDisk() throws IOException {
    LogDisk.LogFile file = resources.logDisk().acquireFile();
    try {
      file.writeBytes(0, MemorySegment.ofArray(new byte[1]));
    } finally {
      file.releaseFile();
      resources.logDisk().deleteUnusedFiles();
    }
  }

  /** Reads the same range, since only a part of a striped or cached file may hang. */
  private static void probeRead(Storage storage, IoStall stall) throws IOException {
    String location = stall.getLocation();
    if (storage.getStatus(location).filter(status -> !status.isDirectory()).isPresent()) {
      try (InputStream input = storage.openStream(location, stall.getOffset())) {
        for (long remainingBytes = Math.max(1, stall.getByteCount());
            remainingBytes > 0;
            remainingBytes -= PROBE_BUFFER_BYTES) {
          input.readNBytes((int) Math.min(remainingBytes, PROBE_BUFFER_BYTES));
        }
      }
    }
  }

  /** Writes as many bytes, since a small write succeeds even on saturated storage. */
  private static void probeWrite(Storage storage, IoStall stall) throws IOException {
    String location = stall.getLocation();
    String directory = location.substring(0, location.lastIndexOf('/'));
    // The directory of a job that has ended must not be created again. S3 has none.
    if (location.startsWith("s3:") || storage.getStatus(directory).isPresent()) {
      String file = directory + "/" + TemporaryNames.createName();
      byte[] buffer = new byte[PROBE_BUFFER_BYTES];
      try (StorageOutput output = storage.createFile(file, Durability.DURABLE)) {
        for (long remainingBytes = Math.clamp(stall.getByteCount(), 1, MAX_PROBE_WRITE_BYTES);
            remainingBytes > 0;
            remainingBytes -= buffer.length) {
          output.write(buffer, 0, (int) Math.min(remainingBytes, buffer.length));
        }
        output.commit();
      }
      storage.deleteRecursively(file);
    }
  }
}
