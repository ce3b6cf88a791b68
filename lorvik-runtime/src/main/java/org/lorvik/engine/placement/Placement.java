package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A contiguous run of partitions on the worker with index {@code worker}. */
public record Placement(int firstPartition, int partitionCount, int worker) {
  /** The worker index of a run that has no owner. */
  public static final int NO_WORKER = -1;

  /**
   * Returns {@code replacements}, which are disjoint, and the parts of {@code runs} outside them.
   */
  public static List<Placement> overlayRuns(List<Placement> runs, List<Placement> replacements) {
    List<Placement> sortedReplacements = sortRuns(replacements);
    List<Placement> result = new ArrayList<>(replacements);
    for (Placement run : runs) {
      int first = run.firstPartition;
      for (Placement replacement : sortedReplacements) {
        if (replacement.firstPartition < run.getEndPartition()) {
          result.add(new Placement(first, replacement.firstPartition - first, run.worker));
          first = Math.max(first, replacement.getEndPartition());
        }
      }
      result.add(new Placement(first, run.getEndPartition() - first, run.worker));
    }
    result.removeIf(run -> run.partitionCount <= 0);
    return result;
  }

  /** Joins the adjacent runs of each worker. */
  static List<Placement> mergeRuns(List<Placement> runs) {
    List<Placement> merged = new ArrayList<>();
    sortRuns(runs).forEach(run -> appendRun(merged, run));
    return merged;
  }

  /** Adds {@code run} to {@code runs}, or extends their last one if {@code run} continues it. */
  static void appendRun(List<Placement> runs, Placement run) {
    boolean continuesLast =
        !runs.isEmpty()
            && runs.getLast().worker == run.worker
            && runs.getLast().getEndPartition() == run.firstPartition;
    int first = continuesLast ? runs.removeLast().firstPartition : run.firstPartition;
    runs.add(new Placement(first, run.getEndPartition() - first, run.worker));
  }

  int getEndPartition() {
    return firstPartition + partitionCount;
  }

  /** Returns {@code runs} in partition order. */
  public static List<Placement> sortRuns(List<Placement> runs) {
    return runs.stream().sorted(Comparator.comparingInt(Placement::firstPartition)).toList();
  }
}
