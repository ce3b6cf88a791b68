package org.lorvik.engine.worker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.AttachedBundle;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.protocol.Frame;

/**
 * Sends large chunks at once, and collects the small ones in one batch per next hop. Small chunks
 * for one worker bypass its relay if they are large in sum.
 */
final class RoundOutput implements PayloadSink, AutoCloseable {
  // The size of a large chunk's buffer, so that both reuse the same ones.
  private static final int MAX_FRAME_BYTES = 256 << 10;
  // The leader forwards the bytes of all workers, so beyond this size frames cost less.
  private static final int MAX_ATTACHED_BYTES = 8 << 10;

  private final EpochPeers peers;
  private final BufferManager bufferManager;
  private final Round round;
  private final Map<Integer, List<BatchEntry>> entriesByHop = new HashMap<>();
  // The chunks of each CHUNK_GROUP frame that a batch announces.
  private final List<List<BatchEntry>> groups = new ArrayList<>();

  RoundOutput(EpochPeers peers, BufferManager bufferManager, Round round) {
    this.peers = peers;
    this.bufferManager = bufferManager;
    this.round = round;
  }

  @Override
  public void sendPayload(
      int sourceShard, ShardAssignment target, int chunkIndex, NativeBuffer payload) {

    boolean isBatched = !peers.isOwn(target) && peers.shouldBatch(payload.getSize());
    if (isBatched) {
      payload.sealContent().unpin();
    }
    BatchEntry entry =
        new BatchEntry(sourceShard, target.getId(), chunkIndex, isBatched ? payload : null);
    addEntry(peers.getFirstHop(getTargetOwner(entry)), entry);
    if (!isBatched) {
      sendAnnouncedFrame(Frame.Kind.CHUNK, entry, payload);
    }
  }

  @Override
  public boolean isAbandoned() {
    return peers.hasEpochEnded();
  }

  @Override
  public boolean prefersCompression() {
    return peers.prefersCompression();
  }

  @Override
  public List<ShardAssignment> getOwnShards() {
    return peers.getOwnShards();
  }

  /** Sends the batches, once {@code sourceShards} have passed all their chunks to this sink. */
  void sendBatches(List<ShardAssignment> sourceShards) {
    // Chunks may have been skipped, and a batch would tell a receiver that none is missing.
    if (!sourceShards.isEmpty() && !isAbandoned()) {
      if (peers.usesGrid()) {
        entriesByHop.values().forEach(this::extractGroups);
      }
      sendBatches(
          peers.usesGrid() ? Frame.Kind.RELAY_BATCH : Frame.Kind.BATCH,
          round.firstHops(),
          sourceShards.getFirst().getId(),
          sourceShards.size());
      sendGroups();
    }
  }

  /** Adds the batches to {@code report} instead of sending them, unless they are too large. */
  boolean tryAttachBatches(Progress.Builder report) {
    Map<Long, List<BatchEntry>> entriesByTarget = new LinkedHashMap<>();
    long totalSize = 0;
    for (List<BatchEntry> entries : entriesByHop.values()) {
      totalSize += BatchEntry.sumEncodedSizes(entries);
      if (totalSize > MAX_ATTACHED_BYTES) {
        return false;
      }
      for (BatchEntry entry : entries) {
        entriesByTarget
            .computeIfAbsent(peers.getOwnerIncarnation(entry.targetShard()), _ -> new ArrayList<>())
            .add(entry);
      }
    }
    entriesByTarget.forEach(
        (incarnation, entries) -> {
          try (NativeBuffer batch = encodeEntries(entries)) {
            report.addAttachedBatches(
                AttachedBundle.newBuilder()
                    .setTargetIncarnation(incarnation)
                    .setEntries(ByteString.copyFrom(batch.getSegment().asByteBuffer())));
          }
        });
    return true;
  }

  /** Takes the entries of this worker's whole row, and sends each to its target's owner. */
  void forwardEntries(List<BatchEntry> entries) {
    for (BatchEntry entry : entries) {
      addEntry(getTargetOwner(entry), entry);
    }
    sendBatches(
        Frame.Kind.BATCH,
        round.secondHops(),
        peers.getOwnShards().getFirst().getId(),
        round.rowSenderCount());
  }

