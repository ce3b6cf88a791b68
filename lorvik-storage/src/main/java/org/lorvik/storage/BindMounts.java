package org.lorvik.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Gives a file that several mounts expose one name: that below the mount that exposes the most. */
final class BindMounts {
  /**
   * The directory {@code root} of {@code device} appears at {@code location}. Neither ends in /.
   */
  private record Mount(String device, String root, String location) {}

  private BindMounts() {}

  /**
   * Returns the name of {@code location}, which has no symbolic links. {@code mountTable} has the
   * format of {@code /proc/self/mountinfo}.
   */
  static String resolveLocation(Path mountTable, String location) throws IOException {
    List<Mount> mounts =
        MountGuard.readTable(mountTable).stream().map(BindMounts::parseMount).toList();
    Mount mount = findMount(mounts, location).orElse(null);
    if (mount == null) {
      return location;
    }
    String path = mount.root + location.substring(mount.location.length());
    List<Mount> candidates =
        mounts.stream()
            .filter(
                other -> other.device.equals(mount.device) && Locations.isWithin(path, other.root))
            .sorted(Comparator.comparing(Mount::root).thenComparing(Mount::location))
            .toList();
    for (Mount candidate : candidates) {
      String alias = candidate.location + path.substring(candidate.root.length());
      // Another mount may hide the alias.
      if (findMount(mounts, alias).orElseThrow().equals(candidate)) {
        return alias;
      }
    }
    return location;
  }

  /** Of several mounts on one directory, the last is visible. */
  private static Optional<Mount> findMount(List<Mount> mounts, String location) {
    return mounts.stream()
        .filter(mount -> Locations.isWithin(location, mount.location))
        .reduce((first, next) -> first.location.length() > next.location.length() ? first : next);
  }

  private static Mount parseMount(String line) {
    List<String> fields = List.of(line.split(" ", -1));
    int typeIndex = fields.indexOf("-") + 1;
    String source = fields.get(typeIndex + 1);
    // NFS reports every root as /, and has the directory in its source, HOST:PATH.
    String root =
        fields.get(typeIndex).matches("nfs4?")
            ? source.substring(source.indexOf(":/") + 1)
            : fields.get(3);
    return new Mount(fields.get(2), parsePath(root), "file:" + parsePath(fields.get(4)));
  }

  private static String parsePath(String field) {
    return (field.endsWith("/") ? field.substring(0, field.length() - 1) : field)
        .translateEscapes();
  }
}
