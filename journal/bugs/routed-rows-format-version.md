# An upgrade misread the routed rows of an unfinished import

Found by a model tester, who replaced the build of `70285fe0` during each stage of a clustered import.

- **Symptom.** After an upgrade in the stage `build chunks`, the job failed with `internal error: java.lang.IndexOutOfBoundsException`.
- **Cause.** Routed rows lost their count word, but the version of the temporary files stayed 5. Release 950fe023 has version 4, and was not affected.
- **Fix.** `GraphPreparation` has format version 6, so the job repeats the unfinished import.
- **Test.** `InputPinsTest.upgradeRepeatsAnImportOfFormatVersion5`.
