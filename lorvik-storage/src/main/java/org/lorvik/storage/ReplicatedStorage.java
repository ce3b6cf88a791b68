package org.lorvik.storage;

import java.util.Set;

/** Storage whose client chooses among servers that may share hosts with the workers. */
public interface ReplicatedStorage extends Storage {
  /** Replaces the set of hosts whose servers are used only as a last resort. Never blocks. */
  void setUnreachableHosts(Set<String> hosts);
}
