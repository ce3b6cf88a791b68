# Hadoop connectors are read-only

Users keep edges in `gs:` and `abfs:`, and had to copy them to S3 or HDFS first.

A safe commit needs two operations. A create must fail once its fenced directory is deleted, so that a paused worker cannot add a file to a finished
output. A rename must replace its target atomically, and must have no effect once its source is deleted. `FileSystem` guarantees neither: its `create`
makes parents, and an object store renames with a copy and a delete, so a deposed leader's delayed copy could publish a file again.

| Option | Result |
|---|---|
| Write through `FileSystem` | Rejected for the reasons above |
| Allow writes for a list of connectors, such as `abfs:` with a hierarchical namespace | Possibly safe, but the storage contract could not be run against any of them |
| Read through any connector, and refuse writes before the job starts | Chosen. A stored graph works too, since a read-only graph's layouts go to the job's directory |

No throughput was measured.

## Kerberos

The message for a missing ticket had a passing unit test, but never appeared against a real KDC: the RPC client wraps the `AccessControlException` in
two `IOException`s. The translation now searches the causes. `KerberosTest` runs its clients as child processes, because Hadoop reads credentials from the environment.
