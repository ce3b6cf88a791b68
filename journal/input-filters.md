# Filtering an input while it is imported

## Problem

A crawl has `nofollow` links, repeated links, self-links and a few null URLs. Each needed a Spark job before the import.

## Where edges are dropped

| Option | Verdict |
|---|---|
| A hash set of edges in each reader | Rejected: it misses duplicates in other splits |
| Self-loops in the readers | Rejected: it needs a wrapper around the integer sink and another around the string sink |
| **Both after the adjacency sort** | Chosen. One loop serves every id type, format and vertex order, and it is not entered without the options |

The sort orders equal edges by weight, so a sum's rounding is independent of the input's order. "The first weight" is not offered, because it is not.
The cost: dropped edges are still shuffled, and they count towards the partition bounds. Counts travel in task results, of which the coordinator accepts one per task.

## The filter

A condition tests a value's text, and its literal selects boolean, numeric or text comparison. So one implementation serves CSV, Parquet and directory names, and
they cannot disagree. A cache of 1,024 results avoids parsing the usual few values again. Pushing predicates into the Parquet library would be a second implementation, and was not built.

## Bad rows

- Catching the existing errors would take quadratic time, since each rereads the file for its line number. A skipped row now throws its cause without a position or
  stack trace, and only a split's first five get a position.
- Errors in quotes are not skipped: where the next row starts would depend on the split.
- The first row decided whether an unquoted `NULL` is a null, so a null in that row became a vertex. With `max_bad_rows`, the first row without a null decides.

## Checks

On 1 and 8 million rows with URLs, as CSV and as partitioned Parquet, the four counts and the edge count equalled DuckDB's, also with a worker killed during
the import. Eight times the rows took 4.2 (Parquet) and 3.6 (CSV) times as long, by the medians of three runs on a loaded machine. That excludes superlinear growth and is no measure of speed.
