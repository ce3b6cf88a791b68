# `**` matched one directory level

- **Found by** a model that did not write the code, as a lead. `edges/**/*.txt` omitted the files at other depths.
- **Cause.** Each component of a glob is matched separately.
- **Fix.** `**` is an error. As the last component it stays, since a matching directory is read whole. A job of an earlier release keeps its meaning.
- **Rejected.** Matching any depth, which is a new feature, and would change the checks of overlapping locations and of writers.
- **Test.** `TableDirectoriesTest`.
- **Cost.** `**` on a tree of one level must become `*`.
