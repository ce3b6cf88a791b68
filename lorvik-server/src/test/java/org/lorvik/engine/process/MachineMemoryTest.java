package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MachineMemoryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "/, /a/b, a/b/memory.high",
    "/, /a/b, a/memory.max",
    "/, /a/b, a/memory.high",
    "/, /a/b, memory.max",
    "/, /, memory.high",
    "/pod, /pod/a/b, a/memory.max"
  })
  void findsSmallestLimitOfCgroupAndAncestors(String mountRoot, String cgroup, String limitFile)
      throws IOException {
    Path mountPoint = directory.resolve("hierarchy");
    Files.createDirectories(mountPoint.resolve("a/b"));
    Files.createDirectories(mountPoint.resolve("sibling"));
    Files.writeString(mountPoint.resolve("sibling/memory.max"), "1\n");
    Files.writeString(directory.resolve("memory.max"), "1\n");
    Files.writeString(mountPoint.resolve("a/b/memory.max"), "8192\n");
    Files.writeString(mountPoint.resolve("a/memory.max"), "max\n");
    Files.writeString(mountPoint.resolve(limitFile), "4096\n");
    Files.writeString(directory.resolve("cgroup"), "1:cpu:/sibling\n0::" + cgroup + "\n");
    Files.writeString(
        directory.resolve("mountinfo"),
        "1 0 0:1 / %s rw - ext4 /dev/a rw\n2 1 0:2 %s %s rw shared:9 - cgroup2 cgroup2 rw\n"
            .formatted(directory, mountRoot, mountPoint));

    assertThat(MachineMemory.readCgroupLimit(directory)).isEqualTo(4096);
  }

  @Test
  void processWithoutCgroupsHasNoLimit() {
    assertThat(MachineMemory.readCgroupLimit(directory)).isEqualTo(Long.MAX_VALUE);
  }
}
