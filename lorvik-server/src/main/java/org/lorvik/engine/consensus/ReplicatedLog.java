package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.consensus.StallDetector.Activity;
import org.lorvik.engine.consensus.StallDetector.Sample;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.protocol.CoordinatorEvents;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.protocol.NotLeaderException;
import org.lorvik.engine.transport.RpcServer;
import org.lorvik.engine.transport.Transport;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's view of the replicated log, delivered to a state machine on its event thread. */
public final class ReplicatedLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedLog.class);

  /** Bounds the threads that wait for Ratis while its disk hangs. */
  private static final int MAX_CONCURRENT_CALL_COUNT = 64;

  private final ConsensusOptions options;
  private final Transport transport;
  private final Executor eventThread;
  private final ExecutorService rpcThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-rpc-", 0).daemon().factory());
  private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALL_COUNT);
  private final StallDetector stallDetector = new StallDetector();
  private final ClusterIdentity identity;
  private final MemberLock lock;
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
  private volatile TermIndex lastClientRequest = HighWaterMarks.NO_ENTRY;
  private volatile boolean isStarted;
  private volatile boolean isClosed;

  /** Changed only on the event thread. */
  private volatile @Nullable Leadership leadership;

  public ReplicatedLog(
      ConsensusOptions options, Transport transport, Storage storage, Executor eventThread)
      throws IOException {
    this.options = options;
    this.transport = transport;
    this.eventThread = eventThread;
    identity = new ClusterIdentity(options, storage);
    lock = new MemberLock(options, storage, identity::checkMounted, System::nanoTime);
    String markLocation = options.getMarkLocation();
    marks =
        new HighWaterMarks(
            options, storage, markLocation, identity::checkMounted, lock::checkChange);
    candidacies =
        new HighWaterMarks(
            options,
            storage,
            markLocation + "/candidacies",
            identity::checkMounted,
            lock::checkChange);
    voteGuard = new VoteGuard(marks, candidacies);
    var candidacyGuard = new CandidacyGuard(options.getMemberCount(), candidacies);
    commitGuard = new CommitGuard(options.getMemberCount(), marks);
    rpc =
        new RaftRpc(
            options,
            transport,
            voteGuard,
            candidacyGuard,
            commitGuard,
            stallDetector,
            this::failMember);
    server = new LocalServer(options, rpc, new LogStateMachine(new LogListener()));
    rpc.setLocalServer(server);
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
    identity.checkDirectory();
    RaftDirectory.Content content = new RaftDirectory(options).recoverFiles();
    identity.setContent(content);
    boolean isOnlyMember = options.getMemberCount() == 1;
    if (isOnlyMember) {
      // A directory that is refused must not be tied to this cluster.
      if (identity.hasJoined()) {
        checkOwnLog(content.lastBatchIndex(), identity::checkStorage);
      }
      checkOwnLog(content.lastBatchIndex(), () -> joinStorage(() -> true));
      // An old disk must not take the lock, and the former owner may have committed until now.
      checkOwnLog(content.lastBatchIndex(), lock::acquireLock);
      rpcThreads.execute(this::monitorLock);
    }
    try {
      server.startServer();
      rpcThreads.execute(this::monitorProgress);
      if (isOnlyMember) {
        firstLeadership.join();
      }
    } catch (CompletionException exception) {
      throw new IOException(
          "cannot start from " + options.directory() + ": " + exception.getCause(), exception);
    }
    isStarted = true;
    RpcServer.startServer(transport, options.bindAddress(), rpcThreads, this::handleCall);
    monitor.startPolling(options.addressesById(), transport, rpcThreads);
    if (!isOnlyMember) {
      rpcThreads.execute(this::restoreBounds);
    }
  }

  /**
   * Returns the fault that keeps this member from committing or from being elected. Thread-safe.
   */
  public Optional<String> findCommitFailure() {
    if (stallDetector.hasDiskFailed()) {
      return Optional.of(
          "coordinator %s has not completed a write to %s for %d s"
              .formatted(
                  options.memberId(), options.directory(), StallDetector.DISK_FAILURE_SECONDS));
    }
    Optional<String> lostEntries = findLostEntries();
    if (lostEntries.isPresent()) {
      return lostEntries;
    }
    Optional<String> outage = Optional.empty();
    if (commitGuard.isAwaitingMark()) {
      outage = marks.findOutage();
    } else if (listMembers().stream().noneMatch(MemberStatus::isLeader)) {
      outage = candidacies.findOutage();
    }
    return outage.map(cause -> "a coordinator is missing while storage is unavailable: " + cause);
  }

  /** See {@code CoordinatorService.findMarkFailure}. Thread-safe. */
  public Optional<String> findMarkFailure(boolean acceptsAnyMarkOfTerm) {
    TermIndex entry = lastClientRequest;
    TermIndex mark = marks.getWrittenMark();
    boolean isMarked =
        acceptsAnyMarkOfTerm ? mark.getTerm() >= entry.getTerm() : mark.compareTo(entry) >= 0;
    return isMarked
        ? Optional.empty()
        : Optional.of(marks.findOutage().orElse("its write has not returned yet"));
  }

  /** Returns the guard that stops this process's changes once a copy has its lock. */
  public StorageGuard getLockGuard() {
    return lock;
  }

  /**
   * Returns whether this member leads and can commit, or has caught up with such a leader whose
   * quorum survives the restart of any member. Thread-safe.
   */
  public boolean isReady() {
    int quorumSize = options.getMemberCount() / 2 + 1;
    return listCurrentMembers().size() >= quorumSize
        || (rpc.hasCaughtUp()
            && !stallDetector.isDiskStalled()
            && monitor.listStates().stream()
                .map(MemberState::currentIds)
                .anyMatch(ids -> ids.contains(options.memberId()) && ids.size() > quorumSize));
  }

  /** Returns whether the state machine leads. Called on the event thread. */
  public boolean isLeader() {
    return leadership != null;
  }

  /** Lets another member win an election, if there is one. Thread-safe. */
  public void yieldLeadership() {
    Leadership current = leadership;
    if (current != null && options.getMemberCount() > 1) {
      current.markYielded();
      rpc.yieldLeadership(current.getTerm());
    }
  }

  public String getMemberId() {
    return options.memberId();
  }

  public int getMemberCount() {
    return options.getMemberCount();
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

  private byte[] handleCall(int method, ByteBuffer request) throws IOException {
    // Earlier releases send no id, and need the status to report the version mismatch.
    if ((method == RaftRpc.GET_STATUS || method == RaftRpc.GET_STATE) && request.hasRemaining()) {
      rpc.checkReceiver(UTF_8.decode(request).toString());
    }
    if (method == RaftRpc.GET_STATUS) {
      return monitor.encodeLocalStatus();
    }
    if (!callPermits.tryAcquire()) {
      throw new IOException("coordinator " + options.memberId() + " has too many blocked requests");
    }
    try {
      return method == RaftRpc.GET_STATE
          ? getLocalState().encodeState()
          : rpc.handleCall(method, request);
    } finally {
      callPermits.release();
    }
  }

  private MemberState getLocalState() {
    VoteGuard.Bounds logBounds = server.getBounds();
    return new MemberState(
        identity.hasJoined(),
        voteGuard.lacksMarkedEntry(logBounds),
        voteGuard.raiseBounds(logBounds),
        listCurrentMembers());
  }

  /** Returns the remedy if all members answer, and none can be elected with its log. */
  private Optional<String> findLostEntries() {
    long otherCount = monitor.listStates().stream().filter(MemberState::lacksMarkedEntry).count();
    if (otherCount == 0
        || otherCount < options.getMemberCount() - 1
        || !voteGuard.lacksMarkedEntry(server.getBounds())) {
      return Optional.empty();
    }
    return Optional.of(
        ("no leader can be elected: entry %d was committed, but every coordinator's log ends before"
                + " it; restore the latest directory of one coordinator, or stop all of them and"
                + " delete %s to accept the loss")
            .formatted(
                voteGuard.raiseBounds(server.getBounds()).entry().getIndex(),
                options.getMarkLocation()));
  }

  /** Returns the members that have caught up, or none unless this one leads and can commit. */
  private Set<String> listCurrentMembers() {
    Leadership current = leadership;
    if (current == null
        || !server.isLeaderInTerm(current.getTerm())
        || findCommitFailure().isPresent()) {
      return Set.of();
    }
    List<String> followerIds = commitGuard.listCurrentFollowers(current.getTerm());
    return listMembers().stream()
        .filter(MemberStatus::isAlive)
        .map(MemberStatus::id)
        .filter(id -> id.equals(options.memberId()) || followerIds.contains(id))
        .collect(Collectors.toSet());
  }

  /**
   * A single member has no peer from which to recover entries, so it refuses an old disk. It does
   * so before Ratis appends to the log.
   */
  private void checkOwnLog(long lastBatchIndex, CheckedRunnable<IOException> prepareStorage)
      throws IOException {
    long markIndex;
    try {
      markIndex =
          voteGuard
              .awaitBounds(
                  prepareStorage,
                  Optional::empty,
                  failure ->
                      isConfigurationError(failure) || failure instanceof CorruptFileException)
              .entry()
              .getIndex();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "interrupted while waiting for " + options.storageLocation());
    }
    if (lastBatchIndex < markIndex) {
      throw new IOException(
          ("cannot start from %s: the log ends at entry %d, but entry %d was committed; restore the"
                  + " latest directory, or delete %s to accept the loss")
              .formatted(
                  options.directory(), lastBatchIndex, markIndex, options.getMarkLocation()));
    }
  }

  private void joinStorage(BooleanSupplier isFirstStart) throws IOException {
    identity.joinStorage(isFirstStart);
    lock.checkAvailable();
  }

  private void monitorLock() {
    lock.monitorLock(() -> isClosed, this::failMember);
  }

  /** Storage that has worked for this member is waited for, also if it rejects requests. */
  private boolean isConfigurationError(IOException failure) {
    return failure instanceof ClusterIdentity.ForeignDirectoryException
        || (!identity.hasJoined()
            && (failure instanceof PermanentStorageException
                || failure.getCause() instanceof AccessDeniedException));
  }

  private void restoreBounds() {
    try {
      VoteGuard.Bounds bounds =
          voteGuard.awaitBounds(
              () -> {
                joinStorage(this::isFirstStart);
                lock.acquireLock();
              },
              this::findClusterBounds,
              this::isConfigurationError);
      rpc.prepareTerm(bounds.term());
      voteGuard.restoreBounds(bounds, server);
      monitorLock();
    } catch (IOException exception) {
      failMember(exception);
    } catch (InterruptedException _) {
      // The member is closed.
    }
  }

  /** A majority keeps its disks, so a majority of empty directories means a new cluster. */
  private boolean isFirstStart() {
    List<MemberState> states = monitor.listStates();
    return 1 + states.size() > options.getMemberCount() / 2
        && states.stream().noneMatch(MemberState::hasJoined);
  }

  private Optional<VoteGuard.Bounds> findClusterBounds() {
    List<MemberState> states = monitor.listStates();
    return 1 + states.size() < options.getMemberCount()
        ? Optional.empty()
        : Optional.of(
            states.stream()
                .map(MemberState::bounds)
                .reduce(server.getBounds(), VoteGuard.Bounds::selectLater));
  }

  private void monitorProgress() {
    boolean hadLostEntries = false;
    try {
      while (!isClosed) {
        Optional<String> lostEntries = findLostEntries();
        if (lostEntries.isPresent() && !hadLostEntries) {
          LOGGER.error("{}", lostEntries.get());
        }
        hadLostEntries = lostEntries.isPresent();
        boolean wasStalled = stallDetector.isDiskStalled();
        stallDetector.addSample(sampleProgress());
        if (!wasStalled && stallDetector.isDiskStalled()) {
          LOGGER.warn(
              "no write to {} has completed for {} s",
              options.directory(),
              StallDetector.DISK_TIMEOUT_SECONDS);
        }
        if (stallDetector.isElectionStalled()) {
          failMember(
              new IOException(
                  "cannot store a new Raft term within %d s"
                      .formatted(StallDetector.ELECTION_TIMEOUT_SECONDS)));
          return;
        }
        Thread.sleep(StallDetector.SAMPLE_INTERVAL_MILLIS);
      }
    } catch (InterruptedException _) {
      // The member is closed.
    }
  }

  private Sample sampleProgress() {
    if (server.hasPendingWrites() && !commitGuard.isAwaitingMark()) {
      return new Sample(Activity.DISK, server.getWriteProgress());
    }
    return new Sample(
        server.isCandidate() ? Activity.ELECTION : Activity.NONE, rpc.getVoteRequestCount());
  }

  /** Fails the start, or else halts the process. */
  private void failMember(IOException failure) {
    firstLeadership.completeExceptionally(failure);
    if (isStarted && !isClosed) {
      eventThread.execute(
          () -> {
            throw new UncheckedIOException(options.directory().toString(), failure);
          });
    }
  }

  private void confirmReads(long term, long nanos) {
    Leadership current = leadership;
    if (current != null && current.getTerm() == term) {
      current.confirmReads(nanos);
    }
  }

  /** Returns whether {@code command} accepts or ends a job. */
  private static boolean isJobBoundary(Command command) {
    return command.hasSubmitJob() || command.hasDecideOutcome() || command.hasFinishJob();
  }

  /** Returns whether {@code command} submits or cancels a job. */
  private static boolean isClientRequest(Command command) {
    return command.hasSubmitJob()
        || command.getDecideOutcome().getFinalState().getState() == JobState.CANCELLED
        || command.getFinishJob().getState() == JobState.CANCELLED;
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
    @Override
    public void onBatchCommitted(TermIndex entry, CommandBatch batch) {
      if (batch.term() == entry.getTerm()) {
        awaitProtection(entry, batch.commands().stream().anyMatch(ReplicatedLog::isJobBoundary));
        if (server.isLeaderInTerm(entry.getTerm())
            && batch.commands().stream().anyMatch(ReplicatedLog::isClientRequest)) {
          lastClientRequest = entry;
        }
        eventThread.execute(() -> applyBatch(batch));
      }
    }

    @Override
    public void onLeaderReady(TermIndex entry) {
      server.getBackoff().recordLeader();
      if (options.getMemberCount() > 1) {
        awaitProtection(entry, false);
      }
      eventThread.execute(() -> acquireLeadership(entry.getTerm()));
    }

    @Override
    public void onSnapshotLoaded(TermIndex entry, ClusterSnapshot snapshot) {
      eventThread.execute(
          () -> {
            checkLeadership();
            requireNonNull(events).restoreSnapshot(snapshot);
          });
    }

    @Override
    public boolean isReplaceable(TermIndex entry) {
      return commitGuard.isUnprotected(entry);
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
      failMember(failure);
    }

    private void awaitProtection(TermIndex entry, boolean needsMark) {
      BooleanSupplier isLeader = () -> server.isLeaderInTerm(entry.getTerm());
      if (isLeader.getAsBoolean()) {
        try {
          commitGuard.awaitProtection(
              entry,
              isLeader,
              rpc::sendHeartbeats,
              nanos -> eventThread.execute(() -> confirmReads(entry.getTerm(), nanos)));
          if (needsMark) {
            commitGuard.awaitMark(entry, isLeader);
          }
        } catch (InterruptedException exception) {
          Thread.currentThread().interrupt();
          throw new IllegalStateException("interrupted before applying " + entry, exception);
        }
      }
    }
  }
}
