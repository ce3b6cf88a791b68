package org.lorvik.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.lorvik.storage.MountTable.Mount;

/** Gives a file that several mounts expose one name: that below the mount that exposes the most. */
final class BindMounts {
  private BindMounts() {}

  /**
   * Returns the name of {@code location}, which has no symbolic links. {@code mountTable} has the
   * format of {@code /proc/self/mountinfo}.
   */
  static String resolveLocation(Path mountTable, String location) throws IOException {
    MountTable table = MountTable.readTable(mountTable);
    Mount mount = table.findMount(location).orElse(null);
    if (mount == null) {
      return location;
    }
    String path = mount.root() + location.substring(mount.location().length());
    List<Mount> candidates =
        table.mounts().stream()
            .filter(
                other ->
                    other.device().equals(mount.device()) && Locations.isWithin(path, other.root()))
            .sorted(Comparator.comparing(Mount::root).thenComparing(Mount::location))
            .toList();
    for (Mount candidate : candidates) {
      String alias = candidate.location() + path.substring(candidate.root().length());
      // Another mount may hide the alias.
      if (table.findMount(alias).orElseThrow().equals(candidate)) {
        return alias;
      }
    }
    return location;
  }

  /**
   * Returns whether the innermost of {@code mountPoints} has an unknown source, or one that
   * overlaps the source of a mount at another location.
   */
  static boolean mayHaveOtherMount(Path mountTable, List<String> mountPoints) throws IOException {
    String location = MountPoint.findInnermostLocation(mountPoints);
    List<String> sources =
        mountPoints.stream()
            .map(MountPoint::parseText)
            .filter(known -> known.location().equals(location) && !known.source().isEmpty())
            .map(MountPoint::source)
            .toList();
    if (sources.isEmpty()) {
      return !mountPoints.isEmpty();
    }
    return MountTable.readTable(mountTable).mounts().stream()
        .filter(mount -> !mount.location().equals(location))
        .map(Mount::source)
        .anyMatch(
            other ->
                sources.stream()
                    .anyMatch(
                        source ->
                            Locations.isWithin(other, source)
                                || Locations.isWithin(source, other)));
  }
}
