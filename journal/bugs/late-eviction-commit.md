# The simulator blamed an eviction that committed late

**Found by** the simulator's seeds 106386 at `64e0fddc` and 103626 at `05f31f4f`, as "the healthy worker was evicted".

**Wrong guess:** that a one-way isolation of 542 ms is too short for an eviction. The leader decided 467 ms into it, after every probe from two hosts had failed, which is the documented rule.

**Cause.** In seed 106386 the only coordinator was killed 8 ms after that proposal. It restarted 9.5 s later, and committed the entry that was in its log. The checker looked for a fault in the 5 s before the *commit*.

| Option | Verdict |
|---|---|
| The next leader drops the entry | Raft forbids it: that leader cannot tell whether the entry had committed |
| The state machine ignores a late entry | Members apply it at different times, so they would diverge |
| A second command confirms the eviction | That one can commit late in the same way, and every loss would wait for two commits |
| **Check the proposal** | Chosen |

**Fix.** `EvictionChecker` runs when a leader proposes the eviction, and allows 4.5 s, since no simulated commit without a fault takes more than 0.5 s. It is otherwise stricter: it also checks proposals that never commit,
and a fault after the decision no longer explains it. The late eviction costs one recovery, and the worker rejoins, which `DeadHostTest` scripts.

**The stricter check found a bug of the leader.** In seed 116874 it was paused for 6 and for 10 s within one suspicion, and then evicted a host that had returned 4.6 s before, on the probes from before the pauses.
A suspicion now starts again after a long pause, as the heartbeat timeouts do. `DeadHostTest.pausedLeaderEvictsNoHostThatHasReturned` is the test.
