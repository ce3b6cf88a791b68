# A filter compared dates of different formats as text

Found by saving a sample file with other date formats.

- **Symptom.** With `time>='2026-01-15'`, a column of `15/01/2026`, `15 Jan 2026` or serial numbers kept or dropped the wrong rows, with exit code 0.
- **Cause.** Dates were compared as text, whatever their format.
- **Fix.** If the literal is an ISO date, a value in another date format is refused. So is a number, in an ordered comparison.
- **Test.** `DroppedRowsTest.refusesDateInAnotherFormat`.
- **Cost.** Such a column must be converted first. Month names in other languages are not recognized.
