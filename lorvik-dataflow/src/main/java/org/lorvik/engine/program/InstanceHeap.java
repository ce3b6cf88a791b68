package org.lorvik.engine.program;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.ref.Reference;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.WorkerInfo;

/** Measures a program's instances in the master process, because a full heap ends a worker. */
public final class InstanceHeap {
  private static final long MIN_MEASURED_BYTES = 1 << 20;
  private static final int MAX_HEAP_PERCENT = 85;

  // The engine's own objects need the rest of a space.
  private static final int MAX_SPACE_PERCENT = 92;

  // The part of the used heap that those limits already reserve for the engine.
  private static final int ENGINE_HEAP_PERCENT = 5;

  private InstanceHeap() {}

  /**
   * Creates an instance. Unless that allocates little, passes its retained size to {@code
   * listener}. Runs {@code onSecondInstance} before it calls the constructor again.
   */
  public static ProgramClass.Instance createMeasuredInstance(
      ProgramClass program, Runnable onSecondInstance, Consumer<ProgramHeap> listener) {
    long initialBytes = measureLiveBytes();
    ProgramClass.Instance instance = program.createInstance();
    long firstBytes = measureLiveBytes() - initialBytes;
    if (firstBytes < MIN_MEASURED_BYTES) {
      return instance;
    }
    // Only a second instance shows how much of the first belongs to static fields.
    long instanceBytes;
    onSecondInstance.run();
    try {
      ProgramClass.Instance second = program.createInstance();
      try {
        instanceBytes = Math.clamp(measureLiveBytes() - initialBytes - firstBytes, 0, firstBytes);
      } finally {
        Reference.reachabilityFence(second);
      }
    } catch (JobFailedException exception) {
      if (!(exception.getCause() instanceof OutOfMemoryError)) {
        throw exception;
      }
      instanceBytes = firstBytes;
    }
    boolean hasExtraInstance =
        instance.schema().getChannels().stream()
            .map(channel -> channel.edgeFunction())
            .anyMatch(function -> function != null && needsExtraInstance(function));
    listener.accept(
        ProgramHeap.newBuilder()
            .setSharedBytes(hasExtraInstance ? firstBytes : firstBytes - instanceBytes)
            .setInstanceBytes(instanceBytes)
            .build());
    return instance;
  }

  /** Returns the heap that a program retains on a worker with {@code threadCount} threads. */
  public static long getRetainedBytes(ProgramHeap heap, int threadCount) {
    return heap.getSharedBytes() + threadCount * heap.getInstanceBytes();
  }

  /** Returns the maximum size of each space of this process's heap. */
  public static List<Long> listSpaceBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .map(pool -> pool.getUsage().getMax())
        .filter(maxBytes -> maxBytes > 0)
        .toList();
  }

  /** Returns whether the heap of {@code worker} suffices for one instance per thread. */
  public static boolean fitsWorker(ProgramHeap heap, WorkerInfo worker) {
    return worker.getHeapSpaceBytesCount() == 0
        || getRetainedBytes(heap, worker.getThreadCount()) <= getAvailableBytes(heap, worker);
  }

  /** Like {@link #fitsWorker} beside the live objects of this process. May collect garbage. */
  public static boolean fitsFreeHeap(ProgramHeap heap, WorkerInfo worker) {
    return fitsBeside(getUsedBytes(), heap, worker) || fitsBeside(measureLiveBytes(), heap, worker);
  }

  /** Describes why a program does not fit on {@code worker}. */
  public static String describeShortage(ProgramSpec spec, ProgramHeap heap, WorkerInfo worker) {
    return "%s retains %d bytes of heap per instance, so worker %s with %d threads requires %d bytes, but %d bytes are available; use static fields for constants, lower --threads, or raise -Xmx in LORVIK_WORKER_JAVA_OPTIONS"
        .formatted(
            ProgramClass.describeConstructor(spec),
            heap.getInstanceBytes(),
            worker.getId(),
            worker.getThreadCount(),
            getRetainedBytes(heap, worker.getThreadCount()),
            getAvailableBytes(heap, worker));
  }

  private static boolean fitsBeside(long usedBytes, ProgramHeap heap, WorkerInfo worker) {
    long otherBytes = Math.max(0, usedBytes - worker.getHeapBytes() / 100 * ENGINE_HEAP_PERCENT);
    return fitsWorker(
        heap.toBuilder().setSharedBytes(heap.getSharedBytes() + otherBytes).build(), worker);
  }

  private static long getAvailableBytes(ProgramHeap heap, WorkerInfo worker) {
    return Math.min(worker.getHeapBytes() / 100 * MAX_HEAP_PERCENT, getUsableBytes(heap, worker));
  }

  /**
   * An instance or the shared data may be one array, which cannot span two spaces of a generational
   * heap.
   */
  private static long getUsableBytes(ProgramHeap heap, WorkerInfo worker) {
    long[] spaceBytes =
        worker.getHeapSpaceBytesList().stream()
            .mapToLong(maxBytes -> maxBytes / 100 * MAX_SPACE_PERCENT)
            .sorted()
            .toArray();
    long largestBytes = spaceBytes[spaceBytes.length - 1];
    return heap.getInstanceBytes() == 0 || heap.getSharedBytes() > largestBytes
        ? largestBytes
        : sumWholeInstances(heap, spaceBytes);
  }

  /** The shared bytes are in the last, and largest, of {@code spaceBytes}. */
  private static long sumWholeInstances(ProgramHeap heap, long[] spaceBytes) {
    long usableBytes = heap.getSharedBytes();
    for (int index = 0; index < spaceBytes.length; index++) {
      long freeBytes =
          spaceBytes[index] - (index == spaceBytes.length - 1 ? heap.getSharedBytes() : 0);
      usableBytes += Math.max(0, freeBytes) / heap.getInstanceBytes() * heap.getInstanceBytes();
    }
    return usableBytes;
  }

  /** Returns whether an edge function may have scratch state. */
  public static boolean needsExtraInstance(DoubleBinaryOperator function) {
    Class<?> type = function.getClass();
    return type.getSuperclass() != Object.class
        || !Arrays.stream(type.getDeclaredFields())
            .allMatch(
                field -> field.getType().isPrimitive() && Modifier.isFinal(field.getModifiers()));
  }

  private static long measureLiveBytes() {
    System.gc();
    return getUsedBytes();
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
