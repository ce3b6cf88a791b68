package org.lorvik.formats.input.listing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOSupplier;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageExceptions;

/**
 * Finds the Delta Lake, Spark streaming, Iceberg and Hudi tables that contain input files. Their
 * directories also hold deleted and uncommitted rows, which only their metadata identifies.
 */
final class TableFormats {
  private static final String HUDI_DIRECTORY = ".hoodie";
  private static final String ICEBERG_DIRECTORY = "metadata";

  /** A version number or a UUID, unlike the name of a data set's own description. */
  private static final Pattern ICEBERG_METADATA_NAME =
      Pattern.compile(
          "(v\\d+|\\d{5}-.*|.*\\p{XDigit}{4}-\\p{XDigit}{12})(\\.gz)?\\.metadata\\.json(\\.gz)?");

  private static final String COMPACT_DATE =
      "(19|20)\\d\\d(0[1-9]|1[0-2])[0-3]\\d|([0-3]\\d(0[1-9]|1[0-2])|1[0-2][0-3]\\d)(19|20)\\d\\d";

  /** Hive pads a write id to seven digits. Ten digits may be a Unix time. */
  private static final String HIVE_WRITE_ID =
      "(\\d{7}|(?!" + COMPACT_DATE + ")[1-9]\\d{7}|[1-9]\\d{8})";

  /** A number that may be a time is a write id only if the rest of the name is Hive's. */
  private static final Pattern HIVE_TRANSACTION_NAME =
      Pattern.compile(
          "(base_%1$s|(delta_%1$s|delete_delta_\\d{7,})_\\d{7,})(_\\d{4})?".formatted(HIVE_WRITE_ID)
              + "|(base|(delete_)?delta_\\d{7,})_\\d{7,}(_\\d{4})?_v\\d{7,}"
              + "|(delete_)?delta_(?<id>\\d{7,})_\\k<id>_\\d{4}");

  /** Such a name with a date or a Unix time is Hive's if the directory has Hive's files. */
  private static final Pattern HIVE_OR_DATED_NAME =
      Pattern.compile("(base|delta_\\d{7,})_\\d{7,}(_\\d{4})?");

  private static final Pattern HIVE_FILE_NAME =
      Pattern.compile("(\\d{6}_\\d+|bucket_\\d{5})([_.].*)?|_orc_acid_version|_metadata_acid");

  /** A directory with a Delta Lake log, or else with a {@link SparkSinkLog}. */
  record Table(String location, boolean isDeltaLake) {}

  private final Storage storage;
  private final Map<String, Set<String>> namesByDirectory = new HashMap<>();
  private final Map<String, Set<List<String>>> globsByDirectory = new HashMap<>();
  private final Map<String, String> targetsByDirectory = new HashMap<>();
  private final Map<String, Optional<Table>> deltaTablesByDirectory = new HashMap<>();
  private final Map<String, Optional<Table>> sinksByDirectory = new HashMap<>();
  private final Map<Table, TableLog> logsByTable = new LinkedHashMap<>();

  TableFormats(Storage storage) {
    this.storage = storage;
  }

  /**
   * Records a complete listing, so that this directory costs no further storage request. {@code
   * globs} select the input's files below it.
   */
  void recordListing(String directory, String target, Set<String> childNames, List<String> globs) {
    for (String alias : List.of(directory, target)) {
      globsByDirectory.computeIfAbsent(alias, _ -> new HashSet<>()).add(globs);
    }
    targetsByDirectory.put(directory, target);
    namesByDirectory.put(target, childNames);
    namesByDirectory.put(directory, childNames);
  }

  /**
   * Fixes the version of each table that contains {@code files} or whose root was listed. Returns
   * whether there is one.
   */
  boolean readLogs(List<ListedFile> files) throws IOException {
    // A directory may have gained its log since an earlier listing.
    deltaTablesByDirectory.values().removeIf(Optional::isEmpty);
    sinksByDirectory.values().removeIf(Optional::isEmpty);
    for (ListedFile file : files) {
      Optional<Table> table = findTable(getParent(locateInTable(file)));
      if (table.isPresent() && !logsByTable.containsKey(table.get())) {
        logsByTable.put(table.get(), readLog(table.get()));
      }
    }
    for (String directory : new TreeSet<>(targetsByDirectory.keySet())) {
      if (hasChild(directory, DeltaLog.DIRECTORY) || hasChild(directory, SparkSinkLog.DIRECTORY)) {
        readListedLog(directory);
      }
    }
    return !logsByTable.isEmpty();
  }

