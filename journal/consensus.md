# Consensus on Ratis

All timings here were taken on a shared 32-core machine with a load average of 5 to 16, with the members in one JVM. They are a guide only.

## Raft on our own transport

| Option | Outcome |
|---|---|
| Ratis's gRPC transport with mutual TLS | A second network stack to start and secure, and no place to intercept votes. Not built |
| Ratis's `RaftServerRpc` interface on our authenticated connections | Chosen: three calls, and the guards below see every vote and acknowledgement |

| Members | Median commit | 99th percentile |
|---|---|---|
| 1 | 0.9 ms | 4 ms |
| 3 | 6.1 ms | 16 ms |
| 3, one down, marks in memory | 7.0 ms | 20 ms |

With election timeouts of 0.5 to 1 s, six failovers took 0.76, 1.04, 1.20, 1.21, 1.31 and 1.58 s.

Ratis's default appender sends no heartbeat while an append is outstanding, and a leader steps down after a second without responses.

| Attempt | Result |
|---|---|
| Count every status poll as a response | Wrong. Ratis schedules heartbeats from the last response, so an idle leader sent none and was voted out every 1.3 s |
| Count a poll only during an append | A 64 MiB entry on 2 cores started an election in 1 of 3 runs |
| During an append, send real heartbeats on a second connection | Chosen. No election in 6 such runs |

With 450 ms added to every fsync, the first leader kept its term through 8 commits, and a failover finished 3.5 s after the leader began to close. With
1,200 ms no leader was elected in 60 s, probably because a vote takes longer to persist than a candidate waits. That limit remains.

## Order and reads

One batch is in flight. It carries the term that proposed it and is void if Ratis appends it in another term.

Ratis's linearizable read cannot be used: `ReadIndexHeartbeats` skips the quorum round when the commit index was acknowledged before, so an idle former
leader would answer. A read joins the next batch instead, which may be empty. A single member answers at once.

## Empty and old disks

Raft assumes that a member keeps what it acknowledged. If A and B commit while C lags, and B returns with an old disk while A is down, B elects C.

| Option | Why not |
|---|---|
| A counter of starts per member in storage | Misses a copy taken while the member ran, such as a VM snapshot |
| A mark per member before each acknowledgement | A storage write in every commit, and no commit while storage is down |
| Every restarted member waits for a leader or for all members | With one of three lost, restarting another stops the cluster for good |
| Removing the member and adding it again | Repairs, but needs one of the above to detect the problem |

The chosen rule has two parts:

- The leader applies an entry only when every member has it, or when a high-water mark in storage covers it. A healthy cluster never waits for
  storage and writes a mark at most once a second. After an awaited write a quorum must confirm once more that it has the entry, since a member could have lost it and read the
  earlier mark in the meantime.
- A member reads the marks once after its start, and answers nothing before that. It neither supports a candidate nor campaigns
  with a log that ends before the highest mark, and it rejects leaders of earlier terms.

At first a member read the marks before each vote until it had caught up, and the leader's second quorum needed only heartbeats. With five members and
200 ms per S3 request, no leader was elected after a restart: the reads outlasted the election timeout, at which Ratis interrupts them. The stricter
quorum makes one read sufficient, and it runs in the background.

So a member that has not caught up can vote, but only for a candidate that provably has every applied entry. Forbidding that vote would be no
safer, and in the example A could never be elected again, since both B and C are behind.

Removing one rule at a time:

| Removed | Result |
|---|---|
| The comparison with the mark | The lagging member is elected and 100 commands are lost, with an old disk and with an empty one |
| Resetting the match index of a follower that lost entries | It does not catch up in 60 s, because Ratis never goes back below the match index |

Ratis candidates also ignore the votes of members with an empty log, which would leave the only intact member of three without a majority. The reply
omits the last entry for that reason.

A single member cannot catch up, so it refuses to start when its last command precedes the mark. Comparing the last log entry would be wrong, since
each refused start appends a configuration entry.

### Limits

- With a member down and storage down, commits wait. A member that restarts while storage is down also waits.
- The mark of a healthy cluster lags by up to a second. Those entries can be lost if a majority of disks is rolled back and the other members are down, or
  if the disk of a single member is rolled back by less than that.
- By reasoning, not seen in a test: if the leader is paused between a commit and its mark, the other copy is rolled back, and the other two elect a
  leader, that entry is replaced. Nobody was told of it, but the old leader rejects the replacement until it restarts or receives a snapshot.

## A forgotten vote

B votes for A in term T, A pauses, and B's disk is replaced. No mark has term T yet, so B can elect C in T, or in an earlier term. By Ratis 3.3.0's source,
both leaders can then commit: `ServerState.recognizeLeader` rejects a second leader only while it remembers the first, which a restart or a pre-vote ends, and
`computeTruncateIndices` takes entries with the same term and index to be equal. A test shows the second election; the two commits are by reasoning.

| Option | Why not |
|---|---|
| The elected leader claims its term before it proposes anything | Too late. Ratis has appended a configuration entry by then, which can later pass for the other leader's command at that index |
| A restarted member skips the term after the mark | Failed elections use up any number of terms without a mark |
| Each term belongs to one member | Needs Ratis's private state, and B could still support an earlier term |
| Every vote request waits for a write to storage | No election while storage is down, or slower than the election timeout, since each retry has a new term |

The chosen rule mirrors that for commits (`CandidacyGuard`):

- A vote counts only if the candidate recorded its term in storage before it asked, or if every member granted it. The record is written when the first pre-vote is granted.
  Ratis repeats pre-votes in the same term, so any write latency is tolerated, and an isolated member writes nothing.
- A starting member raises its term to the highest recorded one, and gives no vote in it.

A failover costs one more small write, as each commit does while a member is down. Without storage, commits needed every member already. Now the election does too,
so only a member with the longest log can win it. A recorded term without an election makes the next restarted member depose the leader once.

Seconds from closing the leader's connections to a ready successor, as the median and range of 12 failovers in one run, with three members and delayed in-memory storage:

| Version | 5 ms per storage call | 100 ms |
|---|---|---|
| No record | 1.20 (0.68 to 1.36) | 1.11 (0.77 to 1.46) |
| Record, then repeat the pre-vote | 1.99 (1.47 to 2.30) | |
| Record, and count the first pre-vote (chosen) | 1.13 (0.56 to 1.62) | 1.35 (0.94 to 1.81) |

Repeating a pre-vote looked harmless. But granting one restarts the voter's timer, after which Ratis takes the dead leader for valid and rejects the next.

## A delayed write of a mark

Storage may execute a request after its client has timed out or crashed, and has written a later mark. That lowers the mark. With the old mark written back by a test,
one member lagging, a second with an empty disk and the leader down, 10 of 13 acknowledged commands were lost.

| Option | Outcome |
|---|---|
| One file per mark, and the highest in a listing | Not built. A listing can miss both the deleted file and the new one |
| S3: `If-Match` with the last ETag, or `If-None-Match` | Chosen. SeaweedFS answers a replayed request with 412. A process's first write costs one more request, and a lost response costs the retry interval of 1 s |
| `file:` and HDFS: delete the uncommitted files at the start and after a failure | Chosen. A delayed rename then has no source |

Each member has its own directory. In a shared one, two candidates whose writes take longer than the retry interval would delete each other's files without end.
