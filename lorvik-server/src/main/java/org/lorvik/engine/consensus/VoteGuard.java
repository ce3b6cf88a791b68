package org.lorvik.engine.consensus;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distrusts the disk with which a member starts. The marks in storage, read once after the start,
 * substitute for the entries, the term and the vote that it may have lost.
 */
final class VoteGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoteGuard.class);
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final int ATTEMPTS_PER_WARNING = 240;

  /** The last entry and term for which others may rely on an earlier process of this member. */
  private record Bounds(TermIndex entry, long term) {}

  private final HighWaterMarks marks;
  private final HighWaterMarks candidacies;
  private volatile @Nullable Bounds bounds;
  private final AtomicLong refusedCandidateCount = new AtomicLong();

  VoteGuard(HighWaterMarks marks, HighWaterMarks candidacies) {
    this.marks = marks;
    this.candidacies = candidacies;
  }

  /** Retries until it succeeds or is interrupted. Until then this member refuses all requests. */
  void restoreBounds(LocalServer server) {
    try {
      for (int attemptCount = 1; bounds == null; attemptCount++) {
        try {
          TermIndex entry = marks.readHighestMark();
          long term = Math.max(entry.getTerm(), candidacies.readHighestMark().getTerm());
          // Ratis then rejects the leaders of earlier terms.
          server.raiseTerm(term);
          bounds = new Bounds(entry, term);
        } catch (IOException | RuntimeException exception) {
          if (attemptCount % ATTEMPTS_PER_WARNING == 1) {
            LOGGER.warn(
                "waiting for the high-water marks to be readable: {}", exception.toString());
          }
          Thread.sleep(RETRY_DELAY_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      // The member is closed.
    }
  }

  /** Throws unless this member may support the candidate, which may be itself. */
  void checkCandidate(RequestVoteRequestProto request) throws IOException {
    checkRestored();
    Bounds restored = requireNonNull(bounds);
    if (!request.getPreVote() && request.getCandidateTerm() <= restored.term()) {
      throw new IOException(
          "this coordinator may have voted in term " + restored.term() + " before its start");
    }
    if (TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(restored.entry()) < 0) {
      String reason = "waiting for a coordinator whose log reaches the entry " + restored.entry();
      if (refusedCandidateCount.getAndIncrement() == 0) {
        LOGGER.warn("{}", reason);
      }
      throw new IOException(reason);
    }
  }

  /** Returns how many vote requests were refused because the candidate's log is too short. */
  long getRefusedCandidateCount() {
    return refusedCandidateCount.get();
  }

  /** Throws unless this member may answer a leader or a candidate. */
  void checkRestored() throws IOException {
    if (bounds == null) {
      throw new IOException("this coordinator has not yet read the high-water marks");
    }
  }
}
