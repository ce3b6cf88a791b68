# Permanent storage errors

## Problem

Every exception of a storage client became an outage, so a wrong region or a client's defect paused a job without end.
The opposite mistake costs more: a transient fault that fails a job loses hours of work.

## Options

| Option | Result |
|---|---|
| Fail on every unchecked exception | Wrong: the AWS SDK reports outages with them, and Hadoop wraps a DNS failure in `IllegalArgumentException` |
| Fail on every status 4xx | Wrong: expired tokens, request timeouts and failed conditions have such a status |
| Fail after a number of attempts of an operation | The count includes an earlier outage, so the first odd response of a restarting server would fail the job |
| **Three classes** | Chosen; see below |

A wrong configuration fails at once, and an I/O error never does. A listed rejection, or an unchecked exception without an I/O cause, fails once one
process has seen it 8 times over at least 30 s, with no gap above 2 minutes. These limits are a judgement, not a measurement.
Invalid credentials still pause, because a provider can renew them.

Retry jitter is a function of the worker's incarnation or the task's index, so the simulator stays deterministic.

## Wrong guesses

- A cause attached to an `S3Exception` does not always survive: the SDK rebuilds the exception of a `HEAD` request unless it has an error message.
- The context class loader was not the only obstacle to erasure-coded files. A positional read into a confined memory segment reported
  "2 missing blocks" on a healthy cluster. Hadoop fills the destination on pool threads, so these reads now go through a new array.
