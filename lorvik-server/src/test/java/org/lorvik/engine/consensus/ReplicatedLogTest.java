package org.lorvik.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.process.RuntimeFixtures.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.consensus.TestCluster.Member;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.protocol.NotLeaderException;
import org.lorvik.engine.protocol.ProductVersion;

class ReplicatedLogTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void keepsOrderedCommandsAcrossClusterRestart(int memberCount) throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.snapshotInterval = 8;
      cluster.startMembers(memberCount);
      cluster.commitEntries(20);
      Member leader = cluster.awaitLeader();
      List<String> texts = IntStream.range(0, 500).mapToObj(index -> "text " + index).toList();
      for (String text : texts) {
        var _ = leader.proposeTexts(List.of(text));
      }
      cluster.committedTexts.addAll(texts);
      cluster.awaitConvergence();
      leader.confirmLeadership().join();

      cluster.stopMembers();
      cluster.startMembers(memberCount);

      assertThat(cluster.awaitLeader().state().getTexts()).isEqualTo(cluster.committedTexts);
      assertThat(cluster.awaitLeader().state().hasRestoredSnapshot).isTrue();
      cluster.commitEntries(1);
      cluster.awaitConvergence();
    }
  }

  @Test
  void failsOverAndInstallsSnapshotOnLaggingMember() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.snapshotInterval = 8;
      cluster.startMembers(3);
      cluster.commitEntries(2);
      String firstId = cluster.awaitLeader().id();
      cluster.stopMember(firstId);
      Member leader = cluster.awaitLeader();
      assertThat(leader.state().getTexts()).isEqualTo(cluster.committedTexts);
      long pid = ProcessHandle.current().pid();
      List<MemberStatus> expectedStatuses =
          List.of(
              new MemberStatus(firstId, pid, false, false, ProductVersion.CURRENT),
              new MemberStatus(leader.id(), pid, true, true, ProductVersion.CURRENT));
      waitUntil(
          "the status is known", () -> leader.log().listMembers().containsAll(expectedStatuses));
      for (int index = 0; index < 40; index++) {
        cluster.commitTexts(leader, List.of(index + "x".repeat(1000)));
      }

      Member restarted = cluster.startMember(firstId);

      cluster.awaitConvergence();
      assertThat(restarted.state().hasRestoredSnapshot).isTrue();
      assertThatThrownBy(restarted.confirmLeadership()::join)
          .hasCauseInstanceOf(NotLeaderException.class);
      cluster.stopMembers();
      assertThat(cluster.listFiles(leader.id(), "log_.*")).hasSizeLessThan(12);
      assertThat(cluster.listFiles(leader.id(), "snapshot\\.\\d+_\\d+")).hasSize(2);
    }
  }

  @Test
  void electsLeaderWhenReadingTheMarksOutlastsTheElectionTimeout() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.storageDelayMillis = 400;
      cluster.startMembers(3);
      cluster.commitEntries(1);
      cluster.awaitConvergence();
    }
  }

  @Test
  void leaderWithoutQuorumAnswersNothing() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(3);
      cluster.commitEntries(1);
      Member leader = cluster.awaitLeader();
      leader.confirmLeadership().join();
      cluster.stopMembers(cluster.listOtherIds(leader));

      CompletableFuture<Void> read = leader.confirmLeadership();
      CompletableFuture<Void> write = leader.proposeTexts(List.of("without a quorum"));

      assertThatThrownBy(read::join).hasCauseInstanceOf(NotLeaderException.class);
      assertThat(write).isNotDone();
      assertThat(leader.state().isLeader).isFalse();
    }
  }

  @Test
  void replicatesCommandsOfMaximumSize() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(3);
      cluster.commitTexts(
          cluster.awaitLeader(), List.of("a".repeat(64 << 20), "b".repeat(2 << 20)));
      cluster.awaitConvergence();
    }
  }

  @Test
  void idleLeaderKeepsLeadership() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(3);
      Member leader = cluster.awaitLeader();
      long term = leader.state().lastTerm;
      long endNanos = System.nanoTime() + LocalServer.MAX_ELECTION_TIMEOUT_MILLIS * 2_500_000;

      waitUntil(
          "every follower answers a heartbeat of the same term, sent after 2.5 election timeouts",
          () -> leader.log().isAcknowledgedAfter(term, endNanos));

      assertThat(cluster.awaitLeader().state().lastTerm).isEqualTo(term);
    }
  }

  @Test
  void refusesDirectoryOfOtherMembers() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(1);
      cluster.commitEntries(1);
      cluster.stopMembers();

      assertThatThrownBy(() -> cluster.startMembers(3))
          .hasMessageContaining("[c0], but [c0, c1, c2]");
    }
  }
}
