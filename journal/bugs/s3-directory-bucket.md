# An input in an S3 directory bucket failed

- **Found by** a model that did not write the code, with a mock of the documented rule. AWS was not used.
- **Cause.** Such a bucket lists only prefixes that end with `/`. The searches for a stored graph and for writers' marks list others.
- **Fix.** After status 400, the whole directory is listed and filtered. The check of the permission to list uploads uses a directory too.
- **Rejected.** Always listing the directory, which costs a request per partition of a table.
- **Tests.** `connectors/directory_bucket_input_fails`, `S3ResponsesTest`.
- **Cost.** One refused request per search in such a bucket.
