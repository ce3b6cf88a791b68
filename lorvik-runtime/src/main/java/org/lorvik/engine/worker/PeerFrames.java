package org.lorvik.engine.worker;

import org.lorvik.engine.checkpoint.PeerBlockStore.BlockKey;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.protocol.Frame;

/**
 * Sends one epoch's frames about peer checkpoints. Their round is the checkpoint's superstep, their
 * target shard the copy's id, and their chunk index the block's index.
 */
final class PeerFrames {
  private final EpochPeers peers;

  PeerFrames(EpochPeers peers) {
    this.peers = peers;
  }

  static BlockKey getKey(Frame frame) {
    return new BlockKey(frame.round(), frame.targetShard(), frame.chunkIndex());
  }

  /** Sends a frame without a payload. */
  void sendHeader(long receiver, Frame.Kind kind, BlockKey key) {
    sendFrame(receiver, kind, key, 0, NativeBuffer.createEmpty());
  }

  /** Closes {@code payload}. Thread-safe. */
  void sendFrame(
      long receiver, Frame.Kind kind, BlockKey key, int blockCount, NativeBuffer payload) {
    peers.sendFrame(
        peers.getIndexOfOwner(receiver),
        kind,
        key.superstep(),
        peers.getOwnShards().getFirst().getId(),
        key.copyId(),
        key.blockIndex(),
        blockCount,
        payload);
  }
}
