package org.lorvik.engine.consensus;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.protocol.CoordinatorEvents;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.protocol.NotLeaderException;
import org.lorvik.engine.transport.RpcServer;
import org.lorvik.engine.transport.Transport;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's view of the replicated log, delivered to a state machine on its event thread. */
public final class ReplicatedLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedLog.class);

  private final ConsensusOptions options;
  private final Transport transport;
  private final Executor eventThread;
  private final ExecutorService rpcThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-rpc-", 0).daemon().factory());
  private final HighWaterMarks marks;
  private final HighWaterMarks candidacies;
  private final VoteGuard voteGuard;
  private final CommitGuard commitGuard;
  private final RaftRpc rpc;
  private final LocalServer server;
  private final MemberMonitor monitor;
  private final CompletableFuture<Void> firstLeadership = new CompletableFuture<>();
  private volatile @Nullable CoordinatorEvents events;
  private volatile Runnable onLeadershipChanged = () -> {};
  private volatile boolean isStarted;
  private volatile boolean isClosed;

  /** Confined to the event thread. */
  private @Nullable Leadership leadership;

  public ReplicatedLog(
      ConsensusOptions options, Transport transport, Storage storage, Executor eventThread)
      throws IOException {
    this.options = options;
    this.transport = transport;
    this.eventThread = eventThread;
    marks = new HighWaterMarks(options, storage, options.markLocation());
    candidacies = new HighWaterMarks(options, storage, options.markLocation() + "/candidacies");
    voteGuard = new VoteGuard(marks, candidacies);
    var candidacyGuard = new CandidacyGuard(options.getMemberCount(), candidacies);
    commitGuard = new CommitGuard(options.getMemberCount(), marks);
    rpc = new RaftRpc(options, transport, voteGuard, candidacyGuard, commitGuard);
    server = new LocalServer(options, rpc, new LogStateMachine(new LogListener()));
    monitor = new MemberMonitor(options.memberId(), rpc, server::isLeader);
  }

  /**
   * Recovers the log and joins the cluster. The only member of a cluster returns once it leads.
   * {@code leadershipListener} runs on the event thread whenever {@link #isLeader} has changed,
   * before {@code stateMachine} is told.
   */
  public void joinCluster(CoordinatorEvents stateMachine, Runnable leadershipListener)
      throws IOException {
    events = stateMachine;
    onLeadershipChanged = leadershipListener;
    try {
      server.startServer();
      if (options.getMemberCount() == 1) {
        firstLeadership.join();
      } else {
        rpcThreads.execute(() -> voteGuard.restoreBounds(server));
      }
    } catch (CompletionException exception) {
      throw new IOException(
          "cannot start from " + options.directory() + ": " + exception.getCause(), exception);
    }
    isStarted = true;
    RpcServer.startServer(
        transport,
        options.bindAddress(),
        rpcThreads,
        (method, request) ->
            method == RaftRpc.GET_STATUS
                ? monitor.encodeLocalStatus()
                : rpc.handleCall(method, request));
    monitor.startPolling(options.addressesById(), transport, rpcThreads);
  }

  /** Returns whether the state machine leads. Called on the event thread. */
  public boolean isLeader() {
    return leadership != null;
  }

  /** Replicates the command, or drops it without a leadership. Called on the event thread. */
  public void proposeCommand(Command command, Runnable onApplied) {
    if (leadership != null) {
      leadership.proposeCommand(command, onApplied);
    }
  }

  /**
   * Completes {@code confirmation} on the event thread once a quorum has confirmed that this member
   * leads, or fails it with {@link NotLeaderException}. Thread-safe.
   */
  public void confirmLeadership(CompletableFuture<Void> confirmation) {
    eventThread.execute(
        () -> {
          if (leadership == null) {
            confirmation.completeExceptionally(new NotLeaderException());
          } else if (options.getMemberCount() == 1) {
            confirmation.complete(null);
          } else {
            // Ratis's linearizable read skips the quorum round if the commit index is unchanged.
            leadership.confirmLeadership(confirmation);
          }
        });
    if (isClosed) {
      confirmation.completeExceptionally(new NotLeaderException());
    }
  }

  public List<MemberStatus> listMembers() {
    return monitor.listMembers();
  }

  boolean isAcknowledgedAfter(long term, long nanos) {
    return commitGuard.isAcknowledgedAfter(term, nanos);
  }

  long getRefusedCandidateCount() {
    return voteGuard.getRefusedCandidateCount();
  }

  /** Leaves the cluster. The event thread must still be running. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    try (marks;
        candidacies) {
      server.close();
    } finally {
      rpcThreads.shutdownNow();
    }
  }

  private void acquireLeadership(long term) {
    checkLeadership();
    if (server.isLeaderInTerm(term)) {
      LOGGER.info("coordinator {} leads in term {}", options.memberId(), term);
      leadership = new Leadership(term, server, eventThread);
      onLeadershipChanged.run();
      requireNonNull(events).onLeadershipAcquired(term);
      firstLeadership.complete(null);
    }
  }

  /** Ends the state machine's leadership if Ratis's has ended. */
  private void checkLeadership() {
    Leadership endedLeadership = leadership;
    if (endedLeadership != null && !server.isLeaderInTerm(endedLeadership.getTerm())) {
      LOGGER.info("coordinator {} no longer leads", options.memberId());
      leadership = null;
      onLeadershipChanged.run();
      requireNonNull(events).onLeadershipLost();
      endedLeadership.abandonProposals();
    }
  }

  private void applyBatch(CommandBatch batch) {
    checkLeadership();
    CoordinatorEvents stateMachine = requireNonNull(events);
    if (leadership != null) {
      leadership.applySubmittedBatch(stateMachine::applyCommand);
    } else {
      batch.commands().forEach(stateMachine::applyCommand);
    }
  }

  private final class LogListener implements LogStateMachine.Listener {
    private long lastBatchIndex = HighWaterMarks.NO_ENTRY.getIndex();

    @Override
    public void onBatchCommitted(TermIndex entry, CommandBatch batch) {
      lastBatchIndex = entry.getIndex();
      if (batch.term() == entry.getTerm()) {
        awaitProtection(entry);
        eventThread.execute(() -> applyBatch(batch));
      }
    }

    @Override
    public void onLeaderReady(TermIndex entry) {
      try {
        if (options.getMemberCount() == 1) {
          checkOwnLog();
        } else {
          awaitProtection(entry);
        }
        eventThread.execute(() -> acquireLeadership(entry.getTerm()));
      } catch (IOException exception) {
        onFailure(exception);
      }
    }

    @Override
    public void onSnapshotLoaded(TermIndex entry, ClusterSnapshot snapshot) {
      lastBatchIndex = entry.getIndex();
      eventThread.execute(
          () -> {
            checkLeadership();
            requireNonNull(events).restoreSnapshot(snapshot);
          });
    }

    @Override
    public ClusterSnapshot takeSnapshot() {
      CompletableFuture<ClusterSnapshot> snapshot = new CompletableFuture<>();
      eventThread.execute(() -> snapshot.complete(requireNonNull(events).takeSnapshot()));
      return snapshot.join();
    }

    @Override
    public void onLeaderSteppedDown() {
      eventThread.execute(ReplicatedLog.this::checkLeadership);
    }

    @Override
    public void onFailure(IOException failure) {
      firstLeadership.completeExceptionally(failure);
      if (isStarted && !isClosed) {
        eventThread.execute(
            () -> {
              throw new UncheckedIOException(options.directory().toString(), failure);
            });
      }
    }

    private void awaitProtection(TermIndex entry) {
      if (server.isLeaderInTerm(entry.getTerm())) {
        try {
          commitGuard.awaitProtection(
              entry, () -> server.isLeaderInTerm(entry.getTerm()), rpc::sendHeartbeats);
        } catch (InterruptedException exception) {
          Thread.currentThread().interrupt();
          throw new IllegalStateException("interrupted before applying " + entry, exception);
        }
      }
    }

    /**
     * A single member has no peer from which to recover entries, so it refuses to serve from an old
     * disk.
     */
    private void checkOwnLog() throws IOException {
      long markIndex = marks.awaitHighestMark().getIndex();
      if (lastBatchIndex < markIndex) {
        throw new IOException(
            ("the log ends at entry %d, but entry %d was committed; restore the latest directory,"
                    + " or delete %s to accept the loss")
                .formatted(lastBatchIndex, markIndex, options.markLocation()));
      }
    }
  }
}
