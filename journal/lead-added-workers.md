# `cluster start` does not restart added workers

By reading, this is the documented behaviour: `cluster start` starts enough workers to reach `--workers`, and the jobs resume on them.
`add-workers` also replaces dead workers, and each default share of memory assumes `--workers` processes, so counting every added worker would overcommit the machine.
`cluster start --workers N` stores a new count. The manual now says that `add-workers` does not.
