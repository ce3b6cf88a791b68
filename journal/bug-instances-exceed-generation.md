# Instances below the heap limit ended every worker

Found by a model tester, with `process-tests/workers/admitted_instances_end_workers.py`.

- **Symptom.** Two instances of 200 MiB on a heap of 512 MiB caused `OutOfMemoryError` on each worker.
- **Cause.** The check compared their sum with the whole heap, but an array must fit in one generation.
- **Fix.** Each instance counts as indivisible, and the check sums the whole ones that fit in each space.
- **Test.** The script.
- **Cost.** An instance of many small objects may be refused although it would fit.
