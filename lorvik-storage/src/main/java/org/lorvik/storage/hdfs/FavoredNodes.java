package org.lorvik.storage.hdfs;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.lorvik.storage.ReplicaHint;

/**
 * Translates a {@link ReplicaHint} into DataNodes of one file system. The NameNode still applies
 * its rules for racks, free space and stale nodes. See journal/output-replicas.md. Thread-safe.
 */
final class FavoredNodes {
  private static final long REPORT_LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

  /** With a smaller share, hints would load the writers more than random replicas do. */
  private static final double MIN_WRITER_NODE_SHARE = 0.75;

  private final DistributedFileSystem fileSystem;
  private final ReentrantLock reportLock = new ReentrantLock();
  private List<DatanodeInfo> liveNodes = List.of();
  private long reportExpiryNanos = System.nanoTime();
  private boolean isReportRefused;

  FavoredNodes(DistributedFileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns an empty list if the NameNode should choose all replicas. */
  List<InetSocketAddress> selectNodes(ReplicaHint hint) throws IOException {
    return hint.writerHosts().size() <= hint.replicaHosts().size()
        ? List.of()
        : selectNodes(hint, listLiveNodes());
  }

  static List<InetSocketAddress> selectNodes(ReplicaHint hint, List<DatanodeInfo> nodes) {
    Map<String, DatanodeInfo> nodesByHost = new HashMap<>();
    for (DatanodeInfo node : nodes) {
      nodesByHost.put(node.getHostName(), node);
      nodesByHost.put(node.getIpAddr(), node);
    }
    nodesByHost.keySet().retainAll(hint.writerHosts());
    if (nodesByHost.values().stream().distinct().count() < MIN_WRITER_NODE_SHARE * nodes.size()) {
      return List.of();
    }
    return hint.replicaHosts().stream()
        .map(nodesByHost::get)
        .filter(Objects::nonNull)
        .distinct()
        // Hadoop would look up the name of a resolved address.
        .map(node -> InetSocketAddress.createUnresolved(node.getIpAddr(), node.getXferPort()))
        .toList();
  }

  /** Returns an empty list unless this process is the HDFS superuser. */
  private List<DatanodeInfo> listLiveNodes() throws IOException {
    try {
      // The end of an epoch interrupts its writes.
      reportLock.lockInterruptibly();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return List.of();
    }
    try {
      if (!isReportRefused && System.nanoTime() - reportExpiryNanos >= 0) {
        // After a failure, the waiting threads do not each wait for another timeout.
        reportExpiryNanos = System.nanoTime() + REPORT_LIFETIME_NANOS;
        liveNodes = List.of();
        liveNodes = List.of(fileSystem.getDataNodeStats(DatanodeReportType.LIVE));
      }
    } catch (RemoteException exception) {
      // Any other cause that matters also fails the file's creation.
      isReportRefused = exception.getClassName().equals(AccessControlException.class.getName());
    } finally {
      reportLock.unlock();
    }
    return liveNodes;
  }
}
