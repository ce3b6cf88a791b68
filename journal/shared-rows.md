# Shared rows

## Problem

The gather kernel is the largest part of a PageRank superstep, and is [bound by instructions](superstep-instructions.md), so only fewer entries shorten it further. In a crawl, all pages of
a host link to its menu, so each menu page's row sums nearly the same values again.

## Options

| Option | Entries left | Verdict |
|---|---|---|
| Greedy mining of bicliques from sampled candidates | About half | A prototype needed 200 supersteps to repay it |
| Prefix sums for runs of consecutive indexes | | Not built. A difference of two large sums loses the relative precision, and a minimum has none. |
| Factoring at load time | | Not built. Encoding takes 9 ns per entry, which every recovery would pay. |
| **Partition refinement by the long rows, when the layout is built** | See below | Three linear passes, without hashing or sorting entries |

A group's members are summed once, in a *shared row*, and each row that has them all reads that sum. Groups are disjoint, and have one level.

| Graph | Partitions | Padded entries per edge | Bytes of rows per edge |
|---|---|---|---|
| cnr-2000, a real crawl | 12 | 1.01 to 0.41 | 1.05 to 0.71 |
| | Default, 11,000 edges each | 1.07 to 0.51 | 1.00 to 0.69 |
| Generated crawl, 100M edges | 512 | 1.01 to 0.77 | 1.25 to 1.14 |
| web-Google, whose ids have no locality | 12 | 1.02 to 0.88 | 2.80 to 2.57 |
| | Default | 1.05 to 1.06 | 1.93 to 1.95 |

We expected 0.6 on the generated crawl, from its menu sizes, but many of its pages have fewer links than their menu. The thresholds hardly matter there: a minimum row length of 4, 16 or 32 left
0.754, 0.758 and 0.784, and a shared row's cost of 1 or 6 left 0.752 and 0.761. The packed kernel's time fell with the entries, from 0.71 to 0.54 ns per edge.

## Determinism

Shared rows change the order of a sum, so a job's bytes would depend on which release had built the layout. A factored layout therefore has its own name, and a new job builds it beside an old one.
Jobs of earlier releases, and those with `full_precision`, use the unfactored one. Weighted rows have no common terms, and are never factored. Vector channels use the same rows, so a topic keeps the bits of a single PageRank.
