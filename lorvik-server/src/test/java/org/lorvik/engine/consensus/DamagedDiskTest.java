package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.process.RuntimeFixtures.TIMEOUT_SECONDS;
import static org.lorvik.engine.process.RuntimeFixtures.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.consensus.TestCluster.Member;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobSpec;

class DamagedDiskTest {
  /** An election sends one request to each of the two other members, so this spans several. */
  private static final int OBSERVED_VOTE_REQUEST_COUNT = 8;

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rolledBackMemberElectsNoLaggingMember(boolean isEmpty) throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(3);
      cluster.commitEntries(5);
      cluster.awaitConvergence();
      Member leader = cluster.awaitLeader();
      String laggingId = cluster.listOtherIds(leader).getFirst();
      String damagedId = cluster.listOtherIds(leader).getLast();
      // The copy is taken while the member runs, so no record of its restarts could reveal it.
      cluster.copyDirectory(damagedId, "copy");
      cluster.stopMember(laggingId);
      cluster.commitEntries(100);
      cluster.stopMembers();
      cluster.deleteDirectory(damagedId);
      if (!isEmpty) {
        cluster.copyDirectory("copy", damagedId);
      }

      cluster.startMember(damagedId);
      Member laggingMember = cluster.startMember(laggingId);
      waitUntil(
          "several elections have failed, or one has succeeded",
          () ->
              laggingMember.log().getRefusedCandidateCount() >= OBSERVED_VOTE_REQUEST_COUNT
                  || cluster.streamLeaders().findAny().isPresent());
      assertThat(cluster.streamLeaders()).isEmpty();
      assertThat(laggingMember.log().findCommitFailure()).isEmpty();

