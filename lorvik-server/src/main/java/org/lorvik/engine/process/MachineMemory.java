package org.lorvik.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Measures the memory that the machine and the process's cgroups allow. */
public final class MachineMemory {
  private static final String CGROUP_V2_PREFIX = "0::";
  // The columns of /proc/self/mountinfo.
  private static final int ROOT_COLUMN = 3;
  private static final int MOUNT_POINT_COLUMN = 4;

  private MachineMemory() {}

  public static long measureTotalBytes() {
    return Math.min(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        readCgroupLimit(Path.of("/proc/self")));
  }

  /**
   * Returns the maximum heap. HotSpot's default ignores {@code memory.high}, so it counts only with
   * its share of {@link #measureTotalBytes}.
   */
  public static long measureHeapBytes() {
    var hotSpot = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (hotSpot.getVMOption("MaxHeapSize").getOrigin() != VMOption.Origin.ERGONOMIC) {
      return heapBytes;
    }
    double percent = Double.parseDouble(hotSpot.getVMOption("MaxRAMPercentage").getValue());
    return Math.min(heapBytes, (long) (measureTotalBytes() * percent / 100));
  }

  /**
   * Returns the smallest {@code memory.max} or {@code memory.high} of a process's cgroup and its
   * visible ancestors, or {@code Long.MAX_VALUE}. Of cgroup v2, the JDK reads only the leaf's
   * {@code memory.max}.
   */
  static long readCgroupLimit(Path processDirectory) {
    long limitBytes = Long.MAX_VALUE;
    for (String line : readLines(processDirectory.resolve("cgroup"))) {
      if (line.startsWith(CGROUP_V2_PREFIX)) {
        Path cgroup = Path.of(line.substring(CGROUP_V2_PREFIX.length()));
        for (String mount : readLines(processDirectory.resolve("mountinfo"))) {
          if (mount.contains(" - cgroup2 ")) {
            limitBytes = Math.min(limitBytes, readMountLimit(cgroup, mount.split(" ", -1)));
          }
        }
      }
    }
    return limitBytes;
  }

  private static long readMountLimit(Path leaf, String[] mountColumns) {
    Path root = Path.of(mountColumns[ROOT_COLUMN]);
    long limitBytes = Long.MAX_VALUE;
    for (Path cgroup = leaf;
        cgroup != null && cgroup.startsWith(root);
        cgroup = cgroup.getParent()) {
      Path directory = Path.of(mountColumns[MOUNT_POINT_COLUMN]).resolve(root.relativize(cgroup));
      for (String name : List.of("memory.max", "memory.high")) {
        for (String value : readLines(directory.resolve(name))) {
          limitBytes =
              value.equals("max") ? limitBytes : Math.min(limitBytes, Long.parseLong(value));
        }
      }
    }
    return limitBytes;
  }

  private static List<String> readLines(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8).lines().toList();
    } catch (IOException _) {
      // The root cgroup and those without the memory controller have no limit files.
      return List.of();
    }
  }
}
