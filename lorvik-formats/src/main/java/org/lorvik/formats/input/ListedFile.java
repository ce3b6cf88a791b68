package org.lorvik.formats.input;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * A file of an input.
 *
 * @param target the location without symbolic links
 * @param tableColumns the column names of the file's Delta Lake table, or null outside a table
 */
record ListedFile(FileStatus status, String target, @Nullable List<String> tableColumns) {
  String location() {
    return status.location();
  }

  long size() {
    return status.size();
  }

  InputFile openFile(Storage storage, InputOptions inputOptions) throws IOException {
    return new InputFile(storage, location(), HivePartitions.addFileOptions(this, inputOptions));
  }
}
