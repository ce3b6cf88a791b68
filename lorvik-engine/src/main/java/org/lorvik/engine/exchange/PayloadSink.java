package org.lorvik.engine.exchange;

import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/** Takes ownership of the parts of outgoing transfers. Called from any compute thread. */
@FunctionalInterface
public interface PayloadSink {
  void sendPayload(int sourceShard, ShardAssignment target, int partIndex, NativeBuffer payload);
}
