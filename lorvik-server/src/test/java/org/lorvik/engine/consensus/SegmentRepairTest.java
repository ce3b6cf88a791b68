package org.lorvik.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts members from segments whose rename, truncation or deletion was lost. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SegmentRepairTest {
  @AutoClose private final TestCluster cluster;

  SegmentRepairTest(@TempDir Path root) {
    cluster = new TestCluster(root);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void closesSegmentWhoseRenameWasLost(int segmentIndex) throws Exception {
    for (int term = 0; term < 3; term++) {
      runCluster(1, 2);
    }
    Path segment = cluster.listFiles("c0", "log_\\d+-\\d+").get(segmentIndex);
    String openName = segment.getFileName().toString().replaceAll("(\\d+)-\\d+", "inprogress_$1");
    Files.move(segment, segment.resolveSibling(openName));

    runCluster(1, 1);
    runCluster(1, 1);
  }

  @Test
  void deletesSegmentWhosePurgeWasLost() throws Exception {
    cluster.snapshotInterval = 8;
    runCluster(1, 2);
    cluster.copyDirectory("c0", "copy");
    runCluster(1, 150);
    restoreSegments();

    runCluster(1, 1);
  }

  @Test
  void deletesLogThatEndsBeforeReceivedSnapshot() throws Exception {
    cluster.snapshotInterval = 8;
    runCluster(3, 2);
    cluster.copyDirectory("c0", "copy");
    runCluster(3, 30);
    for (Path segment : cluster.listFiles("c0", "log_.*")) {
      Files.delete(segment);
    }
    restoreSegments();
    // A further snapshot from the leader would purge the old segments.
    cluster.snapshotInterval = 1000;

    runCluster(3, 1);
  }

  @Test
  void discardsOverlappingEntriesAfterLostTruncation() throws Exception {
    runCluster(3, 2);
    for (String id : cluster.addressesById.keySet()) {
      cluster.copyDirectory(id, "prefix-" + id);
    }
    // The copy gets entries that the cluster then replaces, in segments with other bounds.
    runCluster(3, 6);
    cluster.copyDirectory("c0", "copy");
    for (String id : cluster.addressesById.keySet()) {
      cluster.copyDirectory("prefix-" + id, id);
    }
    cluster.volume.deleteRecursively("file:/m/consensus");
    cluster.committedTexts.subList(2, 8).clear();
    runCluster(3, 1);
    runCluster(3, 1);
    restoreSegments();

    runCluster(3, 1);
  }

  private void restoreSegments() throws IOException {
    Path directory = cluster.listFiles("c0", "current").getFirst();
    assertThat(cluster.listFiles("copy", "log_.*"))
        .isNotEmpty()
        .allSatisfy(
            path -> Files.write(directory.resolve(path.getFileName()), Files.readAllBytes(path)));
  }

  /** Fails unless every member has all earlier commands and {@code entryCount} new ones. */
  private void runCluster(int memberCount, int entryCount) throws Exception {
    cluster.startMembers(memberCount);
    cluster.commitEntries(entryCount);
    cluster.awaitConvergence();
    cluster.stopMembers();
  }
}
