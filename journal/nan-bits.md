# The bits of a NaN

Java fixes every floating-point result except the bits of a NaN. On x86, `Double.NaN` and `0.0 / 0.0` differ in their sign, and an operation on both returns
whichever operand comes first, which the JIT compiler may change. We had assumed that a fixed order of operations fixes the bits.

A deterministic program that combined both kinds on 10,000 vertices and 60,000 edges failed `assertDeterministic` in 4 of 6 variants, in one run each: messages
with `SUM`, `MIN` and `MAX`, and an aggregator with `SUM`. On a cluster the same digests would fail the job in a redo. No built-in algorithm computes a NaN.

| Option | Result |
|---|---|
| Document it | The user cannot control the engine's own reductions |
| Ignore a NaN's bits only in the digests | Not built. A healthy receiver adds a restored shard's differences to the values that it holds, so a NaN's other sign would pass to the next number in that slot. |
| **One NaN wherever bits leave a partition** | All 6 variants pass |

Those bits are sent values, the partials of an export vector, aggregates, globals and Parquet output. The cost is one comparison per send of a double and per
partial, and none in the gather or the push. Three alternating runs of a warm PageRank (120M edges, four workers with four threads) took 35.9, 38.4 and 34.7 ms per
superstep at 1dac599, and 37.2, 38.3 and 37.4 ms at e0f6c76. The median is 4% higher, within the earlier range; refactorings also lie between the two.
