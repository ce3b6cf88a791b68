# Channel kinds

## The problem

A channel's kind was a set of nullable fields and predicates: `layoutKey`, `monotone`, `isMode`, `isLabel`. `Outbox`, `ChannelWriter`, `Partition`, `PartitionRunner`,
`SparseExchange`, `DenseInbox`, `ProgramSchema` and `RecordBuilder` each tested them, so a new kind would have changed 15 to 20 files. A record's `denseChannels` meant
"export vectors" for one kind and "a bitmap of the senders" for another.

## The options

Only the last was built, so the others have reasons and no numbers.

| Option | Result |
|---|---|
| A sealed type with a switch at each step | The compiler finds the switches, but a kind still changes all their files. Without a named module, its subclasses must also share one package. |
| Four independent kinds | Every channel accepts point-to-point messages, and a histogram channel shares nearly all of a gather channel's exchange. That code would exist several times. |
| A `ChannelWriter` subclass per kind | `VertexCursor.sendToNeighbors` has one type profile for all programs of a worker, and C2 inlines at most two receiver classes. A third kind would cost a call per vertex. |
| **`ChannelKind` as a factory. Monotone and gather extend direct, and histogram extends gather.** | The writer stays final, and asks the outbox once per partition for a column or a `SenderSink`. |

`RecordBuilder` needs the kinds, and they need `compute`, which needs `program`. So the master moved to a package above the kinds. `ChannelSpec` is now only what the
program declared. A dense bit has one meaning, that any partition may have input; the kind defines the bytes.

Two seams remain. `Schema` has a method for each way to declare a channel, and `ProgramSchema` validates those calls. The gather package also writes the `CHANGES` chunks,
which only the histogram kind selects.

## The JIT compiler

Three direct calls per vertex became virtual, each with one implementation: `addSender`, `forbidsChange` and `getReducedLong`. `-XX:+PrintInlining`, on workers that ran
all five algorithms, shows that C2 binds each by its type profile, and inlines the last two where they are hot. The guess was that class hierarchy analysis would need no
guard, but each has a class check. `addSender` was inlined at 44 of 47 call sites before, and at none behind its interface ("too big"). An `inline` command in
`worker-jvm.options` restores that. A kind that adds a third implementation of one of them must measure again. No timing was taken on an idle machine.

## Memory estimates

`MemoryEstimateTest` bisects the memory limit at which two workers run five supersteps, each with a checkpoint, on a random graph of 32,768 vertices and 131,072 edges.
The ratios are that limit over the estimate, in steps of 1/32:

| Channels | Slots and ghosts counted per layout | Per channel |
|---|---|---|
| One direct | 1.03 | 1.03 |
| One gather | 1.06 | 1.06 |
| One always-dense gather | 1.09 | 1.09 |
| Four of those | **2.28** | 0.94 |
| One histogram | 1.03 | 1.03 |
| Four of those | **1.72** | 0.91 |
| One label | 1.03 | 1.03 |
| One monotone | 0.81 | 0.81 |
| Four of those | 1.03 | 1.03 |

Channels with equal options share a layout, but each has its own export vector and inbox. The import's formula could not know that. Each kind now passes its bytes per slot,
ghost and row entry in `GraphRequirements`. Ratios up to 1.18 fit in the 15% that placement leaves free. Point-to-point messages are not estimated, because they can spill,
so the test sends few.

## The shard's alternatives

`KeyframePolicy` owns the choice between differences and whole values, and the logging again at a checkpoint. `DeliverySchedule` is early or late delivery, and
`SuspendableLoop` is suspension. Retention already lived in `Delivery` and `InboxRange` alone. The last two have one implementation each, so they got no interface.

## Checks

The five algorithms on four graphs (web, R-MAT, and a weighted one as directed and undirected) have the same output hashes as before, on three worker processes.
3,000 simulator seeds pass, and the stored files of 0.1.0 open. Every outbox still stores the list of other senders, which only the monotone kind fills, so that the
checkpoint format is unchanged.
