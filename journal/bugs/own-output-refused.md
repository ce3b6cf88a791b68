# Lorvik refused what it had written

- **Found by** a model that did not write the code.
- **Symptom.** An export failed to import if its first id resembled JSON or its last vertex was `total`. An output failed as values with the id `#N/A`, or with 64 topics in Parquet. The new property test also found a last id `{}`, which selected NetworkX, and an id of one ideographic space, which an export now quotes.
- **Cause.** The format checks ran despite the export's options. `ParquetMemory` counted 8 MiB of requests for each of 65 columns.
- **Fix.** `InputOptions.hasOnlyRows` turns those checks off for a job's output and for an export's options. Quoting such ids in the writer would have changed output bytes, and left earlier exports unreadable. Beyond four columns, requests are estimated from the chunk sizes.
- **Tests.** `VertexTableRolesTest`, `DerivedGraphTest`; `algorithms/export_ids_misdetected`, `algorithms/topic_output_refused_as_values`, `data/derived_graph_inputs`.
- **Cost and limits.** A TSV file whose first id starts with [all ten bytes of a bzip2 header](id-taken-for-bzip2.md) is refused.

## The lower Parquet estimate ended a worker

- **Found by** a model that did not write the code, with a filter on 64 narrow columns between unread chunks of just under 1 MiB, and a heap of 128 MiB.
- **Cause.** The estimate allowed 32 MiB for all gaps, but the library merges requests across each gap of up to 1 MiB (`CoalescingPolicy.GAP_BYTES`).
- **Fix.** `ParquetMemory.getRequestBytes` adds those gaps. Adjacent columns, such as 64 topics, have none.
- **Test.** `inputs/wide_parquet_overflows_heap`.
