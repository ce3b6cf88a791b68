package org.lorvik.engine.consensus;

import static java.util.Objects.requireNonNull;
import static org.lorvik.storage.DirectorySync.syncPath;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.storage.CorruptFileException;

/** Decodes Ratis's callbacks for a {@link Listener}, and stores the snapshots. */
final class LogStateMachine extends BaseStateMachine {
  /** Called on Ratis's threads. The first four methods are called in log order. */
  interface Listener {
    void onBatchCommitted(TermIndex entry, CommandBatch batch);

    /** {@code entry} is the first of this member's term, and the earlier ones were delivered. */
    void onLeaderReady(TermIndex entry);

    void onSnapshotLoaded(TermIndex entry, ClusterSnapshot snapshot);

    /** Returns the state after the entries delivered so far. */
    ClusterSnapshot takeSnapshot();

    void onLeaderSteppedDown();

    void onFailure(IOException failure);
  }

  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private final Listener listener;
  private TermIndex configurationEntry = HighWaterMarks.NO_ENTRY;
  private volatile @Nullable RaftStorageDirectory directory;

  LogStateMachine(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    directory = storage.getStorageDir();
    restoreSnapshotDirectory(directory.getStateMachineDir().toPath());
    deletePartialSnapshots(directory);
    snapshots.init(storage);
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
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
    byte[] state = listener.takeSnapshot().toByteArray();
    File file = snapshots.getSnapshotFile(entry.getTerm(), entry.getIndex());
    try (OutputStream output = new AtomicFileOutputStream(file)) {
      output.write(new ConsensusFile(entry, state).encodeFile(ConsensusFile.SNAPSHOT_MAGIC));
    }
    FileInfo info = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    // Ratis purges the log next, so the renames must be durable.
    syncPath(file.getParentFile().toPath());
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

  /**
   * Undoes the first of the two renames that install a snapshot, if a crash prevented the second.
   * The purged log cannot be applied without the old snapshots.
   */
  private static void restoreSnapshotDirectory(Path snapshotDirectory) throws IOException {
    try (var paths =
        Files.newDirectoryStream(
            requireNonNull(snapshotDirectory.getParent()),
            snapshotDirectory.getFileName() + ".tmp*")) {
      for (Path path : paths) {
        if (Files.notExists(snapshotDirectory)) {
          Files.move(path, snapshotDirectory);
        }
      }
    }
  }

  /** Ratis never deletes the snapshots that it was replacing or writing during a crash. */
  private static void deletePartialSnapshots(RaftStorageDirectory directory) throws IOException {
    FileUtils.deleteFully(directory.getTmpDir());
    FileUtils.createDirectories(directory.getStateMachineDir());
    for (File parent : List.of(directory.getRoot(), directory.getStateMachineDir())) {
      try (var paths = Files.newDirectoryStream(parent.toPath(), "*.tmp*")) {
        for (Path path : paths) {
          FileUtils.deleteFully(path);
        }
      }
    }
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo info = snapshots.loadLatestSnapshot();
    if (info == null) {
      return;
    }
    Path path = info.getFile().getPath();
    ConsensusFile file =
        ConsensusFile.decodeFile(
            path.toString(), ConsensusFile.SNAPSHOT_MAGIC, Files.readAllBytes(path));
    if (!file.entry().equals(info.getTermIndex())) {
      throw new CorruptFileException(path.toString(), "it is the snapshot at " + file.entry());
    }
    listener.onSnapshotLoaded(file.entry(), ClusterSnapshot.parseFrom(file.payload()));
    setLastAppliedTermIndex(file.entry());
  }
}
