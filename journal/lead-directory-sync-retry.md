# A failed directory fsync is retried

A model tester noted that a publication's retry skips the files that it has moved, and trusts a second fsync of the directory.

Without Lorvik, on Linux 7.3, we renamed 400 files on a loop device, made its writes fail during one fsync (`chattr +i` on the image), repeated the fsync three times, and mounted a copy of the image.

| File system | The retries | Durable renames |
|---|---|---|
| ext4, XFS, Btrfs | Fail | None |
| ext4 without a journal | **Succeed** | None |

So the lead is refuted for the first row. The second breaks the fault model's condition that storage keeps what it has synced, and is not fixed. Network file systems were not tested.

| Rejected | Reason |
|---|---|
| Move the files back, and rename them again | A deposed leader could take files out of an output that has `_SUCCESS`. |
| Never trust that directory again | One timeout of a soft NFS mount would block the publication, and a restart or another leader would not know of the failure. |
