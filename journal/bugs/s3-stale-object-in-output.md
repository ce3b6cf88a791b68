# A paused worker added an object to a completed S3 output

It was a known issue, which a model tester reproduced with `data/known_25_stale_object_in_output`.

**Cause.** The job's end fences paused writers by aborting their multipart uploads. Without `s3:ListBucketMultipartUploads` it found none, and silently aborted nothing.

**Fix.** Creating a claim first lists uploads, so such a job fails at once with the permission's name, before it has written or computed anything.

**Rejected.** Workers could report each upload id to the leader before they complete it, but that takes a Raft commit per staged file.

**Test.** That script, which now accepts this refusal if the output stays empty. Its `--control` run still delays the request.

**Cost.** One request per job, and credentials without the permission no longer work for outputs.

**A permission that is revoked during the job** left the same object for good (`connectors/revoked_listing_leaves_object`). A sweep now counts only if it could list the uploads, so the last 8 ended jobs are swept every 10 s
until the permission returns. The object is visible until the next sweep: without the upload's id, no request can prevent it. Each sweep of an S3 output costs one more request.
