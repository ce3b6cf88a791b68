# A small worker kept its freed pages

- **Found by** a model that read the code. The resident size was not measured.
- **Cause.** `releaseFreePages` reset its count without a trim below 16 MiB. With less than 512 MiB, a worker requests a release after fewer bytes than that, so it might never trim during a job.
- **Fix.** A release at the memory limit needs only 256 KiB, and a skipped release keeps the count.
- **Test.** `FreedPagesTest.smallManagerReleasesPagesAtLimit`.
- **Cost.** A small, full worker calls `malloc_trim` once per 32nd of its limit that it frees, as larger ones do.
