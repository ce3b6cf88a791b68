package org.lorvik.testkit;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.lorvik.engine.proto.SuperstepRecord;

/** Compares runs of one job under different placements and with crashes. */
final class DeterminismCheck {
  private DeterminismCheck() {}

  /** Throws an AssertionError unless every run equals {@code expected}, the run on one worker. */
  static void compareRuns(PreparedJob job, LocalResult expected) throws IOException {
    int partitionCount = job.getPartitionCount();
    int[] workerCounts =
        IntStream.of(1, Math.min(2, partitionCount), partitionCount).distinct().toArray();
    for (int workerCount : workerCounts) {
      String run = workerCount == 1 ? "in a second run" : "on " + workerCount + " workers";
      compareResults(job, run, expected, job.runOnWorkers(workerCount, false));
    }
    for (int workerCount : workerCounts) {
      compareResults(job, "with crashes", expected, job.runOnWorkers(workerCount, true));
    }
  }

  static AssertionError createError(PreparedJob job, String run, String difference) {
    return new AssertionError(
        """
        %s is not deterministic: %s, %s.
        Look for a field or static variable that keeps state between calls, a clock, or a random \
        generator other than Vertex.getRandom().\
        """
            .formatted(job.run().getProgram().getClassName(), run, difference));
  }

  private static void compareResults(
      PreparedJob job, String run, LocalResult expected, LocalResult actual) {
    // Runs of different lengths differ in the last record of the shorter one.
    for (SuperstepRecord record : actual.getRecords()) {
      SuperstepRecord expectedRecord = expected.getRecords().get(record.getSuperstep());
      if (!record.equals(expectedRecord)) {
        throw createError(
            job,
            run,
            "superstep "
                + record.getSuperstep()
                + " "
                + describeDifference(expectedRecord, record));
      }
    }
    for (Map.Entry<Long, String> entry : expected.getRows().entrySet()) {
      String value = actual.getRows().get(entry.getKey());
      if (!entry.getValue().equals(value)) {
        throw createError(
            job,
            run,
            "vertex %d has the value %s, expected %s"
                .formatted(entry.getKey(), value, entry.getValue()));
      }
    }
  }

  private static String describeDifference(SuperstepRecord expected, SuperstepRecord actual) {
    if (!actual.getAggregatesList().equals(expected.getAggregatesList())) {
      return "gave other aggregates";
    } else if (actual.getDigest() != expected.getDigest()) {
      return "gave other messages or bytes values";
    } else if (!actual.getGlobalsList().equals(expected.getGlobalsList())) {
      return "ended with other globals";
    } else if (actual.getActivatesAllVertices() != expected.getActivatesAllVertices()) {
      return "differed in whether the master called activateAllVertices";
    } else if (!actual.getSummaryMap().equals(expected.getSummaryMap())) {
      return "ended with the summary %s, expected %s"
          .formatted(
              new TreeMap<>(actual.getSummaryMap()), new TreeMap<>(expected.getSummaryMap()));
    }
    return actual.getHalted() ? "ended the job early" : "did not end the job";
  }
}
