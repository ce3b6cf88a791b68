# A limited job kept a worker that could not run it

- **Found by** a model that did not write the code. A job with `--max-workers 1` failed or paused on a worker without the input's mount, disk space or memory, beside an idle one.
- **Cause.** A job at its limit never got another worker, and the failure policies took its workers for the cluster.
- **Fix.** The allocator exchanges the workers that `UnfitWorkers` selects. An input fails only once every usable worker has tried it. A failed jar copy also counts the free workers.
- **Test.** `sharing/limited_job_keeps_unfit_worker`, `LastingFaultsTest`.
- **Cost and limits.** An owner is exchanged only [after a shortage](limited-job-stays-on-full-owner.md). A job whose input no worker can read waits for the busy workers before it fails. Exchanges for memory follow the yield backoff.
