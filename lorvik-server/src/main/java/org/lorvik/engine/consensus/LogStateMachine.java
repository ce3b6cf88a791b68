package org.lorvik.engine.consensus;

import static java.util.Objects.requireNonNull;
import static org.lorvik.storage.DirectorySync.syncPath;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.ClusterSnapshot;

/** Decodes Ratis's callbacks for a {@link Listener}, and stores the snapshots. */
final class LogStateMachine extends BaseStateMachine {
  /** Called on Ratis's threads. The first five methods are called in log order. */
  interface Listener {
    void onBatchCommitted(TermIndex entry, CommandBatch batch);

    /** {@code entry} is the first of this member's term, and the earlier ones were delivered. */
    void onLeaderReady(TermIndex entry);

    void onSnapshotLoaded(TermIndex entry, ClusterSnapshot snapshot);

    /** Returns whether a later leader may still replace {@code entry}, which was delivered. */
    boolean isReplaceable(TermIndex entry);

    /** Returns the state after the entries delivered so far. */
    ClusterSnapshot takeSnapshot();

    void onLeaderSteppedDown();

    void onFailure(IOException failure);
  }

  /** The time alone is too coarse, and the paths alone miss a file that was created again. */
  private record DirectoryState(FileTime modificationTime, List<Path> paths) {}

  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private final Listener listener;
  private TermIndex configurationEntry = HighWaterMarks.NO_ENTRY;
  private volatile @Nullable RaftStorageDirectory directory;
  private @Nullable DirectoryState syncedState;

  LogStateMachine(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    directory = storage.getStorageDir();
    snapshots.init(storage);
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  /**
   * Called on the log's thread before entries count as stored. Ratis syncs only the open segment,
   * so this syncs the creations, renames and deletions in its directory.
   */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    Path logDirectory = requireNonNull(directory).getCurrentDir().toPath();
    try (Stream<Path> paths = Files.list(logDirectory)) {
      var state = new DirectoryState(Files.getLastModifiedTime(logDirectory), paths.toList());
      if (!state.equals(syncedState)) {
        syncPath(logDirectory);
        syncedState = state;
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  /**
   * Called after a snapshot from the leader was received, and before it replaces the old one. Ratis
   * does not sync it, so a power loss would leave an empty file in place of the purged log.
   */
  @Override
  public void pause() {
    try (Stream<Path> paths = Files.walk(requireNonNull(directory).getTmpDir().toPath())) {
      for (Path path : paths.toList()) {
        syncPath(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot sync the received snapshot", exception);
    }
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    syncPath(requireNonNull(directory).getRoot().toPath());
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    listener.onBatchCommitted(
        TermIndex.valueOf(entry),
        CommandBatch.decodeBatch(entry.getStateMachineLogEntry().getLogData()));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex entry = requireNonNull(getLastAppliedTermIndex());
    if (listener.isReplaceable(entry)) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    byte[] state = listener.takeSnapshot().toByteArray();
    Path path = snapshots.getSnapshotFile(entry.getTerm(), entry.getIndex()).toPath();
    FileInfo info =
        new FileInfo(path, SnapshotFiles.writeSnapshot(path, new ConsensusFile(entry, state)));
    snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(info, entry));
    return entry.getIndex();
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    configurationEntry = TermIndex.valueOf(term, index);
  }

  /** Ratis calls this directly after it has applied the leader's configuration entry. */
  @Override
  public void notifyLeaderReady() {
    listener.onLeaderReady(configurationEntry);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    listener.onLeaderSteppedDown();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    listener.onFailure(new IOException("cannot write the Raft log", cause));
  }

  /** Also called when Ratis closes itself after an error. */
  @Override
  public void close() {
    listener.onFailure(new IOException("the Raft server has stopped"));
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo info = snapshots.loadLatestSnapshot();
    if (info == null) {
      return;
    }
    ConsensusFile file = SnapshotFiles.readSnapshot(info.getFile().getPath());
    listener.onSnapshotLoaded(file.entry(), ClusterSnapshot.parseFrom(file.payload()));
    setLastAppliedTermIndex(file.entry());
  }
}