  /** Only the log shows that all selected files of the table at {@code directory} are missing. */
  private void readListedLog(String directory) throws IOException {
    Table table = findTable(directory).orElseThrow();
    if (logsByTable.containsKey(table)) {
      return;
    }
    try {
      logsByTable.put(table, readLog(table));
    } catch (InvalidInputException exception) {
      // A glob may traverse an unsupported Delta Lake table, and select none of its files.
      if (!table.isDeltaLake
          || globsByDirectory.getOrDefault(directory, Set.of()).contains(List.of())) {
        throw exception;
      }
    }
  }

  /** Marks the files of tables, and omits those outside a version that {@link #readLogs} fixed. */
  List<ListedFile> selectCurrentFiles(List<ListedFile> files) throws IOException {
    List<ListedFile> currentFiles = new ArrayList<>();
    for (ListedFile file : files) {
      String location = locateInTable(file);
      Optional<Table> table = findTable(getParent(location));
      if (table.isEmpty()) {
        currentFiles.add(file);
        continue;
      }
      String path = location.substring(table.get().location.length() + 1);
      TableLog log = logsByTable.get(table.get());
      if (log == null) {
        currentFiles.add(file.withTableEntry(path, List.of(), List.of()));
      } else if (log.getCurrentFiles().contains(location)) {
        log.checkSize(location, file.size());
        InputSnapshot.pinCommittedVersion(storage, file.status());
        currentFiles.add(
            file.withTableEntry(path, log.getColumnNames(), log.getInstantColumnNames()));
      }
    }
    return currentFiles;
  }

  /** Refuses a committed file that is missing, unless a glob or the filter excludes it. */
  void checkMissingFiles(RejectedPartitions partitions) throws IOException {
    for (Map.Entry<Table, TableLog> entry : logsByTable.entrySet()) {
      Table table = entry.getKey();
      for (String location : entry.getValue().getCurrentFiles()) {
        if (isMissing(table, location)
            && !partitions.isRejected(location.substring(table.location.length()))) {
          throw new InvalidInputException(
              "%s: the %s log lists this file, but it is missing or was added during the import"
                  .formatted(location, table.isDeltaLake ? "Delta Lake" : "Spark streaming"));
        }
      }
    }
  }

  private TableLog readLog(Table table) throws IOException {
    // A commit is immutable, but its ctime changes if its writer publishes it as a hard link.
    Storage unchecked = InputSnapshot.getUncheckedStorage(storage);
    return table.isDeltaLake
        ? DeltaLog.readLog(unchecked, table.location)
        : SparkSinkLog.readLog(unchecked, table.location);
  }

  static InvalidInputException createError(String table, String description) {
    return new InvalidInputException(
        "%s: the directory is %s, which is not supported, and its files may hold deleted rows; export the current rows to another directory as Parquet"
            .formatted(table, description));
  }

  /** Refuses a part of a Hive transactional table, since only the metastore knows its state. */
  static void checkNotHiveTransaction(FileStatus directory, DirectoryCache directories)
      throws IOException {
    if (HIVE_TRANSACTION_NAME.matcher(directory.getName()).matches()
        || (HIVE_OR_DATED_NAME.matcher(directory.getName()).matches()
            && directories.listDirectory(directory.location()).stream()
                .anyMatch(file -> HIVE_FILE_NAME.matcher(file.getName()).matches()))) {
      throw new InvalidInputException(
          "%s: the directory belongs to a Hive transactional table, which also keeps overwritten, compacted and aborted rows; export the current rows to another directory, or name the current directories without a wildcard, as in TABLE/{base_0000002,delta_0000003_0000003_0000}"
              .formatted(directory.location()));
    }
  }

