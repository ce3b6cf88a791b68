package org.lorvik.formats.input;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOFunction;
import org.lorvik.storage.Storage;

/**
 * Handles the files in partition directories that the filter rejects. They are read only to count
 * their rows, so they may be incomplete or change during the import.
 */
final class RejectedFiles {
  /** An internal option that marks the splits of such a file. */
  static final String OPTION = "is_rejected";

  private RejectedFiles() {}

  /**
   * Returns the locations of the rejected files, except those of Delta Lake tables, which are
   * complete. Returns none if the filter accepts no file with content, since the key may then be a
   * directory above the input that shares its name with a stored column.
   */
  static Set<String> findLocations(List<ListedFile> files, InputOptions options) {
    if (!options.hasValue("filter")) {
      return Set.of();
    }
    Predicate<String> isRejected = HivePartitions.createRejectionTest(options);
    Set<String> locations =
        files.stream()
            .filter(file -> file.tableEntry() == null)
            .map(ListedFile::location)
            .filter(isRejected)
            .collect(Collectors.toSet());
    return files.stream().anyMatch(file -> file.size() > 0 && !locations.contains(file.location()))
        ? locations
        : Set.of();
  }

  /** Returns whether the split is marked, and no stored column overrides its directory's key. */
  static boolean isRejectedSplit(Storage storage, InputSplit split) throws IOException {
    InputOptions options = split.decodeOptions();
    if (!options.isTrue(OPTION)) {
      return false;
    }
    List<String> storedNames =
        readIfIntact(storage, split.location(), options, RejectedFiles::listStoredNames)
            .orElse(List.of());
    return HivePartitions.createRejectionTest(options, storedNames).test(split.location());
  }

  /** Reads the file's current version. Returns empty if that is missing, truncated or malformed. */
  static <T> Optional<T> readIfIntact(
      Storage storage, String location, InputOptions options, IOFunction<InputFile, T> reader)
      throws IOException {
    try {
      return Optional.of(
          reader.apply(
              new InputFile(InputSnapshot.getUncheckedStorage(storage), location, options)));
    } catch (InvalidInputException | NoSuchFileException | EOFException _) {
      return Optional.empty();
    }
  }

  /** Attributes all rows to the file's first split, whatever its schema is. */
  static DroppedRows countParquetRows(InputFile file, InputSplit split) throws IOException {
    DroppedRows rows = new DroppedRows(file.options.values());
    if (split.offset() == 0) {
      try (ParquetFile parquetFile = new ParquetFile(file)) {
        rows.addFilteredRows(parquetFile.countRowsBefore(Long.MAX_VALUE));
      }
    }
    return rows;
  }

  private static List<String> listStoredNames(InputFile file) throws IOException {
    if (!file.isParquet()) {
      return Preamble.detectLayout(file).header;
    }
    try (ParquetReader reader = new ParquetReader(file)) {
      return reader.getColumns().stream().map(ParquetTable::getColumnName).toList();
    }
  }
}
