package org.lorvik.testing.history;

import java.util.List;
import java.util.Map;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;

/**
 * How a job must end, and what its failure-free run produced.
 *
 * @param activeVertexCounts one per superstep
 * @param computeCounts one per partition
 */
public record Expectation(
    JobState finalState,
    Map<String, String> fileHashes,
    Map<String, String> summary,
    List<Long> activeVertexCounts,
    List<Integer> computeCounts) {

  /** Returns the result of a run. Throws unless it completed without losing a worker. */
  public static Expectation fromReferenceRun(History history) {
    JobStatus status = history.getValues(History.Kind.STATUS, JobStatus.class).getLast();
    if (status.state() != JobState.COMPLETED || !history.getEvents("worker_lost").isEmpty()) {
      throw new IllegalStateException(
          "reference job %s must complete without faults, but is %s (%s) and lost the workers %s"
              .formatted(
                  status.id(), status.state(), status.reason(), history.getEvents("worker_lost")));
    }
    return new Expectation(
        JobState.COMPLETED,
        history.getValues(History.Kind.OUTPUT, OutputSnapshot.class).getLast().fileHashes(),
        status.summary(),
        listActiveVertexCounts(history),
        status.partitions().stream().map(JobStatus.Partition::computeCount).toList());
  }

  public Expectation withFinalState(JobState state) {
    return new Expectation(state, fileHashes, summary, activeVertexCounts, computeCounts);
  }

  public int getLastSuperstep() {
    return activeVertexCounts.size() - 1;
  }

  static List<Long> listActiveVertexCounts(History history) {
    return history.getEvents("superstep_completed").stream()
        .map(event -> event.getLong("active_vertex_count"))
        .toList();
  }
}
