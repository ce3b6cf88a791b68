package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Holds a granted vote back on the candidate until it would survive the rollback of the voter's
 * disk. That is so once every member has granted it, or if the term was recorded in storage before
 * the vote, where {@link VoteGuard} finds it. Pre-votes wait too, so that slow storage uses up no
 * terms.
 */
final class CandidacyGuard {
  /** Outlasts Ratis's round of votes, which it repeats at once only after its own timeout. */
  private static final long TIMEOUT_NANOS =
      MILLISECONDS.toNanos(2 * LocalServer.MAX_ELECTION_TIMEOUT_MILLIS);

  /** {@code term} is the one in which the candidate would lead. */
  private record Vote(long term, boolean isPreVote) {}

  private final int memberCount;
  private final HighWaterMarks candidacies;
  private final Map<String, Vote> lastVotesByMember = new HashMap<>();

  CandidacyGuard(int memberCount, HighWaterMarks candidacies) {
    this.memberCount = memberCount;
    this.candidacies = candidacies;
    candidacies.startWriter(this::wakeWaiters);
  }

  /** Returns the reply of {@code call}, which sends {@code request}, once it may be counted. */
  RequestVoteReplyProto requestVote(
      RequestVoteRequestProto request, CheckedSupplier<RequestVoteReplyProto, IOException> call)
      throws IOException {
    Vote vote =
        new Vote(request.getCandidateTerm() + (request.getPreVote() ? 1 : 0), request.getPreVote());
    boolean wasRecorded = isRecorded(vote);
    RequestVoteReplyProto reply = call.get();
    if (wasRecorded
        || !reply.getServerReply().getSuccess()
        || awaitUnanimity(request.getServerRequest().getReplyId().toStringUtf8(), vote)) {
      return reply;
    }
    // The vote preceded the record. A pre-vote promises nothing, and Ratis would reject a second.
    return vote.isPreVote() ? reply : call.get();
  }

  /**
   * Returns true once every member has granted {@code vote}, or false once its term is recorded.
   */
  private synchronized boolean awaitUnanimity(String voterId, Vote vote) throws IOException {
    candidacies.requestWrite(TermIndex.valueOf(vote.term(), 0), true);
    lastVotesByMember.put(voterId, vote);
    notifyAll();
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    while (1 + Collections.frequency(lastVotesByMember.values(), vote) < memberCount) {
      if (isRecorded(vote)) {
        return false;
      }
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new IOException("term " + vote.term() + " is not yet recorded in storage");
      }
      try {
        NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while recording term " + vote.term());
      }
    }
    return true;
  }

  private boolean isRecorded(Vote vote) {
    return candidacies.getWrittenMark().getTerm() >= vote.term();
  }

  private synchronized void wakeWaiters() {
    notifyAll();
  }
}
