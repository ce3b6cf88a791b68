# 200 ms of resets counted as an exit

A model tester found it with `workers/firewall_reload_counts_as_exit`.

**Cause.** A closed connection and one refused probe evicted the worker.

**Fix.** A firewall sends resets, but no FIN. After a reset from another host (`ResetDetector`), an eviction needs eight refusals in a row, 100 ms apart.
They do not count while most workers are disconnected. A longer rejection of one worker still counts as an exit, since the answers are the same.

**Tests.** `DeadHostTest.takesOnlyLastingRefusalsOfMinorityForExits`, `ResetDetectorTest`.

**Cost.** A process that exits with unread bytes also sends a reset, and is then evicted 0.7 s later.
