# Predecessor offers exceeded their receiver

- **Found by** a model tester. With `--predecessors`, many partitions had edges to one id range. The job failed for memory, or for 2^27 received messages.
- **Cause.** `Predecessors` limits each sender, and the receiver pinned all messages of a partition channel in one buffer.
- **Fix.** `PartitionChannelReader` divides messages beyond a sixteenth of the memory into pages, and pins one. Its limit is that of `getCount`, 2^31 − 1. This serves every program, and changes no output.
  A quota per pair of partitions was rejected: it would multiply the supersteps of graphs whose edges go to few partitions.
- **Tests.** `WorkingSetTest.partitionReceivesMoreMessagesThanFitInMemory`, `algorithms/predecessor_offers_exceed_receiver`.
- **Cost and limits.** A read checks the page's bounds, and a copy replaces the counting sort. Neither was measured. Over 715 million offers to one partition in one superstep still fail the job, which takes more than 5,461 senders.
