package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.proto.ProcessExit;

class ExitRecordTest {
  private final ProcessIdentity process = new ProcessIdentity(12, 34, ProcessIdentity.readBootId());
  private final Path directory;
  private final ExitRecord exitRecord;

  ExitRecordTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    this.exitRecord = new ExitRecord(directory, directory.resolve("vmstat"));
    setOomKillCount(9);
  }

  @Test
  void newDirectoryHasNoExit() {
    assertThat(exitRecord.readExit()).isEmpty();
  }

  @Test
  void exitIsInternalOnceMarkerIsEmptyOrDeleted() throws IOException {
    exitRecord.recordStart(process);
    assertThat(exitRecord.readExit())
        .contains(ProcessExit.newBuilder().setPid(12).setStartTicks(34).build());
    Files.writeString(exitRecord.getMarkerFile(), "");
    assertThat(isExitInternal()).isTrue();
    Files.delete(exitRecord.getMarkerFile());
    assertThat(isExitInternal()).isTrue();
  }

  @Test
  void onlyOomKillAfterLastRefreshIsInternal() throws IOException {
    exitRecord.recordStart(process);
    setOomKillCount(10);
    exitRecord.refreshRecord(process);
    assertThat(isExitInternal()).isFalse();
    setOomKillCount(11);
    assertThat(isExitInternal()).isTrue();
  }

  @Test
  void exitBeforeRebootIsExternal() throws IOException {
    exitRecord.recordStart(new ProcessIdentity(12, 34, "earlier-boot"));
    Files.writeString(exitRecord.getMarkerFile(), "");
    assertThat(isExitInternal()).isFalse();
  }

  @Test
  void truncatedOrDamagedRecordIsIgnored() throws IOException {
    exitRecord.recordStart(process);
    Path file = directory.resolve("lorvik-exit-record");
    byte[] content = Files.readAllBytes(file);
    Random random = new Random(1);
    for (int index = 0; index < content.length; index++) {
      Files.write(file, Arrays.copyOf(content, index));
      assertThat(exitRecord.readExit()).isEmpty();
      byte[] damaged = new byte[content.length];
      random.nextBytes(damaged);
      System.arraycopy(content, 0, damaged, 0, index);
      damaged[index] = (byte) 0xFF;
      Files.write(file, damaged);
      assertThat(exitRecord.readExit()).isEmpty();
    }
  }

  private boolean isExitInternal() {
    return exitRecord.readExit().orElseThrow().getIsInternal();
  }

  private void setOomKillCount(int count) throws IOException {
    Files.writeString(directory.resolve("vmstat"), "pgfree 1\noom_kill " + count + "\npgfault 2\n");
  }
}
