# Files of fastparquet were refused

- **Found by** a model that did not write the code.
- **Cause.** fastparquet ends each version 1 data page with 8 zero bytes. Hardwood 1.1.0.Final refuses bytes after a page's plain values, and has no option for them.
- **Fix.** For that writer, `PaddedPages` copies the selected columns of each row group to an uncompressed file in memory, without the padding. The library decodes that.
- **Rejected without a trial.** Hardwood 1.1.0.Beta3 has no memory limits. Compressing a page again in its place may need more bytes than it has.
- **Test.** `inputs/fastparquet_file_refused`.
- **Cost.** The copy is reserved from the heap, so a row group of fastparquet's default 50M rows needs a large worker. It uses further internal classes of the library.
