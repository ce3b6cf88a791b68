# A restart of the stages read a changed input

- **Found by** a model that did not write the code. A job was `COMPLETED` on half of its files, or on a replaced graph, after a power loss or an upgrade.
- **Cause.** File versions and the graph's identity existed only in the reading stage's state. A restart of all stages, or a state of another format version, listed the input again.
- **Fix.** Each stage carries `pinned_inputs`, and a restart keeps them. `InputPins` compares every planned stage with them in one place, so it covers edges, vertex files, stored graphs, tables, mappings and change lists. Above 32 KiB they are in a file.
  For a stage of an earlier release they come from its state and its restart stage. Such a job continues from its finished graph or step.
- **Rejected without a trial.** Failing at once on "replaced during the job" covers only stored graphs. Repeating the first stage from its old state does not cover the tables that are listed later, or a new format version. A digest of the listing cannot name the file.
- **Tests.** `InputPinsTest`, `inputs/stage_restart_reads_replaced_input`, `operator/upgrade_reads_changed_input`.
- **Cost and limits.** One durable write per long listing. A restart fails if a Delta table has gained files. A job whose import an earlier release finished fails if its graph is damaged later. A job of 0.1.0 has no versions, and is not checked.

**A tester's finds.** A restarted `graph update` planned no step for a change list that had become an empty write, so its pin was never compared. The first plan now checks that every pinned list has a step (`data/restart_skips_emptied_changes`).
Damaged runs restarted all stages, also if the imported graph was intact, which failed a job whose import an earlier release had finished. A restart now keeps the failed stage's state and topics.
A job with incomplete pins continues from the finished graph or step in that state, as after the upgrade itself (`InputPinsTest.upgradeKeepsAnImportedGraph`, `StageResultsTest`, `operator/power_loss_after_upgrade_fails_job`).
Other jobs still read their input again, which also repairs a damaged graph.

**The reverse case,** a lead from reading: a list that was an empty write had no pin, so a restart read the files that it had gained. It is now pinned without files, which also covers the case above (`InputPinsTest`).
