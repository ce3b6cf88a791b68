package org.lorvik.engine.consensus;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distrusts a member's disk from the start of its process until it has caught up with a leader.
 * Until then the high-water mark takes the place of the entries and the term that it may have lost.
 */
final class VoteGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoteGuard.class);

  private final HighWaterMarks marks;
  private volatile boolean isCaughtUp;
  private @Nullable TermIndex mark;
  private @Nullable String lastWarning;

  VoteGuard(HighWaterMarks marks) {
    this.marks = marks;
  }

  void setCaughtUp() {
    isCaughtUp = true;
  }

  /** Throws unless this member may support the candidate, which may be itself. */
  void checkCandidate(RequestVoteRequestProto request) throws IOException {
    if (!isCaughtUp) {
      checkLastEntry(TermIndex.valueOf(request.getCandidateLastEntry()));
    }
  }

  /** Runs {@code vote} if the candidate is eligible. No leader is acknowledged in between. */
  synchronized <T> T guardVote(
      RequestVoteRequestProto request, CheckedSupplier<T, IOException> vote) throws IOException {
    checkCandidate(request);
    return vote.get();
  }

  /** Throws if a later leader than that of {@code leaderTerm} is known to have existed. */
  void checkLeader(long leaderTerm) throws IOException {
    if (!isCaughtUp) {
      synchronized (this) {
        long markTerm = (mark != null ? mark : readMark()).getTerm();
        if (leaderTerm < markTerm) {
          throw new IOException("term " + leaderTerm + " was superseded by term " + markTerm);
        }
      }
    }
  }

  private synchronized void checkLastEntry(TermIndex lastEntry) throws IOException {
    TermIndex requiredEntry = readMark();
    if (lastEntry.compareTo(requiredEntry) < 0) {
      throw createRefusal("waiting for a coordinator whose log reaches the entry " + requiredEntry);
    }
  }

  private TermIndex readMark() throws IOException {
    try {
      mark = marks.readHighestMark();
      return mark;
    } catch (IOException exception) {
      throw createRefusal("waiting for the high-water marks to be readable: " + exception);
    }
  }

  private IOException createRefusal(String reason) {
    if (!reason.equals(lastWarning)) {
      lastWarning = reason;
      LOGGER.warn("{}", reason);
    }
    return new IOException(reason);
  }
}
