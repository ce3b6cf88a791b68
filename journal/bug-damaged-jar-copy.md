# Later damage of a jar's local copy went unnoticed

- **Found by** a model, in the audit for [the spill file](bug-damaged-spill-file.md). It was reproduced only in a unit test, where a resource had other bytes.
- **Cause.** The entries were verified once, after the copy, but are read on demand.
- **Fix.** `VerifiedEntryStream` checks the CRC at each read of an entry.
- **Test.** `JarClassLoaderTest.detectsLaterDamageOfTheCopy`.
- **Cost and limits.** One CRC per read. The exception reaches the program, so it may fail the job instead of evicting the worker. A resource that is read only in part is not verified.
