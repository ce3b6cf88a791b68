# Library contracts

What the code assumes of each library, against the source named in each row. A row without a test or a figure was checked by reading only.

## Netty 4.2.21

The source jars of `netty-transport` and `netty-transport-native-unix-common`. Those of `netty-common` and the epoll classes were not available.

| Subject | Source | Finding | Action |
|---|---|---|---|
| Name resolution | `Bootstrap.doResolveAndConnect0` | Runs on the event loop, and the default resolver blocks | `HostResolvers`. A test connects by name; none has a slow lookup. |
| A refused connection | `Errors.newConnectException0` | One type for most errors, with `strerror`'s text | The probe matches that text, and the launcher fixes the locale |
| Lost machines | Linux's keepalive | An idle socket, and a partly received frame, stayed for two hours | Probes start after 10 minutes |
| Rejoined workers | Our own code | The connection to the old incarnation never closed, since its process lives | Closed by the first frame for the new one; tested |
| Payload ownership | `FrameTransportTest` | No leak after a write or a close, also with TLS | None |

## HDFS 3.5.0

| Subject | Source | Finding | Action |
|---|---|---|---|
| A silent DataNode and a read | `DFSInputStream` | It takes the first located replica, waits our 3 s, and remembers the failure for that stream only | Open files are cached for 2 s instead of 10. A reload starts after 4 s of silence, so its locations are at most 2 s old, and the NameNode lists a stale replica last after 3. |
| Cached sockets | `BlockReaderFactory`, `PeerCache` | A timeout on a cached socket is retried on a new one, which explains the 6 s in `storage-backends.md`. They expire after 3 s, before a recovery starts. | None |
| Every replica fails | `DFSInputStream.refetchLocations` | Our window of 250 ms applies, not the default 3 s. It then throws, and the job pauses. | None |
| A replaced graph | `SectionWriter`, `Sections` | The suspected false report of damage cannot follow an import: data files have unique names, and manifests bypass the cache | None |
| A silent DataNode and a write | `DFSClient.getDatanodeReadTimeout` | 3 s plus a constant 5 s per DataNode | Not configurable. It delays a checkpoint or the output. |
| Durability without `hsync` | `DFSOutputStream`, `BlockReceiver` | A block's last packet syncs its data and its directory | None |
| Several lost DataNodes | `DatanodeManager`, `BlockManager.chooseSourceDatanodes`, `PendingReconstructionBlocks` | Until a DataNode is declared dead, it may be chosen as a copy's source although it is stale. By default that copy is ordered again after 5 to 10 minutes. This may be why six losses in 100 s took a block. | Server settings: `dfs.namenode.reconstruction.pending.timeout-sec` and `dfs.namenode.heartbeat.recheck-interval`. Their effect is not measured. |

## AWS SDK 2.59.7 and S3

The S3 client's source jar was not available, so its behaviour was tested through a proxy in front of SeaweedFS. Nothing was tested against AWS.

| Subject | Source | Finding | Action |
|---|---|---|---|
| A silent server | `SdkHttpConfigurationOption`'s bytecode | 30 s per attempt, on the recovery path | Downloads wait 5 s; tested. A copy may need the 30. |
| An error with status 200 | The API reference of `CompleteMultipartUpload` | Missing one would lose a moved file. The SDK retries it for a completion and for a copy. | A test |
| Multipart limits | The user guide: 10,000 parts of 5 MiB to 5 GiB | Our parts grow from 8 MiB to 1 GiB | None |
| A retried completion | Issues of MinIO and S3Mock | AWS accepts it, and some servers answer `NoSuchUpload` | None: the commit fails, and the engine retries |

## Ratis 3.3.0

`consensus.md` has the earlier findings.

| Subject | Source | Finding |
|---|---|---|
| Log durability | `BufferedWriteChannel.flush`, `RaftServerConfigKeys` | Every flush is forced, since unsafe and asynchronous flushing are off |
| A damaged log | `LogSegment.loadSegment`, `SegmentedRaftLogCache` | A damaged last segment is truncated, which the guards treat like an old disk. Damage in an earlier one leaves a gap, and the member refuses to start. |
| Failed calls | `LogAppenderDefault` | It retries every `IOException` of ours except `InterruptedIOException`, which only an interrupt causes |
| Pauses | `RaftServerProxy.handleJvmPause` | Both thresholds are overridden |
| A vote's durability | `AtomicFileOutputStream.close` | **The file is synced, but not its rename** |

So a power loss just after a vote could undo it, as an old or empty disk does. The high-water mark refuses a second vote once the first leader has written it. Before that, the member
could elect another leader in the same term. If the first leader also has uncommitted entries that the second lacks, and stays away until the second no longer leads, their logs
could differ unnoticed. This is by reasoning, and needs two faults within about a second of an election, and a third later.

The voter and the candidate now sync the directory before a vote counts. That second fsync halves the disk latency at which elections time out, which we accept for safety.
A replaced disk needs more; see "A forgotten vote" in `consensus.md`.

Ratis never deletes a snapshot that it was receiving (`tmp`), writing (`*.tmp`) or replacing (`sm.tmp*`) during a crash. A member deletes them when it starts.
After a crash between the two renames of an installation, `sm` is missing and `sm.tmp*` has the only snapshots that precede the log, so it is renamed back first.
Without that, Ratis starts with a purged log and no snapshot, and never applies an entry.

## Uncommitted files

A kill or an outage during a write leaves a hidden file or a multipart upload. Most writes go to a job's directories, which are deleted. The others call
`Storage.deleteUncommittedFiles`. It needs no clock and no owner, because a live writer that it hits fails to commit and is retried. A fixed temporary name
would need no deletion, but two writers of one file could then publish a mixture.

| Write | Its remains are deleted |
|---|---|
| A high-water mark | When its member starts, and before the first write after a failure |
| A jar | By the sweep of unused jars |
| `_SUCCESS`, and S3's copies into an output | By the repeated publication |
| A layout's manifest, and S3's copies beside it | By the next publication of a layout |
| The probe of a `file:` output, and the nonce | By the next attempt |

One case remains: a new cluster's first leader that dies between writing its nonce and committing it leaves that directory, which looks like another cluster's.
