package org.lorvik.engine.program;

import java.lang.ref.Reference;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.proto.ProgramSpec;

/** Measures a program's instances in the master process, because a full heap ends a worker. */
public final class InstanceHeap {
  private static final long MIN_MEASURED_BYTES = 1 << 20;
  private static final int MAX_HEAP_PERCENT = 85;

  private InstanceHeap() {}

  /**
   * Creates an instance. Unless that allocates little, passes its retained size to {@code
   * listener}.
   */
  public static ProgramClass.Instance createMeasuredInstance(
      ProgramClass program, Consumer<ProgramHeap> listener) {
    long initialBytes = measureLiveBytes();
    ProgramClass.Instance instance = program.createInstance();
    long firstBytes = measureLiveBytes() - initialBytes;
    if (firstBytes < MIN_MEASURED_BYTES) {
      return instance;
    }
    // Only a second instance shows how much of the first belongs to static fields.
    long instanceBytes;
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

  /** Throws unless this process's heap suffices for {@code threadCount} instances. */
  public static void checkCapacity(ProgramSpec spec, ProgramHeap heap, int threadCount) {
    long requiredBytes = heap.getSharedBytes() + threadCount * heap.getInstanceBytes();
    long availableBytes = Runtime.getRuntime().maxMemory() / 100 * MAX_HEAP_PERCENT;
    if (requiredBytes > availableBytes) {
      throw new MemoryLimitException(
          "not enough memory: %s retains %d bytes of heap per instance, so a worker with %d threads requires %d bytes, but %d bytes are available; use static fields for constants, lower --threads, or raise -Xmx in LORVIK_WORKER_JAVA_OPTIONS"
              .formatted(
                  ProgramClass.describeConstructor(spec),
                  heap.getInstanceBytes(),
                  threadCount,
                  requiredBytes,
                  availableBytes));
    }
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
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
