package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Holds a committed entry back on the leader until it would survive the rollback of a member's
 * disk, which Raft alone does not. That is so once every member has the entry, or once the
 * high-water mark covers it and {@link VoteGuard} therefore enforces it.
 */
final class CommitGuard {
  /** How long the last members may take, before the leader writes the mark instead. */
  private static final long REPLICATION_WAIT_MILLIS = 20;

  /** A follower's reply to a request of {@code term}. It stores the log up to matchIndex. */
  record Acknowledgement(long term, long matchIndex, long sendNanos) {}

  private final int memberCount;
  private final HighWaterMarks marks;
  private final Map<String, Acknowledgement> acknowledgementsByMember = new HashMap<>();

  CommitGuard(int memberCount, HighWaterMarks marks) {
    this.memberCount = memberCount;
    this.marks = marks;
    marks.startWriter(this::wakeWaiter);
  }

  synchronized void recordAcknowledgement(String memberId, Acknowledgement acknowledgement) {
    acknowledgementsByMember.put(memberId, acknowledgement);
    notifyAll();
  }

  /** Returns once {@code entry} is protected, or {@code isLeader} is false. */
  synchronized void awaitProtection(
      TermIndex entry, BooleanSupplier isLeader, Runnable sendHeartbeats)
      throws InterruptedException {
    marks.requestWrite(entry, false);
    long term = entry.getTerm();
    BooleanSupplier isEverywhere = () -> isReplicatedEverywhere(term, entry.getIndex());
    if (isReplicatedEverywhere(term, entry.getIndex() - 1)) {
      long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(REPLICATION_WAIT_MILLIS);
      waitUntil(() -> isEverywhere.getAsBoolean() || System.nanoTime() > deadlineNanos, isLeader);
    }
    if (isEverywhere.getAsBoolean()) {
      return;
    }
    marks.requestWrite(entry, true);
    waitUntil(
        () -> isEverywhere.getAsBoolean() || marks.getWrittenMark().compareTo(entry) >= 0,
        isLeader);
    // A member that lost the entry may have read the earlier mark. So a quorum must have the entry
    // after the write: whichever of them loses it then reads this mark.
    long writeNanos = System.nanoTime();
    sendHeartbeats.run();
    waitUntil(
        () ->
            isEverywhere.getAsBoolean()
                || countMembers(
                        term,
                        reply ->
                            reply.sendNanos() > writeNanos
                                && reply.matchIndex() >= entry.getIndex())
                    > memberCount / 2,
        isLeader);
  }

  /**
   * Returns whether every follower has answered a request of {@code term} sent after {@code nanos}.
   */
  synchronized boolean isAcknowledgedAfter(long term, long nanos) {
    return countMembers(term, reply -> reply.sendNanos() > nanos) == memberCount;
  }

  private boolean isReplicatedEverywhere(long term, long index) {
    return countMembers(term, reply -> reply.matchIndex() >= index) == memberCount;
  }

  /** Counts the leader and the followers whose last acknowledgement satisfies the condition. */
  private long countMembers(long term, Predicate<Acknowledgement> condition) {
    return 1
        + acknowledgementsByMember.values().stream()
            .filter(reply -> reply.term() == term && condition.test(reply))
            .count();
  }

  private synchronized void waitUntil(BooleanSupplier condition, BooleanSupplier isLeader)
      throws InterruptedException {
    while (!condition.getAsBoolean() && isLeader.getAsBoolean()) {
      wait(REPLICATION_WAIT_MILLIS);
    }
  }

  private synchronized void wakeWaiter() {
    notifyAll();
  }
}
