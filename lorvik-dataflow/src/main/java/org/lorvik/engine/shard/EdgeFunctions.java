package org.lorvik.engine.shard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.program.ProgramSchema;

/**
 * Selects the edge function that each thread calls. A send may call it, and it must not overwrite
 * the sender's scratch buffers, so a function with state comes from an extra program instance. If
 * one per thread would exceed {@code budgetBytes}, threads share these instances under a lock.
 */
final class EdgeFunctions {
  private final Supplier<ProgramSchema> instanceFactory;
  private final int threadCount;
  private final long budgetBytes;
  private final List<ProgramSchema> extraInstances = new ArrayList<>();

  EdgeFunctions(Supplier<ProgramSchema> instanceFactory, int threadCount, long budgetBytes) {
    this.instanceFactory = instanceFactory;
    this.threadCount = threadCount;
    this.budgetBytes = budgetBytes;
  }

  /** Returns a channel's functions by thread index, or an empty list if it declares none. */
  List<DoubleBinaryOperator> createFunctions(ProgramSchema schema, int channelIndex) {
    DoubleBinaryOperator function = schema.getChannels().get(channelIndex).edgeFunction();
    if (function == null) {
      return List.of();
    }
    if (!InstanceHeap.needsExtraInstance(function)) {
      return Collections.nCopies(threadCount, function);
    }
    if (extraInstances.isEmpty()) {
      createExtraInstances();
    }
    return IntStream.range(0, threadCount)
        .mapToObj(threadIndex -> createFunction(threadIndex, channelIndex))
        .toList();
  }

  private void createExtraInstances() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    extraInstances.add(instanceFactory.get());
    long instanceBytes = Math.max(1, threads.getCurrentThreadAllocatedBytes() - startBytes);
    while (extraInstances.size() < Math.min(threadCount, budgetBytes / instanceBytes)) {
      extraInstances.add(instanceFactory.get());
    }
  }

  private DoubleBinaryOperator createFunction(int threadIndex, int channelIndex) {
    ProgramSchema instance = extraInstances.get(threadIndex % extraInstances.size());
    DoubleBinaryOperator function =
        Objects.requireNonNull(instance.getChannels().get(channelIndex).edgeFunction());
    if (extraInstances.size() == threadCount) {
      return function;
    }
    return (value, weight) -> {
      synchronized (instance) {
        return function.applyAsDouble(value, weight);
      }
    };
  }
}
