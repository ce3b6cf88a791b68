package org.lorvik.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads the mount points that a machine declares in fstab, systemd units and automounter maps.
 *
 * @param root the directory that has the machine's {@code etc}, {@code run} and {@code usr}
 */
record MountDeclarations(Path root) {
  // In the order of their precedence.
  private static final List<String> LOCAL_UNIT_DIRECTORIES =
      List.of(
          "/etc/systemd/system.control",
          "/run/systemd/system.control",
          "/run/systemd/transient",
          "/run/systemd/generator.early",
          "/etc/systemd/system",
          "/run/systemd/system",
          "/run/systemd/generator",
          "/usr/local/lib/systemd/system");
  private static final List<String> VENDOR_UNIT_DIRECTORIES =
      List.of("/usr/lib/systemd/system", "/lib/systemd/system");
  private static final Pattern UNIT_SETTING = Pattern.compile("(\\w+)\\s*=\\s*(.*)");
  private static final Pattern FIELD = Pattern.compile("(?:\"[^\"]*\"|\\\\.|[^\\s\"\\\\])+");
  private static final Pattern MAP_NAME = Pattern.compile("(?:(\\w+)(?:,\\w+)?:)?(.*)");
  private static final Pattern KERNEL_PATH = Pattern.compile("/(dev|proc|sys)(/.*)?");
  private static final Pattern LOCAL_TYPE =
      Pattern.compile("|auto|btrfs|ext[234]|f2fs|none|overlay|tmpfs|vfat|xfs|zfs");

  /**
   * A declared mount point.
   *
   * @param path absolute, with unresolved links
   * @param isShare false for a local file system
   * @param source a device, a share or the directory of a bind
   */
  record Declaration(String path, boolean isShare, String source, List<String> options) {
    Declaration(String path, boolean isShare) {
      this(path, isShare, "", List.of());
    }

    /** Returns whether {@code mount} shows the declared Btrfs subvolume or bound directory. */
    boolean matchesMount(MountTable table, MountTable.Mount mount) {
      return isBind(options)
          ? table.isBindOf("file:" + source, mount)
          : options.stream()
              .filter(option -> option.startsWith("subvol=") || option.startsWith("subvolid="))
              .map(option -> MountTable.parsePath(option.replaceFirst("^subvol=/*", "subvol=/")))
              .anyMatch(mount::hasOption);
    }
  }

  private static boolean isBind(List<String> options) {
    return options.contains("bind") || options.contains("rbind");
  }

  /** Omits the files that this process may not read. */
  List<Declaration> readDeclarations() {
    List<Declaration> declarations = new ArrayList<>();
    readFstab(declarations);
    readUnits(declarations);
    listMasterMaps().forEach(map -> readMasterMap(map, declarations));
    declarations.removeIf(
        each -> !each.path.startsWith("/") || KERNEL_PATH.matcher(each.path).matches());
    return declarations;
  }

  private void readFstab(List<Declaration> declarations) {
    for (String line : readLines("/etc/fstab")) {
      String[] fields = line.split("[ \t]+", -1);
      if (fields.length >= 2) {
        addMount(
            MountTable.parsePath(fields[0]),
            MountTable.parsePath(fields[1]),
            fields.length > 2 ? fields[2] : "",
            fields.length > 3 ? fields[3] : "",
            declarations);
      }
    }
  }

  private static void addMount(
      String source, String path, String type, String options, List<Declaration> declarations) {
    List<String> optionList = List.of(options.split(",", -1));
    // A bind of a directory onto itself shows the same files whether it is mounted or not.
    boolean isSelfBind = source.equals(path) && isBind(optionList);
    if (!isSelfBind && !type.equals("swap")) {
      declarations.add(
          new Declaration(
              path,
              !LOCAL_TYPE.matcher(type).matches() || optionList.contains("_netdev"),
              source,
              optionList));
    }
  }

  /** An earlier directory overrides a later one, and a masked unit is a link to an empty file. */
  private void readUnits(List<Declaration> declarations) {
    Set<String> unitNames = new HashSet<>();
    for (String directory :
        Stream.concat(LOCAL_UNIT_DIRECTORIES.stream(), VENDOR_UNIT_DIRECTORIES.stream()).toList()) {
      for (String name :
          listNames(directory, name -> name.endsWith(".mount") || name.endsWith(".automount"))) {
        if (unitNames.add(name)) {
          List<String> lines = readJoinedLines(directory + "/" + name);
          String type = findSetting(lines, "Type");
          // Distributions ship a tmp.mount, which many machines and all containers never start.
          if (!lines.isEmpty()
              && !(type.equals("tmpfs") && VENDOR_UNIT_DIRECTORIES.contains(directory))) {
            addMount(
                findSetting(lines, "What"),
                decodeUnitPath(name),
                type,
                findSetting(lines, "Options"),
                declarations);
          }
        }
      }
    }
  }

