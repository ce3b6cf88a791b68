package org.lorvik.engine.exchange;

import java.util.List;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/** Takes ownership of the chunks of outgoing transfers. Called from any compute thread. */
@FunctionalInterface
public interface PayloadSink {
  void sendPayload(int sourceShard, ShardAssignment target, int chunkIndex, NativeBuffer payload);

  /** Returns whether the sink discards all further chunks, so that they need not be built. */
  default boolean isAbandoned() {
    return false;
  }

  /** Returns whether a sent byte costs more CPU time than its compression, as between hosts. */
  default boolean prefersCompression() {
    return false;
  }

  /** Returns all shards of the sending worker. Required with {@link #prefersCompression}. */
  default List<ShardAssignment> getOwnShards() {
    throw new UnsupportedOperationException("the sink has no placement");
  }
}
