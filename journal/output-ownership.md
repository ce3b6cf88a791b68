# Output ownership

## Problem

Release 0.1.0 checked once that an output was empty. Two clusters could then publish into it, a paused leader could write `_SUCCESS` into a reused
location, and paused workers recreated their staging directory. The simulator missed all three: it never reused a location, and its storage work runs in one instant.

## Options

Only the bold ones were built. The others were rejected by reasoning, not by measurement.

| Question | Option | Verdict |
|---|---|---|
| Claim | One fixed name, created exclusively | Its release is a delete by name, which a stale leader repeats against the next owner |
| | **A name per job, cluster and term; create, then list** | Every delete is harmless. Simultaneous claimants all withdraw, and try five times with random delays. |
| Fence on files and HDFS | A directory per epoch | Leaders of one job make the same moves, so only the job's end needs a fence |
| | **The claim is the staging directory, and only its marker's write creates it** | No writer's code changes |
| Fence on S3 | Copy from the staging directory | The server may finish a copy whose source it has already read |
| | Workers upload to the final keys | Saves the copy, but an import reads its own staged files |
| | **Copy into multipart uploads, commit their ids, complete them** | 4 requests per file instead of 3, 32 at a time |

A claimant also lists the output before it creates its claim, because [a claim beside files stays](bugs/restore-exposes-partial-output.md) as the mark of a partial output.

A job costs three more Raft commits: the claim, the prepared moves and the publication's result. The result precedes the release, so a successor
can tell a released claim from one that a user deleted.

## Audit of stale operations

| Operation | `file:` and `hdfs:` | `s3:` |
|---|---|---|
| A leader creates a claim | Not fenced. It lists, and withdraws at once from a used output; from an empty one when its replica shows that the job went on, for up to 600 s. Sweeps delete it too. An empty directory may remain. | The same |
| A worker writes a staged file | Fails, because the parent is missing | Its multipart upload was aborted, or began after the marker's deletion and is never completed |
| A leader publishes a file or `_SUCCESS` | The rename's source is missing | The upload was completed or aborted |
| A leader or a sweep releases a claim | Unique name | Unique name |
| A leader aborts uploads in an output | None exist | Only the job's file names, by id, and only if its marker exists after the listing |
| A leader deletes the directory of a failed job | Only if empty | None exists |
| A worker publishes a layout | Renames from a fenced directory, which was deleted with the graph | `graph delete` aborts the upload. After another tool's deletion a prepared upload can complete: another graph's identity is ignored, and an identical graph fails with a missing file. |
| A worker writes a checkpoint, run or private layout | The name has the job, and the epoch or attempt; only committed names are read | The same |
| Deletion of checkpoints, runs or a job directory | Only names that a committed command made obsolete, which are never reused | The same |
| A leader writes the nonce | Always the same content | The same |
| A leader deletes an unused jar | The name has the term of its upload. A later term reuses it only while a retained job names it. | The same |

## Wrong guesses

- Reading the marker before and after a `PUT` seemed enough on S3. If the worker dies between the two, or the server runs its request late, the object stays in a completed output; a test that repeats the recorded requests showed that. Now every staged file is a multipart upload: start it, read the marker, complete it. The deletion removes the marker, aborts the uploads, and only then lists the objects. That is five requests per small file instead of three.
- SeaweedFS 4.18 then refused to copy such an object under the condition of its own ETag. A copy in one request needs no condition.
- A jar named only by its hash looked idempotent, but its deletion is not. A random name per upload would make a repeated submission differ from its job, so the name has the term.
- One listing seemed enough for a claim. A listing reads names and then their status, so it can miss both the claim and the files of a job that ends in between. A claimant lists twice.
- An idempotent move accepts an existing target. After a user deletes a live claim, that target may be another job's, so the leader reads its marker after the moves.
- Deleting uncommitted files beside an output looked like cleanup. It broke other writers' open files, on every backend.
- Looking for `_SUCCESS` in an output's ancestors missed a job that was still running. A claimant also looks for claims there: before it creates its own, so that it leaves no directory, and afterwards, so that one of two concurrent claimants sees the other. It lists by prefix, since an ancestor may hold millions of objects.
