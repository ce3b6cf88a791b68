package org.lorvik.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts members from the files that a full disk leaves. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullDiskTest {
  @AutoClose private final TestCluster cluster;

  FullDiskTest(@TempDir Path root) {
    cluster = new TestCluster(root);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void startsWithEmptyMetadata(int memberCount) throws Exception {
    cluster.startMembers(memberCount);
    cluster.commitEntries(3);
    long term = cluster.awaitLeader().state().lastTerm;
    cluster.stopMembers();
    for (String id : cluster.addressesById.keySet()) {
      truncateFiles(id, "raft-meta.*");
    }

    cluster.startMembers(memberCount);

    assertThat(cluster.awaitLeader().state().lastTerm).isGreaterThan(term);
    cluster.awaitConvergence();
  }

  @Test
  void deletesEmptySnapshotWhoseEntriesAreInTheLog() throws Exception {
    storeEntries(1000, 10);
    Path snapshot =
        Files.createFile(cluster.listFiles("c0", "sm").getFirst().resolve("snapshot.1_8"));

    cluster.startMember("c0");

    cluster.awaitConvergence();
    assertThat(snapshot).doesNotExist();
  }

  @Test
  void rewritesEmptyDigestFiles() throws Exception {
    storeEntries(8, 100);
    truncateFiles("c0", ".*\\.md5");

    assertThat(cluster.startMember("c0").state().hasRestoredSnapshot).isTrue();
    cluster.awaitConvergence();
  }

  @Test
  void refusesPurgedLogWithoutSnapshot() throws Exception {
    storeEntries(8, 100);
    for (Path path : cluster.listFiles("c0", "snapshot.*")) {
      Files.delete(path);
    }

    assertThatThrownBy(() -> cluster.startMember("c0"))
        .hasMessageContaining("sm has the entries 0 to");
  }

  @Test
  void reportsFullDiskBeforeStoringTerm() throws Exception {
    cluster.startMembers(3);
    cluster.commitEntries(1);
    cluster.awaitConvergence();
    TestCluster.Member leader = cluster.awaitLeader();
    String id = cluster.listOtherIds(leader).getFirst();
    Files.createSymbolicLink(
        cluster.getDirectory(id).resolve("write-probe.tmp"), Path.of("/dev/full"));

    cluster.stopMember(leader.id());

    assertThat(cluster.awaitFailure(id))
        .hasStackTraceContaining("cannot write to " + cluster.getDirectory(id));
  }

  private void storeEntries(int snapshotInterval, int entryCount) throws Exception {
    cluster.snapshotInterval = snapshotInterval;
    cluster.startMembers(1);
    cluster.commitEntries(entryCount);
    cluster.stopMembers();
  }

  private void truncateFiles(String id, String namePattern) throws IOException {
    assertThat(cluster.listFiles(id, namePattern))
        .isNotEmpty()
        .allSatisfy(path -> Files.write(path, new byte[0]));
  }
}
