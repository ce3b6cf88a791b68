package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts a copy of a member's directory with other addresses and the same storage. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DuplicateMemberTest {
  @AutoClose private final TestCluster original;
  @AutoClose private final TestCluster copy;

  DuplicateMemberTest(@TempDir Path originalRoot, @TempDir Path copyRoot) {
    original = new TestCluster(originalRoot);
    copy = new TestCluster(copyRoot, original.volume);
  }

  @Test
  void refusesCopyOfOnlyMember() throws Exception {
    copyStoppedMember(1);
    original.startMembers(1);
    copy.awaitsClaimDeletion = true;

    assertThatThrownBy(() -> copy.startMember("c0"))
        .hasMessageContainingAll("already runs", original.getDirectory("c0").toString());
    original.commitEntries(1);
  }

  @Test
  void refusesCopyOfOneOfThreeMembers() throws Exception {
    copyStoppedMember(3);
    original.startMembers(3);
    copy.awaitsClaimDeletion = true;

    copy.startMember("c0");

    assertThat(copy.awaitFailure("c0")).hasStackTraceContaining("already runs");
    original.commitEntries(1);
    original.awaitConvergence();
  }

  @Test
  void startsCopyOfStoppedMember() throws Exception {
    copyStoppedMember(1);

    assertThat(copy.startMember("c0").state().getTexts()).isEqualTo(original.committedTexts);
  }

  @Test
  void endsMemberThatWasReplacedDuringPause() throws Exception {
    original.startMembers(1);

    original.volume.writeFile("file:/m/identities/locks/own/c0/owner", "host2".getBytes(UTF_8));

    assertThat(original.awaitFailure("c0")).hasStackTraceContaining("host2");
  }

  private void copyStoppedMember(int memberCount) throws Exception {
    original.startMembers(memberCount);
    original.commitEntries(2);
    original.awaitConvergence();
    original.stopMembers();
    original.copyDirectory("c0", copy.getDirectory("c0").toString());
    copy.assignAddresses(memberCount);
  }
}
