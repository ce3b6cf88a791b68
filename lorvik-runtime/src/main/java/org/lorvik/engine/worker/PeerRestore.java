package org.lorvik.engine.worker;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.PeerBlockStore.BlockKey;
import org.lorvik.engine.checkpoint.PeerChains;
import org.lorvik.engine.checkpoint.PeerCopyReader;
import org.lorvik.engine.checkpoint.PeerStates;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.PeerCheckpoint;
import org.lorvik.engine.proto.PeerCopy;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Frame;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.ShardSet;

/**
 * Fetches the states of one epoch's new shards from the peer checkpoint. Their holder is usually
 * this worker itself.
 */
final class PeerRestore {
  private enum State {
    NOT_STARTED,
    FETCHING,
    READY
  }

  private record CopyKey(int superstep, int copyId) {}

  private final JobChannel channel;
  private final BufferManager bufferManager;
  private final ShardSet shardSet;
  private final ShardExecutor executor;
  private final Runnable onProgress;
  private final EpochPeers peers;
  private final EpochSteps steps;
  private final Configure configuration;
  private final PeerCheckpoint checkpoint;
  // In the order of the chain.
  private final Map<CopyKey, PeerCopyReader> readersByCopy = new LinkedHashMap<>();
  private @Nullable PeerStates states;
  private State state = State.NOT_STARTED;

  PeerRestore(
      JobChannel channel,
      BufferManager bufferManager,
      ShardSet shardSet,
      ShardExecutor executor,
      Runnable onProgress,
      EpochPeers peers,
      EpochSteps steps,
      Configure configuration) {
    this.channel = channel;
    this.bufferManager = bufferManager;
    this.shardSet = shardSet;
    this.executor = executor;
    this.onProgress = onProgress;
    this.peers = peers;
    this.steps = steps;
    this.configuration = configuration;
    this.checkpoint = configuration.getPeerCheckpoint();
  }

  /**
   * Starts the fetch in the first call. Returns whether {@link #getStates} has its result.
   *
   * @param backgroundShards the shards that load in the background, and so reuse no partition
   */
  boolean fetchStates(Set<ShardAssignment> backgroundShards) {
    if (state == State.NOT_STARTED) {
      startFetch(List.copyOf(backgroundShards));
    }
    return state == State.READY;
  }

  private void startFetch(List<ShardAssignment> backgroundShards) {
    state = State.FETCHING;
    BitSet partitions = new BitSet();
    for (ShardAssignment shard : peers.getOwnShards()) {
      if (!shardSet.isLoaded(shard.getId()) && !WorkerEpoch.isResumed(shard, configuration)) {
        partitions.set(shard.getFirstPartition(), PartitionRange.of(shard).end());
      }
    }
    if (partitions.isEmpty() || checkpoint.getCopiesCount() == 0) {
      state = State.READY;
    } else if (shardSet.dropsShard(peers.getShardIds())) {
      steps.runStep(
          () -> shardSet.findReusableStates(peers.getOwnShards(), checkpoint.getSuperstep()),
          reusablePartitions -> {
            backgroundShards.forEach(
                shard ->
                    reusablePartitions.clear(
                        shard.getFirstPartition(), PartitionRange.of(shard).end()));
            partitions.andNot(reusablePartitions);
            if (!steps.isClosed()) {
              requestStates(partitions);
            }
          });
    } else {
      requestStates(partitions);
    }
  }

  /** Returns null if this worker restores nothing from peers. */
  @Nullable PeerStates getStates() {
    return states;
  }

  void handleResponse(Frame frame) {
    BlockKey key = PeerFrames.getKey(frame);
    PeerCopyReader reader = readersByCopy.get(new CopyKey(key.superstep(), key.copyId()));
    boolean isMissing = frame.kind() == Frame.Kind.BLOCK_MISSING;
    if (reader == null || isMissing) {
      frame.payload().close();
    }
    if (reader != null) {
      reader.addResponse(key.blockIndex(), isMissing ? null : frame.payload());
      sendRequests(key.superstep(), reader);
      decodeIfComplete();
    }
  }

  /** Called when the epoch has ended. One of its steps may still use the states. */
  void freeBuffers() {
    readersByCopy.values().forEach(PeerCopyReader::close);
    readersByCopy.clear();
    if (states != null) {
      executor.runCleanup(states::close);
      states = null;
    }
  }

  private void requestStates(BitSet partitions) {
    PeerChains.listChain(checkpoint).forEach(link -> requestCopies(link, partitions));
    decodeIfComplete();
  }

  private void requestCopies(PeerCheckpoint link, BitSet partitions) {
    for (PeerCopy copy : link.getCopiesList()) {
      PeerCopyReader reader = new PeerCopyReader(copy, partitions);
      readersByCopy.put(new CopyKey(link.getSuperstep(), copy.getId()), reader);
      sendRequests(link.getSuperstep(), reader);
    }
  }

  private void sendRequests(int superstep, PeerCopyReader reader) {
    PeerCopy copy = reader.getCopy();
    for (var block = reader.pollRequest(); block != null; block = reader.pollRequest()) {
      long holder = copy.getSlices(block.sliceIndex()).getHolder();
      if (peers.isOwner(holder)) {
        BlockKey key = new BlockKey(superstep, copy.getId(), block.index());
        new PeerFrames(peers).sendHeader(holder, Frame.Kind.READ_BLOCK, key);
      } else {
        reader.addResponse(block.index(), null);
      }
    }
  }

  private void decodeIfComplete() {
    List<PeerCopyReader> readers = List.copyOf(readersByCopy.values());
    if (readers.stream().allMatch(PeerCopyReader::hasAllResponses)) {
      readersByCopy.clear();
      channel.submitWork(
          Scheduler.ExecutorKind.CONCURRENT,
          () -> new PeerStates(checkpoint.getSuperstep(), readers, bufferManager),
          this::acceptStates,
          this::reportFailure);
    }
  }

  private void acceptStates(PeerStates decoded) {
    states = decoded;
    state = State.READY;
    if (steps.isClosed()) {
      freeBuffers();
    }
    onProgress.run();
  }

  private void reportFailure(Throwable throwable) {
    Failure.Builder failure =
        Failures.classifyFailure(throwable).toBuilder().setKind(Failure.Kind.LOST_PEER_CHECKPOINT);
    steps.sendMessage(WorkerMessage.newBuilder().setFailure(failure));
  }
}
