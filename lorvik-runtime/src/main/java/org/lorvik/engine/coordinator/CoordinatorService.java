package org.lorvik.engine.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.protocol.NotLeaderException;

/** The thread-safe entry to a coordinator process, for its HTTP API. */
public interface CoordinatorService {
  /**
   * Confirms with a quorum that this member leads, and then runs {@code request} on the event
   * thread, so that no answer is stale. Otherwise fails with {@link NotLeaderException}.
   */
  <T> CompletableFuture<T> callLeader(Function<ClientRequests, CompletableFuture<T>> request);

  List<MemberStatus> listMembers();

  /**
   * Returns whether this member leads and can commit, or has caught up with such a leader whose
   * quorum survives the restart of any member.
   */
  boolean isReady();

  /** Returns the fault of storage or the local disk that keeps this member from committing. */
  Optional<String> findCommitFailure();

  /**
   * Returns why the high-water mark in storage lacks a submission or cancellation that this leader
   * has applied.
   *
   * @param acceptsAnyMarkOfTerm whether only the requests to earlier leaders count
   */
  Optional<String> findMarkFailure(boolean acceptsAnyMarkOfTerm);

  /** Creates a master that belongs to no job. The caller closes it. */
  JobMaster createMaster(ProgramSpec program);
}
