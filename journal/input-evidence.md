# Rules instead of guesses in the text readers

Release 0.1.0 read ordinary files as a wrong graph with exit code 0. The cases had four causes.

| Cause | Example | Rule that replaces it |
|---|---|---|
| A name had to equal a known name, and two unknown names were read by position | `to_account,from_account` reversed every edge | A name is a role word plus a qualifier (`ColumnNames`) |
| A first row with any punctuation or number was data | `~from,~to` and pandas' `0,1` became edges | The row is compared with the rows below (`HeaderDetector`, `TitleLines`, `SizeLine`) |
| Each file was judged alone | A part without a header beside `target,source` | Every split reports its reading, and the planner compares them (`InputReadings`) |
| Ids were normalised unconditionally | `red ` and `red`, or `"01234"` and `"1234"`, merged | Normalise only if all rows agree (`TextIds`) |

## Options

| Question | Option | Verdict |
|---|---|---|
| A part without a header | Inherit the first file's header | Rejected: name order need not be the order of splitting, and a directory may hold unrelated files |
| | Open every file while planning | Rejected: one worker would make a request per file |
| | Compare the readings that the tasks return | Chosen. It costs no request and also gives the summary. Files of different tasks are compared only after the first stage. |
| Spellings that collide | Keep every spelling and compare them after sorting | Rejected: a second dictionary for a rare error |
| | Require the first rows' padding in every row | Chosen. It also refuses a stray space that merges nothing; `trim=true` reads that file. |
| `NULL` and `NA` as string ids | Always refuse | Rejected: `NA` is Namibia |
| | Refuse among integers or quoted strings | Chosen |
| A `Total` row in a vertex file | Refuse or skip it by its name | Rejected: `Total` is a company and a word |
| | Sum the columns while reading | Rejected: every file would pay, and a split sees only its own rows |
| | Read the file again if a split ends with that name, and refuse a sum or count in the last row | Chosen (`TotalRow`). A bare `Total` in a one-column file stays a vertex. |
| An option such as `encoding` that edge and vertex files share | Check each file | Rejected: Parquet edges with a Latin-1 vertex file could not be read |
| | Open files while planning until one uses the option | Chosen (`SharedOptions`). Usually two files are opened; a refusal opens all. |

## Wrong guesses

- That the counts identify METIS. A 3-cycle in Matrix Market without its banner, `3 3 3` above three pairs, has the counts of a METIS graph too. The size line is tested first.
- That the leading-zero check could live in the general path alone. An unquoted `1234` took the one-pass path and still merged with `"01234"`, so such files do not use that path.
- That any third name proves a header. Between spaces, `from to likes` is also a labelled edge.
- That more role words cost nothing. Of 342 generated files compared with 0.1.0, 54 such as `source,target,sender` were newly refused, and two with `user_id,follower_id`
  changed direction. Words such as `sender` now yield to `source,target`, and one of them alone cannot reverse the columns.
- That a column limit in the field loop was free. Quoted integers went from about 52 to 70 ns per edge. A separate method for NetworkX rows, together with a shortcut for plain digits,
  restored parity (loaded machine, a guide only; the two were not measured apart).

## What no rule can decide

`0,1` above integer ids is a valid edge, and `gene.a,gene.b` above host names is one too. Both are read as data, and the summary says `input_header none`.
