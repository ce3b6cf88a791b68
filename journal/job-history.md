# Bounding a coordinator's memory

## Problem

The replicated state held every event and superstep record of 200 jobs, and each snapshot copied them. A redo from the input needs every record, and
`job events` needs every event, so neither can simply be dropped.

## Options

| Option | Verdict |
|---|---|
| Keep only the records since the checkpoint | No bound with a long interval, and a restart from the input could not verify its digests |
| A file on each coordinator's disk | A member with an empty disk would need a second transfer besides the snapshot |
| Segments of a fixed length in storage | Chosen. A name has one possible content, so it needs neither an index nor fencing |

The last 1,024 to 2,048 entries stay in memory, so that a following client and an ordinary redo never wait for storage. The metrics that summed the events
now read totals.

## Measurements

PageRank with 270,000 iterations on four vertices, one worker and a checkpoint interval of 1,000. One run each, on a shared machine whose default maximum heap was 30 GiB.

| Version | Resident memory | Snapshot |
|---|---|---|
| Release 0.1.0 | 2,059 MiB at the end | 27 MB |
| Archiving alone | 558 MiB at superstep 182,000, and growing by 1.2 KiB per superstep | 0.1 to 0.2 MB |
| Archiving, with G1 | 739 MiB at 74,000, and growing | The same |
| Archiving, with the parallel collector | 662 MiB at 262,000, and growing | The same |
| Archiving, and a full collection after 64 MiB of growth or a doubling | 429 MiB, constant from 160,000 | The same |
| Also with Ratis's retry cache cut from 60 s to 0.1 s | 493 MiB, constant from 165,000 | The same |

After 100 such jobs of 1,000 iterations, release 0.1.0 had 555 MiB resident and a snapshot of 9.6 MB. The last version had 472 MiB and 0.35 MB.
The archived events of the long job take 8.9 MB in storage.

The guess that a bounded state gives bounded memory was wrong. The live heap was about 45 MB, but neither the serial nor the parallel collector ran a full
collection while the old generation could still grow. G1 enlarged its heap to 5 GB. A small `-Xmx` would fail on a jar of 256 MiB.

The shorter retry cache reduced the heap after a collection from 40–50 MB to 26 MB, and halved the number of full collections. That run's resident memory was 80 MiB
higher from its first sample on, although its heap was smaller. The cause was not found; its build also contained unrelated changes.
