# The leader's bytes for an epoch

## Problem

Every owner got the same `Configure`: all shards and owners, the whole adopter map, every block of the storage checkpoint, and the peer copies of all lost workers.
Each of these grows with the cluster, so their sum over 1,000 workers was 179 MB, which a leader with a link of 210 MB/s sends in 0.85 s before a recovery can start.
The roofline is the placement, which every worker needs in order to address its frames.

## Options

| Option | Verdict |
|---|---|
| One message per owner | Rejected: the leader would serialize the placement once per owner, on its event thread |
| **A message with the owner's own part, and then the shared one** | Chosen. The shared one is still encoded once, and the worker merges the two |
| **No worker ids in the shards** | Chosen. Workers use only incarnations |
| A difference from the last epoch | Not built. It would remove the rest, but the leader would have to know which epoch each worker has |

An owner's part has the adopter runs that it owns or adopts, the checkpoint blocks that overlap its shards, and the peer copies of its restored shards.
The preloads and the subscription round of a move carried the checkpoint's manifest too, and never read it.

## Result

Serialized sizes for 1,000 workers with 32 partitions each and a storage checkpoint, without the job's specification: 171 KB per worker before, and 42.2 KB shared plus 0.6 KB of its own after.
That is 43 MB instead of 171 MB per epoch. No epoch was timed at that size.
