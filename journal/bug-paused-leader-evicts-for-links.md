# A paused leader evicts workers for link faults (open)

- **Found by** the simulator, in 2 of 20,000 seeds. Not reproduced on processes.
- **Cause.** With seed 4008447, the leader acts on failed probes that it read after its own pause. With seed 4010670, repeated pauses apparently look like a link that drops large messages.
- **Fix.** None was tried. Both monitors could discard their evidence after a pause of the leader.
- **Tests.** `SimulatorTest.pausedLeaderStillEvictsHealthyWorker`.
- **Cost and limits.** None yet.
