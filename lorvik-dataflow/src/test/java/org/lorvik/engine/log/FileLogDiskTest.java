package org.lorvik.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLogDiskTest {
  @Test
  void manyFilesUseFewDescriptors(@TempDir Path directory) throws IOException {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long initialCount = system.getOpenFileDescriptorCount();
    FileLogDisk disk = new FileLogDisk(directory);
    List<LogDisk.LogFile> files = new ArrayList<>();
    for (int index = 0; index < 250; index++) {
      files.add(disk.acquireFile());
      files.getLast().writeBytes(1, MemorySegment.ofArray(new byte[] {(byte) index}));
      files.getLast().writeBytes(0, MemorySegment.ofArray(new byte[] {7}));
    }
    for (int index = 0; index < files.size(); index++) {
      byte[] content = new byte[2];
      files.get(index).readBytes(0, MemorySegment.ofArray(content));
      assertThat(content).containsExactly(7, index);
    }
    assertThat(system.getOpenFileDescriptorCount()).isLessThan(initialCount + 100);
    files.forEach(LogDisk.LogFile::releaseFile);
    disk.deleteUnusedFiles();
    assertThat(directory).isEmptyDirectory();
  }
}
