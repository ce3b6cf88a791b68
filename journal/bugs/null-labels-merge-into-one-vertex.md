# Missing labels became one vertex, and `a ` merged with `a`

- **Found by** a model that did not write the code.
- **Symptom.** R's `NA` among integer labels joined two components. The spaces were a lead from reading the code.
- **Cause.** The styles of quotes and spaces were detected only for the id column, and only for string ids. Topics had no check at all.
- **Fix.** `TextLabels` reads labels and topics with `TextIds`. Labels have no detected type, so `LabelEvidence` decides after the last file whether a word such as `NA` is among other words. It has its own keys: with those of the ids, a country `NA` beside URLs would be refused.
- **Tests.** `VertexTableRolesTest`; `data/derived_graph_inputs`.
- **Cost and limits.** A job's output for string ids may have the vertex `NA` as a label and does not quote it. A file with that name and form is therefore exempt, whoever wrote it.

## Among dates

A date counted as a word, so `NA` beside dates was a label. Dates no longer count; `VertexTableRolesTest` has the cases. A column of only dates costs a few pattern matches per row.

The exemption of outputs stays. `wcc` on the edge `NA ZA` writes the rows `NA NA` and `ZA NA` to `part-00000`, which are the bytes of a table with two missing labels.