  /** A link may lead into a table, and a table's own files may be links that lead out of it. */
  private String locateInTable(ListedFile file) throws IOException {
    String location = file.location();
    if (findTable(getParent(location)).isPresent()) {
      return location;
    }
    for (String directory = getParent(location);
        !isRoot(directory);
        directory = getParent(directory)) {
      String alias =
          targetsByDirectory.getOrDefault(directory, directory)
              + location.substring(directory.length());
      if (findTable(getParent(alias)).isPresent()) {
        return alias;
      }
    }
    return file.target();
  }

  /** Returns the table at or above {@code directory}, and refuses an unsupported one. */
  Optional<Table> findTable(String directory) throws IOException {
    // A sink that was converted to a Delta Lake table keeps its obsolete log.
    Optional<Table> table = findDeltaTable(directory);
    return table.isPresent() ? table : findSink(directory);
  }

  /** A sink writes only to its root and to partition directories. */
  private Optional<Table> findSink(String directory) throws IOException {
    Optional<Table> sink = sinksByDirectory.get(directory);
    if (sink == null) {
      if (!isRoot(directory) && hasChild(directory, SparkSinkLog.DIRECTORY)) {
        sink = Optional.of(new Table(directory, false));
      } else {
        sink = isPartitionDirectory(directory) ? findSink(getParent(directory)) : Optional.empty();
      }
      sinksByDirectory.put(directory, sink);
    }
    return sink;
  }

  private Optional<Table> findDeltaTable(String directory) throws IOException {
    Optional<Table> table = deltaTablesByDirectory.get(directory);
    if (table == null) {
      table = isRoot(directory) ? Optional.empty() : detectTable(directory);
      deltaTablesByDirectory.put(directory, table);
    }
    return table;
  }

  private Optional<Table> detectTable(String directory) throws IOException {
    if (hasChild(directory, DeltaLog.DIRECTORY)) {
      return Optional.of(new Table(directory, true));
    } else if (hasChild(directory, HUDI_DIRECTORY)) {
      throw createError(directory, "an Apache Hudi table");
    } else if (hasIcebergMetadata(directory)) {
      throw createError(directory, "an Apache Iceberg table");
    }
    return findDeltaTable(getParent(directory));
  }

  /** Returns whether a listing that would select the file {@code location} lacks it. */
  private boolean isMissing(Table table, String location) {
    for (String path = location; path.length() > table.location.length(); path = getParent(path)) {
      String parent = getParent(path);
      String relativePath = location.substring(parent.length() + 1);
      Set<String> names = namesByDirectory.get(parent);
      if (names != null
          && !names.contains(path.substring(parent.length() + 1))
          && globsByDirectory.getOrDefault(parent, Set.of()).stream()
              .anyMatch(globs -> InputLister.matchesGlobs(parent, globs, relativePath))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasIcebergMetadata(String directory) throws IOException {
    String location = directory + "/" + ICEBERG_DIRECTORY;
    return hasChild(directory, ICEBERG_DIRECTORY)
        && getIfPermitted(
            () ->
                InputSnapshot.getUncheckedStorage(storage)
                        .getStatus(location)
                        .filter(FileStatus::isDirectory)
                        .isPresent()
                    && storage.listDirectory(location).stream()
                        .anyMatch(file -> ICEBERG_METADATA_NAME.matcher(file.getName()).matches()),
            false);
  }

  private boolean hasChild(String directory, String name) throws IOException {
    Set<String> names = namesByDirectory.get(directory);
    return names != null
        ? names.contains(name)
        : getIfPermitted(() -> storage.getStatus(directory + "/" + name).isPresent(), false);
  }

  /** Credentials often cover only the input's own prefix. */
  static <T> T getIfPermitted(IOSupplier<T> request, T deniedResult) throws IOException {
    try {
      return request.get();
    } catch (IOException exception) {
      if (StorageExceptions.isAccessDenied(exception)) {
        return deniedResult;
      }
      throw exception;
    }
  }

  /** Returns whether {@code directory} is only a scheme. A bucket can be a table. */
  private static boolean isRoot(String directory) {
    return directory.indexOf('/') < 0 || directory.endsWith("/");
  }

  static boolean isPartitionDirectory(String directory) {
    return !isRoot(directory) && directory.indexOf('=', directory.lastIndexOf('/')) >= 0;
  }

  static String getParent(String location) {
    return location.substring(0, location.lastIndexOf('/'));
  }
}
