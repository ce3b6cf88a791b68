# Restored coordinators waited without naming a remedy

- **Found by** a model tester, who restored all three directories from a backup that lacked a later job.
- **Cause.** No log reaches the high-water mark, so refusing every candidate is right. But a member could not tell that from the absence of the one with the latest log.
- **Fix.** `MemberState` says whether a member's log ends before the mark. If all members answer so, each logs the remedy and returns it with its 503.
- **Rejected without a trial.** Adding the remedy to the existing warning would advise deleting the marks while the latest log is only down. Electing anyway loses confirmed jobs.
- **Tests.** `DamagedDiskTest.membersThatAllLackMarkedEntryNameRemedy`, which also applies the remedy, and `coordinators/restored_coordinators_elect_no_leader`.
- **Cost.** One byte in a message between coordinators, which must have the same build.
