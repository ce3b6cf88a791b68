# A hung load kept a cancelled job's instances on the heap

- **Found by:** A model tester.
- **Symptom:** The next job's instances did not fit, and the worker exited with `OutOfMemoryError`.
- **Cause:** The next job got new compute threads, while the blocked one retained the `JobContext` and delayed its closing.
- **Fix:** A closed job's runners drop their instances when the job is isolated. Static fields, and instances that a running call or a function in the schema references, stay: that is open.
  A refusal by the worker was rejected without an attempt, because it would fail the next job whenever the leader knows of no hung call.
- **Test:** `coordinators/hung_read_retains_instances`. Its `check_static_field` is an expected failure.
- **Cost:** One volatile read per partition and superstep. The heap budgets count the instances until the call returns.
