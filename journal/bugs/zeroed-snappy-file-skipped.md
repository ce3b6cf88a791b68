# Zeroed and empty Snappy files were skipped

- **Found by** a model that did not write the code. The empty files were a lead from reading, and are confirmed.
- **Cause.** Four zero bytes are an empty block of Hadoop Snappy, and any number was accepted. The check for 0 bytes lacked `.snappy`, `.sz` and `format=parquet`.
- **Fix.** Three empty blocks in a row are an error, since a block with data has at least 11 bytes. Every compressed or Parquet file of 0 bytes is an error.
- **Measured.** Hadoop 3.5.0 writes one empty block for an empty file and after a large write, and two after `finish` and `resetState`. So the first idea, to allow a single one, refuses valid files.
- **Test.** `inputs/zeroed_snappy_file_skipped`, `CompressionTest`.
- **Cost.** snappy-java's Hadoop stream (measured) and Go's framed writer (from its source) write 0 bytes for no data, and Hive writes empty bucket files. With such an extension or `format=parquet`, these must now be deleted. Three concatenated empty Hadoop files are refused.
- **Limits.** A file of 0 bytes without such an extension is an ordinary empty part.

## EMR's directory marker was refused

- **Found by** a model that did not write the code. With `format=parquet`, the empty `day=1_$folder$` counted as a truncated file. It is skipped again; `inputs/ordinary_inputs_now_refused` shows it.

## A zeroed last gzip member

- **Found by** a model that did not write the code, as a lead. A crash after an append can leave such a file, whose last edges were lost.
- **Fix.** Zeros that could hold a member, which are over 20, are an error. It names the size to which a padded file can be truncated.
- **Wrong first fix.** It accepted a file whose size is a multiple of 512 as padded. One damaged file in 512 has that size by chance, and its bytes equal those of a padded file, so only an error prevents the loss.
- **Test.** `CompressionTest.refusesZeroedGzipTailThatEndsAtBlockBoundary`. The test of accepted padding now has 20 bytes.
- **Cost.** A file that was padded to a block, as by `dd conv=sync`, must be truncated. Release 950fe023 read it.
