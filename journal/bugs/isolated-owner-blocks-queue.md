# An isolated owner puts every free worker on the blocklist

**Open.** Found by the tester coretest, who read the fix of [the allocator](allocator-ignores-blocklist.md).

**Symptom.** A job with `max_workers=2` ran on one worker, which reached the leader but no other worker. Three healthy workers joined, and all were on the blocklist after 47 s.
A second job then stayed `QUEUED` without a reason, beside two idle workers.

**Cause.** A move to a joiner times out, and `LinkFaultPolicy` blames the joiner. `WorkerAllocator` exchanges it for the next free worker, which fails alike.
`LinkRepairDetector` requires links to every owner of any job, so none is unblocked, and a queued job gets no blocked worker.

**Fix.** None was tried. The leader could blame the owner once two joiners fail only with it, or keep a blocked joiner in the job's slot.

**Test.** `sharing/isolated_owner_blocks_queue`, which is expected to fail.
