# Monotone channels

`sssp`, `bfs` and `wcc` used the general encodings. A dense superstep gathered every edge, also those of finished vertices, and a sparse one wrote, sorted, logged and
distributed a 16-byte message per edge. The receiver then ignored nearly all of them, because they improved nothing.

Times here come from four cores of a heavily loaded machine, and vary by a factor of two. Counts are exact. `docs/benchmarks.md` has the side-by-side figures,
and [Bitmaps for searches](search-bitmaps.md) the later changes.

## Roofline

For a web graph of 10M vertices and 200M edges on 16 cores, at about 100 GB/s:

| Job | Least work | Time |
|---|---|---|
| `sssp` | 11 bytes per edge once, and about 8 cache lines of candidates per sender: 7 GB | 70 ms, plus 45 barriers |
| `bfs`, `wcc` | About 130M bitmap tests, at the 1.8 ns that a C loop took on this machine, and two passes over the vertices | 25 ms, plus 10 barriers |

## Design

A program declares which property a message must improve. The engine may then drop any message that an earlier one dominates. Minima and maxima are exact, so
such shortcuts may depend on placement and timing without changing a bit, and no checkpoint has to hold their state.

- **Push.** A shard keeps the best value that it has sent to each vertex of the graph, lowers it with compare-and-swap, and sends the changed entries in index order.
  That one table filters, combines and sorts. It takes 8 bytes per vertex of the graph, so a shard with fewer than half as many edges keeps only its own range and sorts the rest.
- **Pull.** Senders with one common value travel as a bitmap. A vertex that can still improve scans its reverse edges, and stops at the first sender.
- **No layout.** Neither needs export slots, so these jobs skip building and loading them.
- **`wcc`** first propagates only the smallest id, which makes it a search with one common value.

| Job, 4 workers | Supersteps | Sent, MiB | Logged, MiB |
|---|---|---|---|
| `bfs`, web | 11 | 15 | 9 |
| `wcc`, web | 9 | 11 | 5 |
| `sssp`, web, table alone | 42 | 1,054 | 1,054 |
| `sssp`, web, with [the window](shortest-paths-window.md), other seed | 47 | 162 | 162 |
| `bfs`, R-MAT | 7 | 5 | 2 |
| `wcc`, R-MAT | 12 | 5 | 2 |
| `sssp`, R-MAT, with the window | 33 | 123 | 123 |

The table alone left `sssp` at 17 s, against Gemini's 18 s on the same cores. The window brought it to 4 s. `bfs` took 0.8 to 1.2 s on the web graph against the
peers' 1.0 s, and 0.45 to 0.9 s on R-MAT against 0.48 s. There, JIT compilation and the coordinator shared the four cores: the supersteps' own CPU time was about half of that.

## Traps

- After an epoch change the same outbox is encoded again, and the table would suppress all of it. A second encoding without a superstep in between clears the table.
- `wcc` first searched from the vertex with the most edges, which is the safer guess at a giant component. But that can halve the superstep count, which fault drills rely on.
- An isolated root sent nothing, so the job ended before the master had started the next phase. The root now stays active for one more superstep.

## The pull loop

It is the largest cost of `bfs`. Four variants ran on alternate partitions of one job; CPU ms per worker for a quarter of its partitions:

| Variant | R-MAT, largest level | Web, level after the largest |
|---|---|---|
| A loop per row with an early exit (kept) | 15.1 | 15.6 |
| The same after touching 64 rows | 15.4 | 13.8 |
| Eight edges at a time without branches | 16.6 | 20.3 |
| All edges without branches, then a rank per row | 35.1 | 95.2 |

The guess was that mispredicted row ends dominate. They do not: on this machine a branch-free test costs 1.5 to 2.6 ns in Java and 1.8 ns in C, so only reading fewer edges helps.
Raising the threshold for pulling from 1/16 to 1/8 of the graph changed no time beyond the noise.
