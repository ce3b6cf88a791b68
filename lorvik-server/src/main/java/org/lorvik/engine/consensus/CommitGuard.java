package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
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

  /** How long reads wait for the mark, before heartbeats confirm them instead. */
  private static final long READ_WAIT_NANOS = MILLISECONDS.toNanos(500);

  /** The age up to which an acknowledgement shows that a follower has caught up. */
  private static final long MAX_ACKNOWLEDGEMENT_AGE_NANOS = SECONDS.toNanos(5);

  /**
   * A follower's reply to a request of {@code term}. It stores the log up to {@code matchIndex},
   * and the leader had committed it up to {@code commitIndex}.
   */
  record Acknowledgement(long term, long matchIndex, long commitIndex, long sendNanos) {}

  private final int memberCount;
  private final HighWaterMarks marks;
  private final Map<String, Acknowledgement> acknowledgementsByMember = new HashMap<>();
  private volatile TermIndex protectedEntry = HighWaterMarks.NO_ENTRY;
  private volatile boolean isAwaitingMark;

  CommitGuard(int memberCount, HighWaterMarks marks) {
    this.memberCount = memberCount;
    this.marks = marks;
    marks.startWriter(this::wakeWaiter);
  }

  synchronized void recordAcknowledgement(String memberId, Acknowledgement acknowledgement) {
    acknowledgementsByMember.put(memberId, acknowledgement);
    notifyAll();
  }

  /**
   * Returns once {@code entry} is protected, or {@code isLeader} is false.
   *
   * @param confirmReads while storage delays the entry, receives each time after which a quorum has
   *     confirmed this leader
   */
  synchronized void awaitProtection(
      TermIndex entry, BooleanSupplier isLeader, Runnable sendHeartbeats, LongConsumer confirmReads)
      throws InterruptedException {
    marks.requestWrite(entry, false);
    long term = entry.getTerm();
    BooleanSupplier isEverywhere = () -> isReplicatedEverywhere(term, entry.getIndex());
    if (isReplicatedEverywhere(term, entry.getIndex() - 1)) {
      long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(REPLICATION_WAIT_MILLIS);
      waitUntil(() -> isEverywhere.getAsBoolean() || System.nanoTime() > deadlineNanos, isLeader);
    }
    if (isEverywhere.getAsBoolean()) {
      protectedEntry = entry;
      return;
    }
    marks.requestWrite(entry, true);
    isAwaitingMark = true;
    long confirmedNanos = System.nanoTime() + READ_WAIT_NANOS;
    while (!isEverywhere.getAsBoolean() && !isMarked(entry) && isLeader.getAsBoolean()) {
      wait(REPLICATION_WAIT_MILLIS);
      for (Acknowledgement candidate : acknowledgementsByMember.values()) {
        long nanos = candidate.sendNanos();
        if (nanos > confirmedNanos
            && countMembers(term, reply -> reply.sendNanos() >= nanos) > memberCount / 2) {
          confirmedNanos = nanos;
          confirmReads.accept(nanos);
        }
      }
    }
    isAwaitingMark = false;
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
    if (isLeader.getAsBoolean()) {
      protectedEntry = entry;
    }
  }

  /**
   * Waits for the mark of a protected entry, so that even the rollback of every disk is detected.
   * An outage ends the wait, because a job must be able to end without storage.
   */
  void awaitMark(TermIndex entry, BooleanSupplier isLeader) throws InterruptedException {
    if (!isMarked(entry)) {
      marks.requestWrite(entry, true);
      waitUntil(() -> isMarked(entry) || marks.findOutage().isPresent(), isLeader);
    }
  }

  boolean isAwaitingMark() {
    return isAwaitingMark;
  }

  /** Returns the last entry that this member has protected as the leader. */
  TermIndex getProtectedEntry() {
    return protectedEntry;
  }

  /** Returns whether this member led in the term of {@code entry}, and has not protected it. */
  synchronized boolean isUnprotected(TermIndex entry) {
    return countMembers(entry.getTerm(), _ -> true) > 1 && protectedEntry.compareTo(entry) < 0;
  }

  /** Returns the followers that have recently confirmed every committed entry in {@code term}. */
  synchronized List<String> listCurrentFollowers(long term) {
    long nowNanos = System.nanoTime();
    List<String> ids = new ArrayList<>();
    acknowledgementsByMember.forEach(
        (id, reply) -> {
          if (reply.term() == term
              && reply.matchIndex() >= reply.commitIndex()
              && nowNanos - reply.sendNanos() < MAX_ACKNOWLEDGEMENT_AGE_NANOS) {
            ids.add(id);
          }
        });
    return ids;
  }

  private boolean isMarked(TermIndex entry) {
    return marks.getWrittenMark().compareTo(entry) >= 0;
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
