# A worker was evicted for a link that worked again

- **Found by** the simulator, with seeds 200500309 and 200501363. A slow executor or a storage outage delayed the save after a link fault. The link passed its probes meanwhile, and 20 to 30 s later the save's timeout evicted the worker with its state.
- **Cause.** Nothing withdrew a deferred eviction. Its timer also outlived it, and could end a later save of that worker early.
- **Fix.** The end of the link quarantine cancels the deferred eviction. A timer applies only to its own deferral.
- **Test.** `SimulatorTest.linkRepairDuringSaveCancelsEviction`.
- **Limit.** A save that is being written is still awaited and committed, now without a timeout of its own.
