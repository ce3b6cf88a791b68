# Running every test after many fixes at once

**Question.** Seven sets of fixes were merged together, among them saves without a barrier. Do all process tests, also the 320 outside CI, and thousands of new seeds still pass? Do 1,000 local workers still lose 50 with equal bytes?

The process tests add up to ten hours, and the 1,000 workers need a large machine, so 8 cores cannot answer this. The smallest cluster that can is one machine with 32 cores.

## Result

Each group of 8 cores ran four or five tests at once, on the merge of the first seven sets.

| Tests | Result |
|---|---|
| The 351 process tests of CI | 11 minutes on 24 cores. Four failed, for the first two causes below. |
| The 320 others | 15 minutes on 32 cores. Three failed, for the last two causes. |
| Seeds 0 to 999, and 3,600 others | Only [300303](lead-verdicts.md) failed. |
| 1,000 workers | Not run: they need 113 GiB, and the machine has 62. |

- Punching holes gave the spill file a second descriptor. Two tests flipped bits through every descriptor, and so restored them. One failed its setup; **the other passed without any damage**. Both now damage each file once.
- WebHDFS redirects to the DataNode's host name, which a test's network could not reach. The harness now sets `localhost`.
- Two tests required `JAVA_HOME`.

Git merged two changes without a conflict that were wrong together: a segment's size came to include its index, and a saved log took its index's offset from those sizes. Reading the diffs found it.

Whole jobs with 100M edges, in three alternating runs against `cff25c5c`, wrote equal bytes in all seven rows. Together they took 46 s (46 to 48) against 49 (44 to 55), on a busy host.

`PeerCheckpointTest` used a notice beside three losses to get a checkpoint of the last superstep, and added workers after the following move. Such a notice now saves shards instead, so the workers never came.
It now requests a drain, which takes the same path as before, and keeps its assertions. A new case covers the notice.
