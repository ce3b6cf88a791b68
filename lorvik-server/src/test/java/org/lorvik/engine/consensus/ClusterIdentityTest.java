package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.process.RuntimeFixtures.TIMEOUT_SECONDS;
import static org.lorvik.engine.process.RuntimeFixtures.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.consensus.TestCluster.Member;
import org.lorvik.engine.proto.Command;

/** Starts members with absent storage, and with directories of other clusters and releases. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterIdentityTest {
  @AutoClose private final TestCluster cluster;

  ClusterIdentityTest(@TempDir Path root) {
    cluster = new TestCluster(root);
  }

  @Test
  void emptyMemberNeitherJoinsNorWritesBelowEmptyMountPoint() throws Exception {
    cluster.startMembers(3);
    cluster.commitEntries(1);
    cluster.awaitConvergence();
    cluster.stopMembers();
    cluster.deleteDirectory("c1");
    cluster.isUnmounted = true;

    cluster.startMember("c0");
    cluster.startMember("c1");
    waitUntil(
        "the members have retried, or one leads",
        () ->
            cluster.unmountedCallCount.get() > 40 || cluster.streamLeaders().findAny().isPresent());

    assertThat(cluster.streamLeaders()).isEmpty();
    assertThat(cluster.mountPoint.listDirectory("file:/m")).isEmpty();
    cluster.isUnmounted = false;
    cluster.awaitConvergence();
  }

  @Test
  void markBelowEmptyMountPointProtectsNoEntry() throws Exception {
    Member leader = cluster.startQuorum();
    cluster.isUnmounted = true;

    CompletableFuture<Void> write = leader.proposeTexts(List.of("on two disks"));
    waitUntil(
        "the write fails or ends",
        () -> write.isDone() || leader.log().findCommitFailure().isPresent());

    assertThat(write).isNotDone();
    cluster.isUnmounted = false;
    write.get(TIMEOUT_SECONDS, SECONDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesDirectoryOfAnotherCluster(boolean isFromEarlierRelease) throws Exception {
    cluster.clusterId = "retired";
    initializeCluster(isFromEarlierRelease);
    cluster.copyDirectory("c0", "retired");
    cluster.deleteDirectory("c0");
    cluster.clusterId = "own";
    initializeCluster(false);
    cluster.copyDirectory("retired", "c0");

    assertThatThrownBy(() -> cluster.startMember("c0"))
        .hasMessageContainingAll(cluster.getDirectory("c0") + " belongs to", "retired");
  }

  @Test
  void adoptsDirectoryOfEarlierRelease() throws Exception {
    initializeCluster(true);

    cluster.startMember("c0");

    assertThat(cluster.getDirectory("c0").resolve("cluster-id")).hasContent("own");
    assertThat(cluster.volume.readFile("file:/m/identities/own"))
        .asString()
        .isEqualTo("cluster-own");
  }

  @Test
  void keepsLogInDirectoryWithCommaAndVariable(@TempDir Path parent) throws Exception {
    try (var other = new TestCluster(parent.resolve("a,${user.name}"))) {
      other.startMembers(1);
      assertThat(other.listFiles("c0", "log_inprogress_0")).hasSize(1);
    }
  }

  private void initializeCluster(boolean isFromEarlierRelease) throws Exception {
    String name = "cluster-" + cluster.clusterId;
    cluster.startMembers(1);
    cluster.volume.writeFile("file:/m/" + name + "/nonce", new byte[1]);
    cluster.commitCommand(Command.newBuilder().setInitializeCluster(name).build());
    cluster.stopMembers();
    if (isFromEarlierRelease) {
      Files.delete(cluster.getDirectory("c0").resolve("cluster-id"));
      cluster.volume.deleteRecursively("file:/m/identities");
    }
  }
}
