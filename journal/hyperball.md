# Harmonic centrality in passes

## Problem

HyperBall keeps one counter per vertex, and here also its copies in the outbox, the frames, the inbox and the log. With 1,024 registers and 5M vertices, each copy has about 5 GB.

## Options

| Design | Result |
|---|---|
| Whole counters | Not built: the property and the outbox alone take 10 GB |
| Passes over slices, with one estimate from all registers | Not built: it needs a partial sum per vertex and distance |
| The mean of independent runs | Not built: every vertex sends in each run's first superstep, and small balls keep a small counter's collisions |
| Passes over slices, with one estimate per slice | Chosen |

A vertex sets one register, so a slice of 64 registers is a complete counter of the vertices that fall in it. Ball sizes add up over the slices, and so does the centrality.
Ertl's estimator needs no switch between small and large counts, so there is no jump for the differences between distances to amplify.

The price is one barrier per pass and hop. The generated crawl has chains that take 2,008 supersteps per pass; `iterations` cuts those off.

## Accuracy

cnr-2000, seeds 0 to 2, against breadth-first searches from all vertices:

| Registers | Spearman correlation | Mean relative error | Supersteps |
|---|---|---|---|
| 64 | 0.9908, 0.9967, 0.9944 | 3.7%, 1.7%, 9.1% | 47 to 80 |
| 128 | 0.9943, 0.9965, 0.9976 | 1.9%, 6.2%, 3.6% | 129 to 160 |
| 256 | 0.9990, 0.9972, 0.9986 | 4.2%, 4.5%, 3.3% | 225 to 287 |
| 512 | 0.9994, 0.9995, 0.9994 | 0.8%, 3.3%, 7.4% | 454 to 499 |
| 1,024 | 0.9989, 0.9986, 0.9998 | 1.6%, 1.7%, 0.3% | 917 to 924 |

The target was 0.99. 64 registers reach it only narrowly, so the default is 256.
