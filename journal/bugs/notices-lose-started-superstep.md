# Notices for all workers lost the superstep after a checkpoint

- **Found by** the simulator, with seeds 403345 and 406553. In one, an owner was disconnected. In the other, the job had yielded during superstep 0.
- **Cause.** Without a running epoch, the leader released the workers if the checkpoint had every superstep *with a record*. The workers had already computed the next one.
- **Fix.** `RecordSequence` knows whether the superstep after its last record has started, until a hold shows that every shard is at the barrier. A new leader assumes that it has.
- **Test.** `SimulatorTest.noticesForAllWorkersSaveStartedSuperstep`.
- **Cost.** In this case too, the workers now wait for a checkpoint or a save, or for their timeout.
