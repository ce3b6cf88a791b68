# Two paused jobs exchanged the workers without end

- **Found by** the simulator, with seed 407363. Three jobs waited for full disks, and the leader committed a new allocation every few milliseconds, also after the disks had space again.
- **Cause.** A job that has been paused for 5 s yields to any other. Its timer restarted only when the job advanced, and no inactive job advances while an allocation is proposed.
  So a job got the workers with an expired timer, and lost them in the same pass, before it could start an epoch.
- **Fix.** Each scheduling pass restarts the timer of every inactive job.
- **Test.** `SimulatorTest.jobsThatWaitForFullDisksComplete`. It was not reproduced on real processes.
