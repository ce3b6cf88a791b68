package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The configured Ratis server of this member. */
final class LocalServer implements AutoCloseable {
  /** The limit of the commands in one log entry. */
  static final int MAX_BATCH_BYTES = 65 << 20;

  /** Names the directory of the log. */
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0x4c6f7276696bL, 1));

  static final int MAX_ENTRY_BYTES = MAX_BATCH_BYTES + (1 << 20);
  private static final long MIN_ELECTION_TIMEOUT_MILLIS = 500;
  static final long MAX_ELECTION_TIMEOUT_MILLIS = 2 * MIN_ELECTION_TIMEOUT_MILLIS;

  private final ConsensusOptions options;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ElectionBackoff backoff;
  private final ClientId clientId = ClientId.randomId();
  private long lastCallId;

  LocalServer(ConsensusOptions options, RaftRpc rpc, StateMachine stateMachine) throws IOException {
    this.options = options;
    Parameters parameters = new Parameters();
    parameters.put(RaftRpcType.PARAMETER_KEY, rpc, RaftRpc.class);
    // The peers have no addresses, so that a member can move to another host.
    List<RaftPeer> peers =
        options.addressesById().keySet().stream()
            .map(id -> RaftPeer.newBuilder().setId(id).build())
            .toList();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(options.memberId()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(createProperties(options))
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .build();
    division = server.getDivision(GROUP_ID);
    backoff = new ElectionBackoff(division);
  }

  ElectionBackoff getBackoff() {
    return backoff;
  }

  void startServer() throws IOException {
    server.start();
    List<String> storedIds =
        division.getRaftConf().getCurrentPeers().stream()
            .map(peer -> peer.getId().toString())
            .sorted()
            .toList();
    List<String> configuredIds = options.addressesById().keySet().stream().sorted().toList();
    if (!storedIds.equals(configuredIds)) {
      throw new IOException(
          "%s belongs to a cluster of the coordinators %s, but %s are configured"
              .formatted(options.directory(), storedIds, configuredIds));
    }
  }

  /** Raises the current term to at least {@code term}, which only a request can do in Ratis. */
  void raiseTerm(long term) throws IOException {
    if (division.getInfo().getCurrentTerm() < term) {
      var header =
          RaftRpcRequestProto.newBuilder()
              .setRequestorId(server.getId().toByteString())
              .setReplyId(server.getId().toByteString())
              .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID));
      server.requestVote(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(header)
              .setCandidateTerm(term)
              .build());
    }
  }

  long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  boolean isCandidate() {
    return division.getInfo().isCandidate();
  }

  /** Returns the last entry and the term that this member has. */
  VoteGuard.Bounds getBounds() {
    TermIndex entry = division.getRaftLog().getLastEntryTermIndex();
    if (entry == null) {
      entry = division.getStateMachine().getLastAppliedTermIndex();
    }
    return new VoteGuard.Bounds(entry, getTerm());
  }

  /** Returns whether an entry waits for its flush, or a committed one for an earlier file write. */
  boolean hasPendingWrites() {
    RaftLog log = division.getRaftLog();
    return log.getFlushIndex() < log.getNextIndex() - 1
        || division.getInfo().getLastAppliedIndex() < log.getLastCommittedIndex();
  }

  /** Returns a number that changes whenever an entry is flushed or applied. */
  long getWriteProgress() {
    return division.getRaftLog().getFlushIndex() + division.getInfo().getLastAppliedIndex();
  }

  /** Returns whether Ratis has committed another entry at the index of {@code leaderEntry}. */
  boolean hasConflictingCommit(TermIndex leaderEntry) {
    RaftLog log = division.getRaftLog();
    if (leaderEntry.getIndex() > log.getLastCommittedIndex()) {
      return false;
    }
    TermIndex ownEntry = log.getTermIndex(leaderEntry.getIndex());
    return ownEntry != null && !ownEntry.equals(leaderEntry);
  }

  boolean isLeader() {
    return division.getInfo().isAlive() && division.getInfo().isLeader();
  }

  /** Takes no lock. Once false for a term in which this member led, it stays false. */
  boolean isLeaderInTerm(long term) {
    DivisionInfo info = division.getInfo();
    return isLeader() && info.getCurrentTerm() == term;
  }

  /** Returns a future that fails if the batch was not applied, although it still may be. */
  CompletableFuture<Void> submitBatch(CommandBatch batch) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(++lastCallId)
            .setMessage(Message.valueOf(batch.encodeBatch()))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      return server
          .submitClientRequestAsync(request)
          .thenCompose(
              reply ->
                  reply.isSuccess()
                      ? CompletableFuture.completedFuture(null)
                      : CompletableFuture.failedFuture(reply.getException()));
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private static RaftProperties createProperties(ConsensusOptions options) {
    RaftProperties properties =
        new RaftProperties() {
          // Ratis would split a property's path at commas, and substitute variables in it.
          @Override
          public List<File> getFiles(String name, List<File> defaultValue) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(options.directory().toAbsolutePath().toFile())
                : super.getFiles(name, defaultValue);
          }
        };
    RaftConfigKeys.Rpc.setType(properties, new RaftRpcType());

    Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    // By default Ratis closes itself after a pause of a minute.
    TimeDuration never = TimeDuration.valueOf(10_000, DAYS);
    RaftServerConfigKeys.setCloseThreshold(properties, never);
    if (options.getMemberCount() == 1) {
      Rpc.setFirstElectionTimeoutMin(properties, toDuration(1));
      Rpc.setFirstElectionTimeoutMax(properties, toDuration(2));
    }
    // Both the pause after which a leader steps down, and how long it then does not campaign.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties,
        options.getMemberCount() == 1 ? never : toDuration(4 * MIN_ELECTION_TIMEOUT_MILLIS));

    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + Long.BYTES));
    Log.setQueueByteLimit(properties, SizeInBytes.valueOf(2L * MAX_ENTRY_BYTES));
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf(4L * MAX_ENTRY_BYTES));
    // No call id is repeated, and a minute of cached replies would double the live heap.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(100));
    // Only whole segments are purged.
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(256L * options.snapshotInterval()));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(64L * options.snapshotInterval()));
    // An entry that records the commit index would double the fsync calls.
    Log.setLogMetadataEnabled(properties, false);
    // A power loss can tear the last entry. The guards treat any further loss like an old disk.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);

    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, options.snapshotInterval());
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 2);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Log.setPurgePreservationLogNum(properties, options.snapshotInterval() / 4);
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, MILLISECONDS);
  }
}
