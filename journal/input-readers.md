# Input readers

Users' files come in many text dialects, and import must still run at several hundred MB/s per core, in independent splits.
All timings are a guide only: one thread on a shared 32-core AMD EPYC with a load of 7 to 16, files in the page cache, best of 4 passes.

## One tokenizer for all text formats

Whitespace text, CSV, KONECT, Matrix Market and DIMACS differ only in their preamble, delimiter and columns. Each split detects a `TextLayout` from the
file's first 64 KiB, and one reader handles all of them. A line of two unsigned ids and an optional weight takes a one-pass path that converts
8 digits at a time. Any other line goes through the general field scanner, which alone reports errors in the line's shape.

For CSV, the alternative was FastCSV 4.1.0. With `CsvRecord` and `Long.parseLong`, it took 74 ns per edge against 22, which is above the
limit of 3 times plain text. Its callback interface would be faster and was not measured; it still decodes to `char[]` and has no byte offsets for splits.
Libraries do the rest: fastdoubleparser, Commons Compress, zstd-jni, Hardwood and WebGraph.

The same 20M-edge web graph in each format. Every integer format gave the same checksum of its edges (Matrix Market and DIMACS with ids shifted by 1).

| Input | ns per edge | Ratio |
|---|---|---|
| Plain text (636 MB/s) | 22 | 1 |
| CSV, Matrix Market | 22 | 1.0 |
| Adjacency lists | 20 | 0.9 |
| DIMACS (has weights) | 36 | 1.6 |
| Text with weights | 38 and 58 in two runs | 1.7 to 2.7 |
| CSV with every field quoted (general path) | 52 | 2.4 |
| CSV with string ids | 34 | 1.6 |
| CSV, zstd | 48 | 2.2 |
| CSV, gzip | 65 | 3.0, the cost of inflating |
| Parquet (the library decodes on other threads) | 13; 22 with weights or strings | 0.6 to 1.0 |
| BVGraph (cnr-2000) | 31 | 1.4 |

bzip2 was not timed. The five small published files (1 KB to 1 MB) took 68 to 181 ms in a cold JVM, and 2 to 10 ms when read again.
The first BVGraph read took 0.35 s. A text read loads no class of Hardwood or WebGraph.

Writers, in ns per row: TSV or CSV with integers 26 to 30, with doubles 76 to 88 (`Double.toString` dominates), Parquet 31 to 41.
DuckDB read the same 8M doubles, `Infinity` included, from all three.

## Decisions

- **Line numbers.** Splits track byte offsets, and an error reads the file again to count lines. A negative weight is not an error for PageRank, so each split of
  a signed graph would do that, in quadratic time. Beyond 256 MiB, that message gives a byte offset.
- **Quoted line breaks.** A split cannot know whether it starts inside quotes. The split that holds the opening quote fails if the field crosses its end,
  so a job that succeeds had only splits that start at a record.
- **Gzip.** The JDK's `GZIPInputStream` treats a damaged header of a later member as the end of the data. Commons Compress reports it. Tests truncate each codec at every byte after its magic number.
- **Unknown numeric column.** Refusing `src,dst,km` would bother PageRank users, and ignoring `km` would give wrong distances. It is reported like a negative weight, so only weighted algorithms fail.
- **BVGraph.** The library opens only local files. A subclass feeds its protected decoder from a storage stream, and only the properties are copied.
  It is one split, since starting in the middle needs the offsets and random access.

## Failures

- With a byte order mark and splits of under 4 bytes, no split read the first line. Running every test case at split sizes 1, 2 and 7 found it.
- Variants of ten sample files (305 in all) found two silent misreads. `1.425` for 1425 in a semicolon file is now an ambiguity error.
  `#DIV/0!` in a tab-separated weight was taken for a comment, and now fails as a number. Title rows, decimal commas and thousands separators stay errors that name the cause.
