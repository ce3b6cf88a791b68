package org.lorvik.formats.input.parquet;

import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.schema.ColumnSchema;

/** The current rows of the columns that a read has selected. */
record ParquetBatch(ParquetSource source, ColumnReaders readers, boolean hasAllColumns) {
  int getRecordCount() {
    return readers.getRecordCount();
  }

  ColumnReader getColumnReader(ColumnSchema column) {
    try {
      return hasAllColumns
          ? readers.getColumnReader(column.columnIndex())
          : readers.getColumnReader(column.fieldPath().toString());
    } catch (RuntimeException exception) {
      throw source.createFileError(exception);
    }
  }
}
