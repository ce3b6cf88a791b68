package org.lorvik.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.storage.ReplicaHint;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;
import org.lorvik.storage.VerifiedOutput;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FavoredNodesTest {
  private static final List<String> HOSTS =
      List.of("127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6", "127.0.0.7");

  private final RoutingStorage routingStorage = new RoutingStorage();
  private MiniDFSCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path root) throws IOException {
    cluster =
        new MiniDFSCluster.Builder(new HdfsConfiguration(), root.toFile())
            .numDataNodes(HOSTS.size())
            .hosts(HOSTS.toArray(String[]::new))
            .racks(new String[] {"/a", "/a", "/a", "/b", "/b", "/b"})
            .build();
    cluster.waitActive();
    cluster
        .getFileSystem()
        .setPermission(new org.apache.hadoop.fs.Path("/"), new FsPermission("777"));
  }

  @AfterAll
  void stopCluster() {
    routingStorage.close();
    if (cluster != null) {
      cluster.shutdown();
    }
  }

  @Test
  void replicasFollowHint() throws IOException {
    for (int index = 0; index < HOSTS.size(); index++) {
      List<String> expectedHosts =
          List.of(HOSTS.get(index), HOSTS.get((index + 2) % 6), HOSTS.get((index + 4) % 6));
      assertThat(writeReplicas(routingStorage, expectedHosts)).hasSameElementsAs(expectedHosts);
    }
  }

  @Test
  void replicasSpanRacksDespiteHint() throws IOException {
    assertThat(writeReplicas(routingStorage, HOSTS.subList(0, 3)))
        .hasSize(3)
        .containsAnyElementsOf(HOSTS.subList(3, 6));
  }

  @Test
  void repeatedOrUnknownHostLosesNoReplica() throws IOException {
    assertThat(writeReplicas(routingStorage, List.of(HOSTS.get(0), HOSTS.get(0), "unknown")))
        .hasSize(3)
        .contains(HOSTS.get(0));
  }

  @Test
  void unreachableHostIsAvoidedDespiteHint() throws IOException {
    try (HdfsStorage storage = new HdfsStorage()) {
      storage.setUnreachableHosts(Set.of(HOSTS.get(3)));
      assertThat(writeReplicas(storage, HOSTS.subList(1, 4)))
          .hasSize(3)
          .containsAll(HOSTS.subList(1, 3))
          .doesNotContain(HOSTS.get(3));
    }
  }

  @Test
  void hintIsIgnoredIfWritersHaveFewDataNodes() throws IOException {
    ReplicaHint hint = new ReplicaHint(HOSTS.subList(1, 4), Set.copyOf(HOSTS.subList(0, 4)));
    assertThat(new FavoredNodes(cluster.getFileSystem()).selectNodes(hint)).isEmpty();
  }

  @Test
  void userWithoutDataNodeReportWritesAllReplicas() throws Exception {
    try (HdfsStorage storage = new HdfsStorage()) {
      PrivilegedExceptionAction<List<String>> write =
          () -> writeReplicas(storage, HOSTS.subList(1, 4));
      assertThat(UserGroupInformation.createRemoteUser("other").doAs(write)).hasSize(3);
    }
  }

  /** Returns the hosts that store the new file. */
  private List<String> writeReplicas(Storage storage, List<String> preferredHosts)
      throws IOException {
    String location = "hdfs://127.0.0.1:" + cluster.getNameNodePort() + "/file";
    try (StorageOutput output =
        new VerifiedOutput(storage, location, new ReplicaHint(preferredHosts, Set.copyOf(HOSTS)))) {
      output.write(1);
      output.commit();
    }
    // The DataNodes report their replicas asynchronously.
    cluster.triggerBlockReports();
    List<String> hosts =
        storage.countBytesByHost(location, 0, 1).keySet().stream().filter(HOSTS::contains).toList();
    storage.deleteRecursively(location);
    return hosts;
  }
}
