# A valid Parquet file evicted a worker

- **Found by** a model that did not write the code.
- **Cause.** The library refuses an empty name in a projection, outside `callLibrary`. A direction column of nested lists was indexed with its innermost offsets.
- **Fix.** `ParquetFile` reads all columns if it cannot select one by its path, for edges and vertex tables. Nested lists are flattened. A failed column lookup and a stack overflow in the library are errors of the file.
- **Tests.** `inputs/parquet_schema_evicts_worker`, `ParquetTypesTest`.
- **Cost.** A file whose unnamed column is selected has all its columns decoded.
