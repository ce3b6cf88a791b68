package org.lorvik.engine.checkpoint;

import java.io.IOException;
import org.lorvik.engine.compute.Partition;

/** The states from which new shards start. Thread-safe. */
public interface StateSource {
  /** Returns the last superstep that the states have completed. */
  int getSuperstep();

  /** Restores a new partition. */
  void restorePartition(Partition partition) throws IOException;
}
