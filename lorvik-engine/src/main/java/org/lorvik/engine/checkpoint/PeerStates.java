package org.lorvik.engine.checkpoint;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;

/** The verified states of some partitions in a peer checkpoint. */
public final class PeerStates implements StateSource, AutoCloseable {
  private final int superstep;
  private final Map<Integer, NativeBuffer> statesByPartition = new HashMap<>();

  /** Closes {@code readers}, which have all their answers. */
  public PeerStates(int superstep, List<PeerCopyReader> readers, BufferPool pool)
      throws IOException {
    this.superstep = superstep;
    try {
      for (PeerCopyReader reader : readers) {
        reader.readStates(pool, statesByPartition::put);
      }
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    } finally {
      readers.forEach(PeerCopyReader::close);
    }
  }

  @Override
  public int getSuperstep() {
    return superstep;
  }

  @Override
  public void restorePartition(Partition partition) {
    partition.decodeState(
        Objects.requireNonNull(statesByPartition.get(partition.getTopology().getPartition())));
  }

  @Override
  public void close() {
    statesByPartition.values().forEach(NativeBuffer::close);
  }
}
