package org.lorvik.formats.input;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * Finds the Delta Lake, Iceberg and Hudi tables that contain input files. Their directories also
 * hold deleted and uncommitted rows, which only their metadata identifies.
 */
final class TableFormats {
  private static final String HUDI_DIRECTORY = ".hoodie";
  private static final String ICEBERG_DIRECTORY = "metadata";

  private final Storage storage;
  private final Set<String> listedDirectories = new HashSet<>();
  private final Set<String> listedChildren = new HashSet<>();

  TableFormats(Storage storage) {
    this.storage = storage;
  }

  /** Records a complete listing, so that this directory costs no further storage request. */
  void recordListing(String directory, List<FileStatus> children) {
    listedDirectories.add(directory);
    children.forEach(child -> listedChildren.add(child.location()));
  }

  /** Removes the files outside a Delta Lake table's current version, and refuses other tables. */
  void retainCurrentFiles(List<FileStatus> files) throws IOException {
    Set<String> directories = listAncestors(files);
    for (String directory : directories) {
      if (hasChild(directory, DeltaLog.DIRECTORY)) {
        Set<String> current = DeltaLog.listCurrentFiles(storage, directory);
        current.forEach(location -> checkNotMissing(directory, location));
        files.removeIf(
            file ->
                file.location().startsWith(directory + "/") && !current.contains(file.location()));
      } else if (hasChild(directory, HUDI_DIRECTORY)) {
        throw createError(directory, "an Apache Hudi table");
      } else if (directories.contains(directory + "/data") && hasIcebergMetadata(directory)) {
        throw createError(directory, "an Apache Iceberg table");
      }
    }
  }

  static InvalidInputException createError(String table, String description) {
    return new InvalidInputException(
        "%s: the directory is %s, which is not supported, and its files may hold deleted rows; export the current rows to another directory as Parquet"
            .formatted(table, description));
  }

  /** Returns every directory above a Parquet file, up to a bucket but without a local root. */
  private static Set<String> listAncestors(List<FileStatus> files) {
    Set<String> directories = new TreeSet<>();
    for (FileStatus file : files) {
      if (file.location().endsWith(".parquet")) {
        String directory = getParent(file.location());
        while (!directory.matches("\\w+:/*") && directories.add(directory)) {
          directory = getParent(directory);
        }
      }
    }
    return directories;
  }

  private void checkNotMissing(String table, String location) {
    for (String path = location; path.length() > table.length(); path = getParent(path)) {
      if (listedDirectories.contains(getParent(path)) && !listedChildren.contains(path)) {
        throw new InvalidInputException(
            location
                + ": the Delta Lake log lists this file, but it is missing or was added during the"
                + " import");
      }
    }
  }

  private boolean hasIcebergMetadata(String directory) throws IOException {
    return hasChild(directory, ICEBERG_DIRECTORY)
        && storage.listDirectory(directory + "/" + ICEBERG_DIRECTORY).stream()
            .anyMatch(file -> file.getName().contains(".metadata.json"));
  }

  private boolean hasChild(String directory, String name) throws IOException {
    String location = directory + "/" + name;
    try {
      return listedDirectories.contains(directory)
          ? listedChildren.contains(location)
          : storage.getStatus(location).isPresent();
    } catch (AccessDeniedException _) {
      // Credentials often cover only the input's own prefix.
      return false;
    }
  }

  private static String getParent(String location) {
    return location.substring(0, location.lastIndexOf('/'));
  }
}
