package org.lorvik.formats.input.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Replays the JSON commits of a Delta Lake table to find the files of its current version. */
final class DeltaLog implements TableLog {
  static final String DIRECTORY = "_delta_log";

  private static final Gson GSON = new Gson();
  private static final int VERSION_DIGIT_COUNT = 20;
  private static final int MAX_READER_VERSION = 3;

  /** Features that change no row, or whose use is detected in the actions. */
  private static final Set<String> KNOWN_READER_FEATURES =
      Set.of(
          "columnMapping",
          "deletionVectors",
          "timestampNtz",
          "v2Checkpoint",
          "vacuumProtocolCheck");

  /** One line of a commit. The component names are those of the Delta protocol. */
  record Action(
      @Nullable FileAction add,
      @Nullable FileAction remove,
      @Nullable Protocol protocol,
      @Nullable Metadata metaData) {}

  record FileAction(@Nullable String path, @Nullable Map<String, JsonElement> deletionVector) {}

  record Protocol(int minReaderVersion, @Nullable List<String> readerFeatures) {}

  record Metadata(
      @Nullable Map<String, String> configuration,
      @Nullable List<String> partitionColumns,
      @Nullable String schemaString) {}

  record Schema(@Nullable List<Field> fields) {}

  /** {@code type} is a string, or a map for a nested type. */
  record Field(@Nullable String name, @Nullable Object type) {}

  private final String table;
  private final Map<String, FileAction> filesByLocation = new HashMap<>();
  private List<String> columnNames = List.of();
  private List<String> instantColumnNames = List.of();
  private boolean isPartitioned;

  private DeltaLog(String table) {
    this.table = table;
  }

  static DeltaLog readLog(Storage storage, String table) throws IOException {
    DeltaLog log = new DeltaLog(table);
    long nextVersion = 0;
    long lastVersion = 0;
    for (FileStatus file : storage.listDirectory(table + "/" + DIRECTORY)) {
      if (file.getName().matches("00\\d{18}\\..*")) {
        lastVersion = Long.parseLong(file.getName().substring(0, VERSION_DIGIT_COUNT));
        if (lastVersion == nextVersion
            && file.getName().substring(VERSION_DIGIT_COUNT).equals(".json")) {
          log.applyCommit(file.location(), new String(storage.readFile(file.location()), UTF_8));
          nextVersion++;
        }
      }
    }
    if (nextVersion <= lastVersion) {
      throw log.createError("without the JSON commit of version " + nextVersion);
    }
    log.filesByLocation.values().forEach(log::checkFile);
    return log;
  }

  @Override
  public Set<String> getCurrentFiles() {
    return filesByLocation.keySet();
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public List<String> getInstantColumnNames() {
    return instantColumnNames;
  }

  private void applyCommit(String location, String text) {
    try {
      // A commit's actions have no order, and one that changes a deletion vector has both kinds.
      Map<String, FileAction> addedFiles = new HashMap<>();
      for (String line : text.lines().toList()) {
        Action action = GSON.fromJson(line, Action.class);
        if (action == null) {
          continue;
        }
        if (action.add() != null) {
          addedFiles.put(resolvePath(action.add()), action.add());
        } else if (action.remove() != null) {
          filesByLocation.remove(resolvePath(action.remove()));
        } else if (action.protocol() != null) {
          checkProtocol(action.protocol());
        } else if (action.metaData() != null) {
          applyMetadata(action.metaData());
        }
      }
      filesByLocation.putAll(addedFiles);
    } catch (JsonParseException | IllegalArgumentException exception) {
      throw new InvalidInputException(
          location + ": the Delta Lake commit is corrupt (" + exception.getMessage() + ")",
          exception);
    }
  }

  /** The protocol requires a URI, but delta-rs does not escape the name of a partition column. */
  private String resolvePath(FileAction file) {
    if (file.path() == null) {
      throw new JsonParseException("a file action has no path");
    }
    String path = URLDecoder.decode(file.path().replace("+", "%2B"), UTF_8);
    if (path.matches("([a-zA-Z][a-zA-Z0-9+.-]*:)?/.*|(.*/)?(\\.|_(?![^/]*=[^/]*/)).*")) {
      throw createError("with the absolute or hidden path " + path);
    }
    return table + "/" + path;
  }

  private void checkProtocol(Protocol protocol) {
    List<String> features = protocol.readerFeatures();
    if (protocol.minReaderVersion() > MAX_READER_VERSION
        || (features != null && !KNOWN_READER_FEATURES.containsAll(features))) {
      throw createError(
          "with reader version " + protocol.minReaderVersion() + " and the features " + features);
    }
  }

  private void applyMetadata(Metadata metadata) {
    Map<String, String> configuration = metadata.configuration();
    if (configuration != null
        && !"none".equals(configuration.getOrDefault("delta.columnMapping.mode", "none"))) {
      throw createError("with column mapping");
    }
    isPartitioned = metadata.partitionColumns() != null && !metadata.partitionColumns().isEmpty();
    Schema schema = GSON.fromJson(metadata.schemaString(), Schema.class);
    if (schema != null && schema.fields() != null) {
      columnNames =
          schema.fields().stream()
              .filter(Objects::nonNull)
              .map(field -> String.valueOf(field.name()))
              .toList();
      instantColumnNames =
          schema.fields().stream()
              .filter(field -> field != null && Objects.equals(field.type(), "timestamp"))
              .map(field -> String.valueOf(field.name()))
              .toList();
    }
  }

  private void checkFile(FileAction file) {
    if (file.deletionVector() != null) {
      throw createError("with deletion vectors");
    }
    if (isPartitioned && !String.valueOf(file.path()).contains("=")) {
      throw createError("with partition values that are not in its directory names");
    }
  }

  private InvalidInputException createError(String feature) {
    return TableFormats.createError(table, "a Delta Lake table " + feature);
  }
}
