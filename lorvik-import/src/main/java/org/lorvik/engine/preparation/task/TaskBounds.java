package org.lorvik.engine.preparation.task;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.proto.InputChunk;
import org.lorvik.engine.proto.PreparationState;

/** Groups consecutive splits, chunks or partitions into tasks. */
public final class TaskBounds {
  private static final int MAX_TASK_COUNT = 8192;
  private static final long MAX_EDGES_PER_TASK = 64 << 20;
  private static final long SORT_BYTES_PER_EDGE = 32;

  /**
   * Each task reads from each task of the previous stage. A mean of at least this many edges per
   * read amortizes the fixed cost of a request.
   */
  private static final long MIN_EDGES_PER_TASK_PAIR = 1 << 14;

  private TaskBounds() {}

  public static int chooseTaskCount(TaskContext context, long edgeCount) {
    long efficientCount = (long) Math.sqrt((double) edgeCount / MIN_EDGES_PER_TASK_PAIR);
    long inMemoryCount = edgeCount * SORT_BYTES_PER_EDGE / context.taskMemoryBytes();
    long threadCount = Math.max(1, context.clusterThreadCount());
    long usefulCount = Math.max(efficientCount, inMemoryCount);
    // Whole waves of tasks keep every thread busy; a second wave overlaps computing with fsync.
    long parallelCount =
        usefulCount >= 2 * threadCount ? 2 * threadCount : Math.min(usefulCount, threadCount);
    long retryCount = edgeCount / MAX_EDGES_PER_TASK;
    return Math.clamp(Math.max(parallelCount, retryCount), 1, MAX_TASK_COUNT);
  }

  /** Sets bounds of tasks whose chunks one task wrote, so that one worker has their files. */
  public static void assignChunks(TaskContext context, PreparationState.Builder state) {
    long edgesPerTask = state.getEdgeCount() / chooseTaskCount(context, state.getEdgeCount());
    state.clearTaskBounds();
    long edgeCount = 0;
    for (int index = 0; index < state.getInputChunksCount(); index++) {
      InputChunk chunk = state.getInputChunks(index);
      if (index == 0
          || edgeCount > edgesPerTask
          || chunk.getTaskIndex() != state.getInputChunks(index - 1).getTaskIndex()) {
        state.addTaskBounds(index);
        edgeCount = 0;
      }
      edgeCount += chunk.getEdgeCount();
    }
    state.addTaskBounds(state.getInputChunksCount());
  }

  /** Sets bounds of tasks with similar total costs, each with at least one item if there is one. */
  public static NextStep.RunStage assignTasks(
      TaskContext context, PreparationState.Builder state, int itemCount, IntToLongFunction costs) {
    return assignTasks(state, chooseTaskCount(context, state.getEdgeCount()), itemCount, costs);
  }

  /** Like the other overload, with at most {@code taskCount} tasks. */
  public static NextStep.RunStage assignTasks(
      PreparationState.Builder state, int taskCount, int itemCount, IntToLongFunction costs) {
    double totalCost = IntStream.range(0, itemCount).mapToLong(costs).sum();
    state.clearTaskBounds().addTaskBounds(0);
    long costBefore = 0;
    int previousTask = 0;
    for (int item = 0; item < itemCount; item++) {
      long cost = costs.applyAsLong(item);
      int task = Math.min(taskCount - 1, (int) ((costBefore + cost / 2.0) / totalCost * taskCount));
      if (item > 0 && task != previousTask) {
        state.addTaskBounds(item);
      }
      previousTask = task;
      costBefore += cost;
    }
    return new NextStep.RunStage(state.addTaskBounds(itemCount));
  }

  /** Creates a task for each range and group. */
  public static PreparationState.Builder assignRanges(
      PreparationState.Builder state, int readerCount, int rangeCount) {
    state.clearTaskBounds();
    IntStream.rangeClosed(0, readerCount / rangeCount * rangeCount).forEach(state::addTaskBounds);
    return state;
  }
}
