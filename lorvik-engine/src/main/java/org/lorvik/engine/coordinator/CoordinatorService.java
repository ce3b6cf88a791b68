package org.lorvik.engine.coordinator;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The thread-safe entry to a coordinator process, for its HTTP API. */
public interface CoordinatorService {
  /**
   * A coordinator as this member last saw it. An unknown pid is 0, and an unknown version is empty.
   */
  record MemberStatus(String id, long pid, boolean isLeader, boolean isAlive, String version) {}

  /**
   * Confirms with a quorum that this member leads, and then runs {@code request} on the event
   * thread, so that no answer is stale. Otherwise fails with {@link NotLeaderException}.
   */
  <T> CompletableFuture<T> callLeader(Function<ClientRequests, CompletableFuture<T>> request);

  List<MemberStatus> listMembers();
}
