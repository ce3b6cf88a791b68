package org.lorvik.benchmarks.check;

import java.util.concurrent.atomic.AtomicIntegerArray;

/** Neighbour lists in compressed sparse rows. */
record NeighborLists(int[] offsets, int[] neighbors) {
  /** Returns whether {@code entryCount} neighbours fit in one array and in half of the heap. */
  static boolean fitsInMemory(long entryCount) {
    return entryCount < Integer.MAX_VALUE - 8
        && entryCount * Integer.BYTES < Runtime.getRuntime().maxMemory() / 2;
  }

  /** Lists each vertex's in-neighbours, and with {@code includesOutEdges} its out-neighbours. */
  static NeighborLists buildRows(ResultGraph graph, boolean includesOutEdges) {
    AtomicIntegerArray cursors = new AtomicIntegerArray(graph.ids.length);
    graph.visitEdges(
        (source, target, _) -> {
          cursors.incrementAndGet(target);
          if (includesOutEdges) {
            cursors.incrementAndGet(source);
          }
        });
    int[] offsets = new int[graph.ids.length + 1];
    for (int index = 0; index < graph.ids.length; index++) {
      offsets[index + 1] = offsets[index] + cursors.getAndSet(index, offsets[index]);
    }
    int[] neighbors = new int[offsets[graph.ids.length]];
    graph.visitEdges(
        (source, target, _) -> {
          neighbors[cursors.getAndIncrement(target)] = source;
          if (includesOutEdges) {
            neighbors[cursors.getAndIncrement(source)] = target;
          }
        });
    return new NeighborLists(offsets, neighbors);
  }
}