  @Override
  public void close() {
    entriesByHop.values().forEach(BatchEntry::closeEntries);
    groups.forEach(BatchEntry::closeEntries);
  }

  private synchronized void addEntry(int hop, BatchEntry entry) {
    entriesByHop.computeIfAbsent(hop, _ -> new ArrayList<>()).add(entry);
  }

  private void sendBatches(Frame.Kind kind, BitSet hops, int sourceShard, int shardCount) {
    for (int hop = hops.nextSetBit(0); hop >= 0; hop = hops.nextSetBit(hop + 1)) {
      List<BatchEntry> entries = entriesByHop.computeIfAbsent(hop, _ -> new ArrayList<>());
      List<List<BatchEntry>> frames = splitIntoFrames(entries);
      for (int index = 0; index < frames.size(); index++) {
        int coveredCount = index == frames.size() - 1 ? shardCount : 0;
        NativeBuffer payload = encodeEntries(frames.get(index));
        peers.sendFrame(hop, kind, round.number(), sourceShard, -1, index, coveredCount, payload);
      }
      BatchEntry.closeEntries(entries);
    }
  }

  /**
   * Moves the chunks that bypass a relay from its {@code entries} to groups, and announces those.
   */
  private void extractGroups(List<BatchEntry> entries) {
    Map<Integer, List<BatchEntry>> chunksByOwner = new HashMap<>();
    for (BatchEntry entry : entries) {
      if (entry.payload() != null) {
        chunksByOwner.computeIfAbsent(getTargetOwner(entry), _ -> new ArrayList<>()).add(entry);
      }
    }
    chunksByOwner
        .values()
        .removeIf(chunks -> peers.shouldBatch(BatchEntry.sumEncodedSizes(chunks)));
    entries.removeIf(
        entry -> entry.payload() != null && chunksByOwner.containsKey(getTargetOwner(entry)));
    for (List<BatchEntry> chunks : chunksByOwner.values()) {
      for (List<BatchEntry> group : splitIntoFrames(chunks)) {
        groups.add(new ArrayList<>(group));
        BatchEntry first = group.getFirst();
        entries.add(
            new BatchEntry(
                first.sourceShard(), first.targetShard(), first.chunkIndex(), /* payload= */ null));
      }
    }
  }

  /** Each worker starts with another target, so that none gets all its input last. */
  private void sendGroups() {
    groups.sort(
        Comparator.comparingInt(group -> peers.getRotatedIndex(getTargetOwner(group.getFirst()))));
    for (List<BatchEntry> group : groups) {
      sendAnnouncedFrame(Frame.Kind.CHUNK_GROUP, group.getFirst(), encodeEntries(group));
      BatchEntry.closeEntries(group);
    }
    groups.clear();
  }

  private void sendAnnouncedFrame(Frame.Kind kind, BatchEntry entry, NativeBuffer payload) {
    peers.sendFrame(
        getTargetOwner(entry),
        kind,
        round.number(),
        entry.sourceShard(),
        entry.targetShard(),
        entry.chunkIndex(),
        0,
        payload);
  }

  private int getTargetOwner(BatchEntry entry) {
    return peers.getOwnerIndex(entry.targetShard());
  }

  private NativeBuffer encodeEntries(List<BatchEntry> entries) {
    NativeBuffer payload = bufferManager.acquireBuffer(BatchEntry.sumEncodedSizes(entries));
    BatchEntry.writeEntries(entries, payload);
    return payload;
  }

  /** Returns one view of {@code entries} per frame, and one empty view if there are none. */
  private static List<List<BatchEntry>> splitIntoFrames(List<BatchEntry> entries) {
    List<List<BatchEntry>> frames = new ArrayList<>();
    int start = 0;
    long size = 0;
    for (int index = 0; index < entries.size(); index++) {
      long entrySize = entries.get(index).getEncodedSize();
      if (index > start && size + entrySize > MAX_FRAME_BYTES) {
        frames.add(entries.subList(start, index));
        start = index;
        size = 0;
      }
      size += entrySize;
    }
    frames.add(entries.subList(start, entries.size()));
    return frames;
  }
}
