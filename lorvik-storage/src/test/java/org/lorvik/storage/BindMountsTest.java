package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BindMountsTest {
  private static final String TABLE =
      """
      2 1 8:1 /data/graphs /my\\040graphs rw shared:1 - ext4 /dev/sda1 rw
      1 0 8:1 / / rw - ext4 /dev/sda1 rw
      3 1 8:2 /volume /outer rw - ext4 /dev/sda2 rw
      4 1 8:2 /volume/child /inner rw - ext4 /dev/sda2 rw
      5 1 8:2 /volume2 /sibling rw - ext4 /dev/sda2 rw
      6 1 8:1 /hidden/data /visible rw - ext4 /dev/sda1 rw
      7 1 0:7 / /hidden rw - tmpfs tmpfs rw
      8 1 0:8 / /first rw - nfs4 server:/export/first rw
      9 1 0:8 / /second rw - nfs4 server:/export/second rw
      10 1 0:8 / /third rw - nfs4 server:/export/first/child rw
      11 1 8:1 /lower /stacked rw - ext4 /dev/sda1 rw
      12 11 8:1 /upper /stacked rw - ext4 /dev/sda1 rw
      """;

  @ParameterizedTest
  @CsvSource({
    "/my graphs/web, /data/graphs/web",
    "/my graphs2, /my graphs2",
    "/inner, /outer/child",
    "/sibling/web, /sibling/web",
    "/visible/web, /visible/web",
    "/second/web, /second/web",
    "/third/web, /first/child/web",
    "/stacked/web, /upper/web"
  })
  void resolvesToWidestVisibleMount(String path, String expectedPath, @TempDir Path directory)
      throws IOException {
    Path table = Files.writeString(directory.resolve("mountinfo"), TABLE);
    assertThat(BindMounts.resolveLocation(table, "file:" + path)).isEqualTo("file:" + expectedPath);
  }

  @ParameterizedTest
  @CsvSource({
    "/gone, server:/export, true",
    "/gone, server:/export/second/child, true",
    "/gone, '', true",
    "/gone, server:/export/fourth, false",
    "/second, server:/export/second, false"
  })
  void findsRemainingMountOfSource(
      String path, String source, boolean expected, @TempDir Path directory) throws IOException {
    Path table = Files.writeString(directory.resolve("mountinfo"), TABLE);
    String mountPoint = new MountPoint("file:" + path, source).encodeText();

    assertThat(BindMounts.mayHaveOtherMount(table, List.of(mountPoint))).isEqualTo(expected);
  }
}
