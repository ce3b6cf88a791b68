package org.lorvik.engine.consensus;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.Failures;
import org.lorvik.storage.CorruptFileException;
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

  /** The members of a new cluster need a few attempts to find each other. */
  private static final int FIRST_WARNING_ATTEMPT = 8;

  /** The last entry and term for which others may rely on an earlier process of this member. */
  record Bounds(TermIndex entry, long term) {
    Bounds selectLater(Bounds other) {
      return new Bounds(HighWaterMarks.selectLater(entry, other.entry), Math.max(term, other.term));
    }
  }

  private final HighWaterMarks marks;
  private final HighWaterMarks candidacies;
  private volatile @Nullable Bounds bounds;
  private final AtomicLong refusedCandidateCount = new AtomicLong();
  private final Map<String, RequestVoteRequestProto> requestsByCandidate =
      new ConcurrentHashMap<>();

  VoteGuard(HighWaterMarks marks, HighWaterMarks candidacies) {
    this.marks = marks;
    this.candidacies = candidacies;
  }

  /**
   * Waits until storage is available, and returns the bounds in it.
   *
   * @param joinStorage throws unless the storage is this cluster's
   * @param findClusterBounds returns the maximum over all members, if all of them answer
   */
  Bounds awaitBounds(
      CheckedRunnable<IOException> joinStorage,
      Supplier<Optional<Bounds>> findClusterBounds,
      Predicate<IOException> isFatal)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        joinStorage.run();
        return readBounds(findClusterBounds);
      } catch (MemberLock.LockedException exception) {
        throw exception;
      } catch (IOException | RuntimeException exception) {
        if (exception instanceof IOException failure
            && isFatal.test(failure)
            && attemptCount >= Failures.DAMAGE_ATTEMPT_COUNT) {
          throw failure;
        }
        if (attemptCount % ATTEMPTS_PER_WARNING == FIRST_WARNING_ATTEMPT) {
          LOGGER.warn("waiting for the high-water marks to be readable: {}", exception.toString());
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  private Bounds readBounds(Supplier<Optional<Bounds>> findClusterBounds) throws IOException {
    List<CorruptFileException> errors = new ArrayList<>();
    TermIndex entry = marks.readHighestMark(errors::add);
    long term = Math.max(entry.getTerm(), candidacies.readHighestMark(errors::add).getTerm());
    Bounds intact = new Bounds(entry, term);
    if (errors.isEmpty()) {
      return intact;
    }
    // A majority keeps its disks, so some member has each committed entry and each leader's term.
    Bounds substitute = findClusterBounds.get().orElseThrow(errors::getFirst).selectLater(intact);
    LOGGER.warn("using the logs of all coordinators, because {}", errors.getFirst().getMessage());
    marks.requestWrite(substitute.entry(), true);
    candidacies.requestWrite(TermIndex.valueOf(substitute.term(), 0), true);
    return substitute;
  }

  /** Until this call, the member refuses all requests. */
  void restoreBounds(Bounds restored, LocalServer server) throws IOException {
    // Ratis then rejects the leaders of earlier terms.
    server.raiseTerm(restored.term());
    bounds = restored;
  }

  /** Returns {@code logBounds}, raised to the restored ones. */
  Bounds raiseBounds(Bounds logBounds) {
    Bounds restored = bounds;
    return restored == null ? logBounds : logBounds.selectLater(restored);
  }

  /** Returns whether the log ends before the restored entry. */
  boolean lacksMarkedEntry(Bounds logBounds) {
    return !raiseBounds(logBounds).entry().equals(logBounds.entry());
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

  /** Ratis repeats its vote for a candidate's id, which would elect two processes with that id. */
  void checkCandidateProcess(RequestVoteRequestProto request) throws IOException {
    if (request.getPreVote()) {
      return;
    }
    String candidateId = request.getServerRequest().getRequestorId().toStringUtf8();
    RequestVoteRequestProto first =
        requestsByCandidate.merge(
            candidateId,
            request,
            (previous, next) ->
                next.getCandidateTerm() > previous.getCandidateTerm() ? next : previous);
    if (first.getServerRequest().getCallId() != request.getServerRequest().getCallId()) {
      throw new IOException(
          "another process has campaigned as %s in term %d"
              .formatted(candidateId, first.getCandidateTerm()));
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