  /** systemd refuses a unit whose name is not its escaped mount point. */
  private static String decodeUnitPath(String name) {
    String path = "/" + name.substring(0, name.lastIndexOf('.')).replace('-', '/');
    return URLDecoder.decode(
        path.replace("%", "%25").replace("+", "%2B").replaceAll("\\\\x(\\p{XDigit}{2})", "%$1"),
        UTF_8);
  }

  private static String findSetting(List<String> lines, String key) {
    return lines.stream()
        .filter(line -> line.regionMatches(/* ignoreCase= */ true, 0, key, 0, key.length()))
        .map(UNIT_SETTING::matcher)
        .filter(setting -> setting.matches() && setting.group(1).equalsIgnoreCase(key))
        .map(setting -> setting.group(2).replace("\"", ""))
        .reduce("", (_, last) -> last);
  }

  private List<String> listMasterMaps() {
    String configuredMap = findSetting(readLines("/etc/autofs.conf"), "master_map_name");
    return configuredMap.isEmpty()
        ? List.of("auto.master", "/etc/autofs/auto.master")
        : List.of(configuredMap);
  }

  /** A line is {@code MOUNT_POINT MAP}, where {@code /-} selects a direct map, or {@code +MAP}. */
  private void readMasterMap(String map, List<Declaration> declarations) {
    Set<String> disabledPaths = new HashSet<>();
    for (List<String> fields : readMapEntries(map, new HashSet<>())) {
      String path = fields.getFirst().replaceFirst("(?<=.)/+$", "");
      String childMap = fields.size() > 1 ? fields.get(1) : "";
      if (childMap.equals("-null")) {
        disabledPaths.add(path);
      } else if (!disabledPaths.remove(path)) {
        boolean isDirect = path.equals("/-");
        if (!isDirect) {
          declarations.add(new Declaration(path, true));
        }
        // The automounter runs an executable indirect map, instead of reading it.
        if (isDirect
            || listMapFiles(childMap).stream().noneMatch(file -> getFile(file).canExecute())) {
          readMapEntries(childMap, new HashSet<>()).stream()
              .filter(entry -> !entry.getFirst().equals("*"))
              .forEach(entry -> addMapEntry(isDirect ? "" : path + "/", entry, declarations));
        }
      }
    }
  }

  /** The fields that start with a slash are the offsets of a multi-mount below its key. */
  private static void addMapEntry(
      String prefix, List<String> entry, List<Declaration> declarations) {
    List<String> fields = entry.stream().skip(1).filter(field -> !field.startsWith("-")).toList();
    String path = prefix + entry.getFirst();
    if (fields.isEmpty() || !fields.getFirst().startsWith("/")) {
      declarations.add(new Declaration(path, true));
    }
    fields.stream()
        .filter(field -> field.startsWith("/"))
        .forEach(offset -> declarations.add(new Declaration(path + offset, true)));
  }

  /** Returns the fields of each line of a map in files, with those of the maps that it includes. */
  private List<List<String>> readMapEntries(String map, Set<String> visitedMaps) {
    List<List<String>> entries = new ArrayList<>();
    for (String file : listMapFiles(map)) {
      for (String line : visitedMaps.add(file) ? readJoinedLines(file) : List.<String>of()) {
        List<String> fields =
            FIELD
                .matcher(line)
                .results()
                .map(field -> field.group().replaceAll("\\\\(.)|\"", "$1"))
                .takeWhile(field -> !field.startsWith("#"))
                .toList();
        if (!fields.isEmpty() && fields.getFirst().startsWith("+")) {
          entries.addAll(readMapEntries(fields.getFirst().substring(1), visitedMaps));
        } else if (!fields.isEmpty()) {
          entries.add(fields);
        }
      }
    }
    return entries;
  }

  /** Returns nothing for a map of another type, such as {@code program} or {@code ldap}. */
  private List<String> listMapFiles(String map) {
    Matcher parts = MAP_NAME.matcher(map);
    if (!parts.matches()) {
      return List.of();
    }
    String file = parts.group(2).startsWith("/") ? parts.group(2) : "/etc/" + parts.group(2);
    if ("dir".equals(parts.group(1))) {
      return listNames(file, name -> name.endsWith(".autofs") && !name.startsWith(".")).stream()
          .map(name -> file + "/" + name)
          .toList();
    }
    return parts.group(1) == null || parts.group(1).equals("file") ? List.of(file) : List.of();
  }

  private File getFile(String path) {
    return new File(root.toFile(), path);
  }

  private List<String> listNames(String directory, Predicate<String> isSelected) {
    String[] names = getFile(directory).list();
    return names == null ? List.of() : Arrays.stream(names).filter(isSelected).sorted().toList();
  }

  private List<String> readJoinedLines(String file) {
    return String.join("\n", readLines(file)).replace("\\\n", " ").lines().toList();
  }

  /** Omits comments and blank lines. */
  private List<String> readLines(String file) {
    try {
      return MountTable.readLines(getFile(file).toPath()).stream()
          .map(String::strip)
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    } catch (IOException | InvalidPathException _) {
      return List.of();
    }
  }
}
