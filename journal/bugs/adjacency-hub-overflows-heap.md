# A long adjacency list ended workers

- **Found by** a model that did not write the code, with a first line of 58 MiB.
- **Cause.** Every task detects the layout from the first lines, and held several copies of them. No budget counted a line buffer.
- **Fix.** The detection buffers the first MiB of a line, and keeps the offsets of the file. A reader reserves 100 MiB from `HeapBudget` while it holds a line of over 2 MiB, and refuses one that its heap cannot hold.
- **Rejected.** Reserving only the current size: each waiting reader would hold a buffer that nothing counts.
- **Tests.** `inputs/adjacency_hub_overflows_heap`, `TextFormatsTest`.
- **Cost.** With a heap below 400 MiB, a worker parses such lines one at a time.
