# Where recovery differs from the three papers

Read: the abstracts and opening sections of Shen et al. (VLDB 2014, and the 2019 journal version's abstract) and of Yan et al. (arXiv 1601.06496),
and published summaries of Pregel (Malewicz et al., 2010). The full texts were not available, so the table compares only what those state.

| | Pregel | Shen et al. | Yan et al. | Lorvik |
|---|---|---|---|---|
| Recomputed | The lost partitions | The lost partitions | The lost partitions | The lost partitions |
| Where | | Spread over a subset of the nodes, by computation and communication cost | | The same, and the cost includes the later supersteps' slowdown |
| Logged | Outgoing messages | Outgoing messages; compressed in the journal version | Vertex states, from which messages are generated again | The export vector, or the combined point-to-point messages |
| Checkpoint | | | Vertex states and edge updates; messages are generated again | Vertex states and one outgoing value per vertex |
| API | | | Modified, so that messages follow from state | Unchanged |

The choices that matter:

- **Survivors run no program code.** Generating messages again from logged states makes every survivor repeat part of each redone superstep, so the
  stall grows with a whole superstep times the redo length. An export vector is nearly as small as the state, and replaying it is a lookup.
- **The checkpoint holds the outbox.** That costs 8 bytes per sending vertex and needs no restriction on programs. A program can still get the
  lightweight size: PageRank leaves its rank column constant until the last two supersteps, and a constant column packs to 4% of its size. Its
  checkpoint is 61 MiB for 10M vertices.
- **Results are bit-identical,** which needs a reduction order that ignores placement. So values are never combined per worker, although that would
  send fewer of them.
- **Redo has no barrier.** See `superstep-protocol.md`.

The best published ratio to a rollback is 30, on 40 nodes. `docs/benchmarks.md` has ours.
