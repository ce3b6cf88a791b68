package org.lorvik.engine.protocol;

import org.lorvik.engine.memory.NativeBuffer;

/**
 * One part of a transfer between two shards. Whoever holds a frame closes its payload.
 *
 * @param senderIncarnation with {@code jobNumber} and {@code epoch}, the fencing token
 * @param superstep the superstep that consumes the messages
 * @param partCount the number of parts in this transfer
 */
public record Frame(
    Kind kind,
    long jobNumber,
    long epoch,
    long senderIncarnation,
    int superstep,
    int sourceShard,
    int targetShard,
    int partIndex,
    int partCount,
    NativeBuffer payload) {

  /** The largest payload that the engine sends and that a transport accepts. */
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  /** What a transfer holds. */
  public enum Kind {
    SUBSCRIPTION,
    SUBSCRIPTION_ACK,
    MESSAGES
  }
}
