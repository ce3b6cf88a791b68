# An S3 download accepted any range

- **Found by** a model that did not write the code, as a lead. A proxy that ignores `Range` would give a split the file's first bytes, and a shorter range would end it early.
- **Cause.** `S3Download` used only `Content-Length`.
- **Fix.** Each response must have the requested first and last byte. Without `Content-Range`, it must be a whole object that was requested.
- **Test.** `S3ResponsesTest`, with a mock server.
- **Cost.** A job behind such a proxy pauses.
