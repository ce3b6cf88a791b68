package org.lorvik.engine.coordinator;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;

/** The pairs of workers that could not reach each other since the job last made progress. */
final class PeerFaults {
  private static final int MAX_FAILED_EPOCH_COUNT = 2;

  private record Link(long reporter, long peer) {}

  private final Map<Link, Set<Long>> failedEpochs = new LinkedHashMap<>();
  private int recordCount;
  private long lastEpoch;

  /** Records a failed link, and returns whether it is the first in {@code epoch}. */
  boolean addReport(long reporter, long peer, long epoch, int newRecordCount) {
    if (newRecordCount != recordCount) {
      recordCount = newRecordCount;
      failedEpochs.clear();
    }
    failedEpochs.computeIfAbsent(new Link(reporter, peer), _ -> new HashSet<>()).add(epoch);
    boolean isFirstReport = epoch != lastEpoch;
    lastEpoch = epoch;
    return isFirstReport;
  }

  /** Returns the live worker that is on the most links that have failed repeatedly. */
  Optional<Long> findFaultyWorker(LongPredicate isLive) {
    Map<Long, Integer> linkCounts = new LinkedHashMap<>();
    failedEpochs.forEach(
        (link, epochs) -> {
          if (epochs.size() >= MAX_FAILED_EPOCH_COUNT
              && isLive.test(link.reporter())
              && isLive.test(link.peer())) {
            linkCounts.merge(link.peer(), 1, Integer::sum);
            linkCounts.merge(link.reporter(), 1, Integer::sum);
          }
        });
    return linkCounts.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }
}