- Wrong guess: that decoding needs only `webgraph-big`, `dsiutils` and `fastutil-core`. Class verification also needs `webgraph` and `jsap`.

## Every format on an idle machine

`scripts/benchmark-formats` gave the table in `docs/input-and-output.md`; its three runs differed by up to 45% in single rows. A first run on the loaded machine showed quoted CSV
at 3.4 times plain text and URLs at 5.1, because the general path examined each byte twice. Scanning eight bytes at a time took them from 102 to 51 ns
and from 151 to 118 ns there (one run each, only a guide). On the idle machine, these remain above 3 times:

| Case | Ratio | Reason |
|---|---|---|
| URLs | 4.3 | 6.5 times the bytes, so it is faster per byte than plain text |
| UTF-16 | 3.5; 2.8 at 2f8778d | Twice the bytes, which are decoded and encoded again before they are parsed |
| gzip | 3.2; 2.9 at 2f8778d | Inflating. A second thread for it changed 56 ns only to 53, while plain text went from 20 to 17 |
| bzip2 | 42, and 12 for a small file | The inverse Burrows-Wheeler transform. It took 510 ns at 2f8778d and 650 to 899 at 6db640a; those runs did not alternate, and the cause is not known |
| Reading a small Parquet file | 11; 5.4 at 2f8778d | 2.5 ms per file: the footer is parsed and the library's threads start twice, for the id type and for the rows. Only an input's first file pays twice. |
| Writing a small Parquet file of integers | 8 | About 0.25 ms per file for buffers, schema and footer, against 0.03 ms for all of the text |

The reasons for Parquet and UTF-16 come from reading the code, not from a profile.

## A first row of words

Words above numbers used to be a header. That dropped the edge `alice bob` above `1 2`, and `start end` in any graph of words, without a message.

| Option | Verdict |
|---|---|
| Keep guessing, and show the header in the summary | Rejected: a script does not read the summary |
| Require `header` for every file | Rejected: `origin,destination,count` is not ambiguous |
| Skip the row only on evidence, otherwise fail with the option's name | Chosen |

Evidence is the customary names, a word where the weight must be, or a pair such as `user_id,friend_id` above integers. With string ids, two customary names are still
a valid edge, so the reader fails if either occurs as an id anywhere in the file. The cost is that `user,friend` above integers now needs `header=true`.

341 variants of twelve samples, for every text reader, showed no further silent misread.

That still dropped a first edge such as `from to` or `node1 node2` whose vertices occur nowhere else, and `end start` also reversed every other edge. With `weight_column=none`,
`from to likes` was dropped even if its words recurred.

| Option | Verdict |
|---|---|
| Require `header` for every two-column file of strings | Rejected: it refuses `source,target`, which is how most tools save an edge list |
| Require it unless the ids below are not words | The same for `source,target` above user names |
| **Also accept names that are jargon and not ordinary words, in CSV and TSV** | Chosen. `origin,destination` above airport codes now needs `header=true`. |

So a CSV file whose first edge really is `source,target`, with both vertices nowhere else, needs `header=false`; the manual says so. 210 variants of six samples showed no silent misread.

## Headers that are not the first row's fields

Variants of clean samples change one thing each, and missed these forms. They were found by reading the detector, and each gave a different graph without an error.

| Input | Was read as | Now |
|---|---|---|
| `#,source,target` or `# target source` above the rows | Columns by position, since the line is a comment | An error that names `source_column` and `target_column` |
| wiki-Vote, whose header is a comment, with `header=true` | 103,688 of its 103,689 edges | An error that says to remove the option |
| `source id target id weight` above `1 2 7` | The edge from 1 to 7 | An error that says to quote the names |
| `1: 2 3` or `(1, 2)` | String ids such as `2:` and `2)`, apart from `2` | An error that names `id_type=string` |

Taking the comment as the header was rejected: `# edges from to` above three columns would shift them, again without a message.
A header such as `gene.a,gene.b` above string ids is still read as an edge, because it has the form of two host names.