      cluster.startMember(leader.id());
      cluster.commitEntries(1);
      cluster.awaitConvergence();
    }
  }

  @Test
  void membersThatAllLackMarkedEntryNameRemedy() throws Exception {
    try (var cluster = new TestCluster(root)) {
      List<String> ids = List.of("c0", "c1", "c2");
      cluster.startMembers(3);
      cluster.commitEntries(1);
      cluster.stopMembers();
      for (String id : ids) {
        cluster.copyDirectory(id, id + "-backup");
        cluster.startMember(id);
      }
      cluster.commitEntries(5);
      cluster.stopMembers();
      for (String id : ids) {
        cluster.deleteDirectory(id);
        cluster.copyDirectory(id + "-backup", id);
        cluster.startMember(id);
      }

      String markDirectory = "file:/m/consensus/" + cluster.clusterId;
      ReplicatedLog log = cluster.getMember("c0").log();
      waitUntil(
          "c0 names the remedy",
          () -> log.findCommitFailure().orElse("").contains("delete " + markDirectory + " "));
      assertThat(cluster.streamLeaders()).isEmpty();

      cluster.stopMembers();
      cluster.volume.deleteRecursively(markDirectory);
      for (String id : ids) {
        cluster.startMember(id);
      }
      cluster.commitEntries(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 1000})
  void rolledBackMemberCatchesUpWithSameLeaderAndThenVotes(int snapshotInterval) throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.snapshotInterval = snapshotInterval;
      cluster.startMembers(3);
      cluster.commitEntries(3);
      cluster.awaitConvergence();
      Member leader = cluster.awaitLeader();
      String damagedId = cluster.listOtherIds(leader).getFirst();
      cluster.copyDirectory(damagedId, "copy");
      cluster.commitEntries(100);
      cluster.awaitConvergence();

      cluster.stopMember(damagedId);
      cluster.copyDirectory("copy", damagedId);
      cluster.startMember(damagedId);
      cluster.awaitConvergence();

      cluster.stopMember(damagedId);
      cluster.deleteDirectory(damagedId);
      cluster.startMember(damagedId);
      cluster.awaitConvergence();

      cluster.stopMember(leader.id());
      cluster.commitEntries(1);
      cluster.awaitConvergence();
    }
  }

  @Test
  void memberThatLostItsVoteElectsNoSecondLeaderInThatTerm() throws Exception {
    try (var cluster = new TestCluster(root)) {
      TestCluster.Vote vote = cluster.electLeaderAndDeleteVote();

      cluster.isUnwritable = _ -> false;
      cluster.startMember(vote.voterId());
      cluster.startMember("c2");
      assertThat(cluster.awaitLeader().state().lastTerm).isGreaterThan(vote.term());
    }
  }

  @Test
  void deletesPartialSnapshots() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(1);
      cluster.stopMembers();
      Path snapshots = cluster.listFiles("c0", "sm").getFirst();
      Path written = Files.createFile(snapshots.resolve("snapshot.1_8.tmp"));
      Path received = Files.createDirectories(snapshots.resolveSibling("tmp/snapshot-1"));
      cluster.startMember("c0");
      assertThat(written).doesNotExist();
      assertThat(received).doesNotExist();
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void restoresSnapshotAfterCrashBetweenTheRenamesOfAnInstallation() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.snapshotInterval = 8;
      cluster.startMembers(1);
      // Enough entries to purge the first log segment.
      cluster.commitEntries(100);
      cluster.stopMembers();
      Path snapshots = cluster.listFiles("c0", "sm").getFirst();
      Files.move(snapshots, snapshots.resolveSibling("sm.tmp20270101-000000_000"));

      cluster.startMember("c0");
      cluster.awaitConvergence();
    }
  }

  @Test
  void onlyIntactMemberRestoresTheOthers() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.snapshotInterval = 8;
      cluster.startMembers(3);
      cluster.commitEntries(20);
      Member leader = cluster.awaitLeader();
      cluster.stopMembers();
      for (String id : cluster.listOtherIds(leader)) {
        cluster.deleteDirectory(id);
      }

      cluster.startMembers(3);

      cluster.commitEntries(1);
      cluster.awaitConvergence();
    }
  }

  @Test
  void electsAndCommitsWithoutStorageOnlyWhileEveryMemberIsUp() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.isUnwritable = _ -> true;
      cluster.startMembers(3);
      cluster.commitEntries(1);
      cluster.awaitConvergence();
      cluster.isStorageDown = true;
      cluster.commitEntries(5);
      Member leader = cluster.awaitLeader();
      cluster.stopMember(cluster.listOtherIds(leader).getFirst());

      CompletableFuture<Void> write = leader.proposeTexts(List.of("on two disks"));
      long previousFailureCount = cluster.countFailedWrites(leader);
      waitUntil(
          "the leader has failed twice to write its mark",
          () -> write.isDone() || cluster.countFailedWrites(leader) >= previousFailureCount + 2);
      assertThat(write).isNotDone();
      cluster.isUnwritable = _ -> false;

      cluster.isStorageDown = false;
      write.get(TIMEOUT_SECONDS, SECONDS);
    }
  }

  @Test
  void singleMemberRefusesEmptyDiskEveryTime() throws Exception {
    try (var cluster = new TestCluster(root)) {
      // If a refused start appended an entry, a snapshot would soon pass the mark.
      cluster.snapshotInterval = 4;
      cluster.startMembers(1);
      cluster.commitEntries(2);
      cluster.stopMembers();
      cluster.deleteDirectory("c0");

      for (int attempt = 0; attempt < 8; attempt++) {
        assertThatThrownBy(() -> cluster.startMember("c0"))
            .hasMessageContaining("entry 2 was committed");
        cluster.stopMembers();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void marksSubmissionBeforeAcceptingIt(int memberCount) throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(memberCount);
      cluster.commitEntries(2);
      cluster.storageDelayMillis = 20;

      cluster.commitCommand(
          Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());

      String location = cluster.getMarkLocation(cluster.awaitLeader().id());
      var mark =
          ConsensusFile.decodeFile(
              location, ConsensusFile.MARK_MAGIC, cluster.volume.readFile(location));
      assertThat(mark.entry().getIndex()).isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void reportsUnmarkedSubmissionUntilOutageEnds() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(1);
      ReplicatedLog log = cluster.awaitLeader().log();
      assertThat(log.findMarkFailure(false)).isEmpty();
      cluster.isStorageDown = true;

      cluster.commitCommand(
          Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());

      assertThat(log.findMarkFailure(false)).isPresent();
      assertThat(log.findMarkFailure(true)).isPresent();
      cluster.isStorageDown = false;
      waitUntil("the mark is written", () -> log.findMarkFailure(false).isEmpty());
    }
  }

  @Test
  void singleMemberWaitsForStorage() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(1);
      cluster.commitEntries(2);
      cluster.stopMembers();
      cluster.isStorageDown = true;

      var start = new FutureTask<>(() -> cluster.startMember("c0"));
      Thread.ofPlatform().start(start);
      waitUntil("the mark was read twice", () -> cluster.failedReadCount.get() >= 2);
      assertThat(start).isNotDone();
      cluster.isStorageDown = false;

      start.get();
      cluster.commitEntries(1);
      cluster.awaitConvergence();
    }
  }

  @Test
  void startsAfterTornWrite() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.startMembers(1);
      cluster.commitEntries(3);
      cluster.stopMembers();
      Path segment = cluster.listFiles("c0", "log_inprogress.*").getFirst();
      byte[] content = Files.readAllBytes(segment);
      byte[] tornContent = Arrays.copyOf(content, content.length + 4096);
      // The length and the first field of an entry whose other bytes did not reach the disk.
      System.arraycopy(new byte[] {40, 8, 1}, 0, tornContent, content.length, 3);
      Files.write(segment, tornContent);

      for (int restart = 0; restart < 2; restart++) {
        cluster.startMember("c0");
        cluster.commitEntries(1);
        cluster.awaitConvergence();
        cluster.stopMembers();
      }
    }
  }

  @Test
  void namesCorruptSnapshot() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.snapshotInterval = 8;
      cluster.startMembers(1);
      // Enough entries to purge the first log segment.
      cluster.commitEntries(90);
      cluster.stopMembers();
      List<Path> snapshots = flipSnapshotBits(cluster);

      assertThatThrownBy(() -> cluster.startMember("c0"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(snapshots.getLast() + " is damaged");
    }
  }

  @Test
  void replaysCompleteLogInsteadOfCorruptSnapshot() throws Exception {
    try (var cluster = new TestCluster(root)) {
      cluster.snapshotInterval = 8;
      cluster.startMembers(1);
      cluster.commitEntries(10);
      cluster.stopMembers();
      assertThat(flipSnapshotBits(cluster)).isNotEmpty();

      assertThat(cluster.startMember("c0").state().hasRestoredSnapshot).isFalse();
      cluster.commitEntries(1);
      cluster.awaitConvergence();
    }
  }

  private static List<Path> flipSnapshotBits(TestCluster cluster) throws IOException {
    List<Path> snapshots = cluster.listFiles("c0", "snapshot\\.\\d+_\\d+");
    for (Path snapshot : snapshots) {
      byte[] content = Files.readAllBytes(snapshot);
      content[content.length / 2] ^= 1;
      Files.write(snapshot, content);
    }
    return snapshots;
  }
}
