package org.lorvik.engine.checkpoint;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.lorvik.engine.compute.ParallelExecutor;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.CheckpointFile;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/** A packed copy of a shard's state, which is uploaded while later supersteps run. */
public final class ShardSnapshot implements AutoCloseable {
  private final int firstPartition;
  private final NativeBuffer[] states;

  /** Copies {@code partitions}, which are consecutive. */
  public ShardSnapshot(Partition[] partitions, BufferPool pool, ParallelExecutor executor) {
    this.firstPartition = partitions[0].getTopology().getPartition();
    this.states = new NativeBuffer[partitions.length];
    try {
      executor.runLoop(
          partitions.length, (_, index) -> states[index] = partitions[index].encodeState(pool));
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Writes the file durably, and returns its manifest entry. */
  public CheckpointFile writeFile(Storage storage, TakeCheckpoint request) throws IOException {
    CheckpointFile file =
        CheckpointFile.newBuilder()
            .setFirstPartition(firstPartition)
            .setPartitionCount(states.length)
            .setLocation(request.getDirectory() + "/partitions-" + firstPartition)
            .build();
    ByteBuffer prefix =
        CheckpointFormat.createPrefix(request.getDirectory(), request.getSuperstep(), file);
    long offset = prefix.capacity();
    for (NativeBuffer state : states) {
      prefix.putLong(offset).putLong(state.getSize());
      prefix.putInt(NativeMemory.computeChecksum(state.getSegment()));
      offset += state.getSize();
    }
    try (StorageOutput output = storage.createFile(file.getLocation(), Durability.DURABLE)) {
      output.write(MemorySegment.ofBuffer(prefix.flip()));
      for (NativeBuffer state : states) {
        output.write(state.getSegment());
      }
      output.commit();
    }
    return file.toBuilder().setSize(offset).build();
  }

  @Override
  public void close() {
    for (NativeBuffer state : states) {
      if (state != null) {
        state.close();
      }
    }
  }
}
