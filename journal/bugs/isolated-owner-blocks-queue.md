# An isolated owner puts every free worker on the blocklist

**Found by** a model tester, who read the fix of [the allocator](allocator-ignores-blocklist.md).

**Symptom.** A job with `max_workers=2` ran on one worker, which reached the leader but no other worker. Three healthy workers joined, and all were on the blocklist after 47 s.
A second job then stayed `QUEUED` without a reason, beside two idle workers.

**Cause.** A move to a joiner times out, and `LinkFaultPolicy` blames the joiner. `WorkerAllocator` exchanges it for the next free worker, which fails alike.
`LinkRepairDetector` requires links to every owner of any job, so none is unblocked, and a queued job gets no blocked worker.

**Fix.** A job that can run exchanges its blocked workers once for each set of owners. Then it keeps them, and the other workers stay free.

**Limit.** Up to twice the job's free slots are still blocked until the links work or the job ends, so a small cluster may have no worker left. Blaming the owner once two joiners fail only with it would avoid that, and was not tried.

**Test.** `sharing/isolated_owner_blocks_queue`.
