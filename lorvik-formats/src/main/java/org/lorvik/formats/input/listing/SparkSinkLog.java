package org.lorvik.formats.input.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * The log of a Spark Structured Streaming file sink. The file N lists the files of batch N, and
 * N.compact those of all batches up to N.
 */
final class SparkSinkLog implements TableLog {
  static final String DIRECTORY = "_spark_metadata";

  private static final Gson GSON = new Gson();
  private static final String COMPACT_SUFFIX = ".compact";
  private static final Pattern BATCH_NAME = Pattern.compile("(\\d{1,18})(\\.compact)?");
  private static final Pattern RELATIVE_PATH = Pattern.compile("([^/=]*=[^/]*/)*+[^/]+");

  /** One line of a batch, with Spark's names. {@code path} is an absolute URI. */
  record Entry(@Nullable String path, long size, @Nullable String action) {}

  private final String table;
  private final Map<String, Long> sizesByLocation = new HashMap<>();

  /** The paths that the table had when Spark wrote to it. It may have been moved or copied. */
  private final Set<String> originalRoots = new LinkedHashSet<>();

  private SparkSinkLog(String table) {
    this.table = table;
  }

  static SparkSinkLog readLog(Storage storage, String table) throws IOException {
    SequencedMap<String, Long> sizesByPath = new LinkedHashMap<>();
    for (String batch : listCurrentBatches(storage, table + "/" + DIRECTORY)) {
      applyBatch(storage, batch, sizesByPath);
    }
    SparkSinkLog log = new SparkSinkLog(table);
    List<String> missingPaths = new ArrayList<>();
    // The newest file is the least likely to have expired.
    for (Map.Entry<String, Long> file : sizesByPath.reversed().entrySet()) {
      log.resolvePath(storage, file.getKey())
          .ifPresentOrElse(
              location -> log.sizesByLocation.put(location, file.getValue()),
              () -> missingPaths.add(file.getKey()));
    }
    for (String path : missingPaths) {
      log.sizesByLocation.putIfAbsent(log.resolveMissingPath(path), sizesByPath.get(path));
    }
    return log;
  }

  @Override
  public Set<String> getCurrentFiles() {
    return sizesByLocation.keySet();
  }

  @Override
  public void checkSize(String location, long size) {
    long committedSize = sizesByLocation.getOrDefault(location, size);
    if (committedSize != size) {
      throw createError(
          location,
          "the file has %d bytes, but was committed with %d".formatted(size, committedSize));
    }
  }

  /** Returns the last compaction, or else batch 0, and all later batches. */
  private static List<String> listCurrentBatches(Storage storage, String directory)
      throws IOException {
    TreeMap<Long, String> locationsById = new TreeMap<>();
    for (FileStatus file : storage.listDirectory(directory)) {
      Matcher name = BATCH_NAME.matcher(file.getName());
      if (name.matches()) {
        locationsById.put(Long.parseLong(name.group(1)), file.location());
      }
    }
    List<String> batches = new ArrayList<>();
    for (long id = locationsById.isEmpty() ? -1 : locationsById.lastKey(); id >= 0; id--) {
      String location = locationsById.get(id);
      if (location == null) {
        throw createError(directory, "batch " + id + " is missing");
      }
      batches.add(location);
      if (location.endsWith(COMPACT_SUFFIX)) {
        break;
      }
    }
    return batches.reversed();
  }

  private static void applyBatch(Storage storage, String location, Map<String, Long> sizesByPath)
      throws IOException {
    try (var lines =
        new BufferedReader(new InputStreamReader(storage.openStream(location, 0), UTF_8))) {
      if (!"v1".equals(lines.readLine())) {
        throw createError(location, "the batch does not start with the version v1");
      }
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        Entry entry = GSON.fromJson(line, Entry.class);
        if (entry == null) {
          continue;
        }
        String path = entry.path() == null ? null : new URI(entry.path()).getPath();
        if (path == null) {
          throw new JsonParseException("an entry has no path");
        } else if ("delete".equals(entry.action())) {
          sizesByPath.remove(path);
        } else {
          sizesByPath.put(path, entry.size());
        }
      }
    } catch (JsonParseException | URISyntaxException exception) {
      throw new InvalidInputException(
          location + ": the Spark streaming log is corrupt (" + exception.getMessage() + ")",
          exception);
    }
  }

  /** Only partition directories lie between a root and a file, but a root may be named like one. */
  private Optional<String> resolvePath(Storage storage, String path) throws IOException {
    for (String root : originalRoots) {
      if (path.startsWith(root) && RELATIVE_PATH.matcher(path.substring(root.length())).matches()) {
        return Optional.of(table + "/" + path.substring(root.length()));
      }
    }
    for (int index = path.indexOf('/'); index >= 0; index = path.indexOf('/', index + 1)) {
      String location = table + path.substring(index);
      if (RELATIVE_PATH.matcher(path.substring(index + 1)).matches()
          && storage.getStatus(location).isPresent()) {
        originalRoots.add(path.substring(0, index + 1));
        return Optional.of(location);
      }
    }
    return Optional.empty();
  }

  /** A missing file shows no root, but all files of a sink have the same partition keys. */
  private String resolveMissingPath(String path) {
    List<String> names = List.of(path.split("/", -1));
    int depth =
        sizesByLocation.keySet().stream()
            .mapToInt(location -> location.substring(table.length() + 1).split("/", -1).length)
            .findAny()
            .orElse(names.size());
    if (depth >= names.size()) {
      throw createError(table, "the committed file " + path + " is missing");
    }
    return table + "/" + String.join("/", names.subList(names.size() - depth, names.size()));
  }

  private static InvalidInputException createError(String location, String cause) {
    return new InvalidInputException(
        "%s: cannot follow the Spark streaming log: %s; restore that file, or remove %s to read all files, including uncommitted ones"
            .formatted(location, cause, DIRECTORY));
  }
}
