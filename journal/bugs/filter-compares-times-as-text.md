# A filter kept the wrong rows for times that do not sort as text

- **Found by** a model that did not write the code, with `2026/01/15 9:05:00`, `01:30:00 PM`, `20260115T100000+0200` and the zone `+5:30`.
- **Cause.** Year-first dates passed as sortable, but the checks of the time and the zone knew only `YYYY-MM-DD`.
- **Fix.** `TimeText` parses a year-first date and a time with any separators. Different zones are an error, and so is a row for which text and time give different results.
- **Rejected.** Using the parsed time, which would change the rows of a queued job without notice. Refusing all such formats, which mostly sort correctly.
- **Test.** `inputs/filter_compares_times_as_text`, and `TextOrderTest`, which compares random formats with `java.time`. It also found `11:30PMZ`.
- **Cost.** Further pattern matches per row if the filter has a time; not measured.

## Two leads, both confirmed

- Text was ordered by UTF-16 units, so an emoji sorted before U+E000 to U+FFFF, unlike in string ids. It is now ordered by code points. This changes results without an error.
- Two Parquet NaN were equal, although NaN is a null elsewhere in a filter. Both readings are customary, so they need `null_words`, as in text. NaN against an infinity is now a null instead of a bad row.

## Text taken for a zone, and further formats

- **Found by** a model that did not write the code. `period='09:00-10:00'` and `'10:30 News'` were refused, and `2026/9`, `2026-Jan-20`, `9 AM` and 14-digit timestamps were still ordered as text.
- **Cause.** Any suffix that started like a zone was one, also in an equality. `TimeText` required padded months and days, and a colon.
- **Fix.** In an equality, `ZoneSuffixes` requires the spelling of a zone, and two offsets must give the same instant. `InformalTimes` parses the further formats, only for an order, so that `2026.1.5` and `2026.1.5.0` stay two versions.
- **Rejected.** Ignoring zones in an equality, which would drop a row with the same instant in another zone. Refusing all digit runs of unequal length after a year, which includes `2026-run9`.
- **Speed.** `TimeShape` skips the parse for a value with the literal's shape, or with another date in its format.
- **Tests.** `inputs/filter_takes_text_for_zone`, `inputs/filter_orders_more_times_as_text`, `TextOrderTest`.
- **Limits.** An equality compares a zone in an unknown spelling as text.
- **Measured.** CPU time of the reader per row for `2026/01/15 10:00:00+02`, in three alternating runs on a loaded machine: 5.1 to 6.3 µs before, 1.1 to 2.0 µs now, and 0.9 to 1.2 µs in 950fe023.

## Month names in other languages

- **Found by** a model that did not write the code. `2026-Dez-20` sorted before `2026-Mai-15`, and `Feb 2026` before `Jan 2026`.
- **Fix.** `LocalizedDate` finds every interpretation of a text as a date, with the JDK's month names. A row is an error if one language gives it another result than the text order.
- **Rejected.** Any word after a year as a month, which includes `2026-run-9`. One month per name: `listopad` is October in Croatian and November in Polish.
- **Tests.** `inputs/times_still_taken_for_text`; `TextOrderTest` formats random dates in random locales.
- **Wrong guess.** That `Month.getDisplayName` has every form. Of 1,523 distinct formats, 10 gave a wrong row, mostly by an inflected name, as in Hebrew. With the names from whole dates, 3 remain: Dzongkha months that are numbers in Tibetan digits.
- **Cost and limits.** A process loads the names of all locales once, when it orders text that has a year or two short numbers and is no known time. That took from 6 s to a minute on an overloaded machine, and about 15 MB of heap. Names that the JDK lacks, and years of other calendars than the Gregorian and the Buddhist, are text.

The property test then failed for Duala, where `may` is October: a date that looked English got no other interpretation. It now does if the other side is not English.

## A crawl's name loaded all month names

- **Found by** a tester of the fix. With `--filter 'crawl>=CC-MAIN-2024-22'`, the coordinator used 15 s of CPU time and kept 16 MB of heap, and a job of 2 s took 23 s on a loaded machine.
- **Cause.** The literal was parsed with the condition, and any word before a year may be a month.
- **Fix.** `LocalizedDate.Literal` is parsed for the first value that may be a date. A value that differs only in digits from a literal that starts its numbers with the year needs no names.
- **Test.** `LocalizedLiteralTest`.
- **Limit.** Values with a year and other words than the literal's still load the names.

## Dzongkha and unknown month names

- **Found by** a model, as the limits above: `2026-༡༠-01` sorted before `2026-༣-15`, and `2026-Fevrier-20` before `2026-Jan-15`.
- **Cause.** Dzongkha abbreviates a month to its number, and every check of numeric dates knew only ASCII digits. A word that is no name of the JDK had no interpretation.
- **Fix.** If either side has digits of another script, both are also parsed as numeric dates or times. If one side is a date with a day and a four-digit year, and no language explains the word in which the other differs, that word may be any month. A row is an error if any such interpretation contradicts the text order.
- **Wrong guess.** That a shared language explains the words. In `10 de septbre de 2026`, `de` is itself a month name, so the language must also give two different months.
- **Tests.** `TextOrderTest`. Its property now excludes only two Dzongkha dates of December, which have ASCII numbers alone.
- **Cost.** One scan of each uncached value for such digits; not measured. Two spellings of one month, such as `Mär` and `März`, may be refused. So may text such as `2026-set-10` against `2026-run-10`, since `set` is September in Italian; 3 of 38 common words are month names in some language.
- **Measured.** Of 3,944 random comparisons in the JDK's locales with their own digits, 109 gave a wrong row, and none does now. Another 11 were right and are now refused, as day and month are ambiguous.
- **No fix is possible** if neither name is known, or without a day. `2026-Maerz-10` and `2026-Dezbr-9` have the form of `2026-run-10` and `2026-test-9`, and `Maerz 2026` that of `Ford 2026`. The documented order of such text is that of its bytes. Likewise, `15-12-25` may start with a day or a year. The manual states the precondition, and `inputs/ambiguous_names_misread` is expected to fail.
