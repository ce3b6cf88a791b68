# Point-to-point messages: copies and spilling

A superstep whose messages exceeded a worker's memory failed the job. Each message was also held up to five times at 16 bytes: in the outbox, in its sorted copy,
in a sent frame, in a received frame and in the inbox.

## Fewer copies

- The outbox is sorted in place. Sorting and combining twice changes nothing, so a checkpoint may hold either order.
- Messages to the own partition are split off when they are sent, and read from the outbox.
- Frames are packed like log chunks. With random 64-bit values a message takes about 9 bytes instead of 16.
- A packed buffer that uses less than half of its block moves to a smaller one.

## Spilling

| Option | Verdict |
|---|---|
| Stream outboxes to the log, and merge inboxes from files | Not built. It needs a second code path in the sorter, the transport, the inbox and the checkpoint, and the transport would have to block. |
| Let the buffer pool take blocks from a mapped file | Chosen. Every list, frame, log chunk and snapshot can spill with no code of its own, and nearly all accesses are sequential. |

The file is filled with zeros before it is mapped, so a full disk is an error and not a failed page fault. Scratch space does not spill, so the pool leaves it a tenth of
the memory, and one partition's messages must still fit. Blocks are reused by size and never merged, and the file is deleted when the job ends.

A program that sends along every edge without a combiner, on R-MAT with 40M edges and 4 workers, gave the same output with 4 GiB and with 200 MiB per worker. Its resident
set was about 750 MiB in the second case, as the machine had no reason to evict the file's pages. The speed under real memory pressure is not measured.

In a profile on a loaded machine, a message cost about 55 ns of CPU time: 10 to pack it for the frame and the log, 10 to send and read it, 9 to sort it, and 10 to distribute it to partitions.

Growing a list to its previous length at once, and distributing received messages by runs instead of one by one, gained nothing: 8 supersteps with 25M messages took
5.3 to 5.6 s, against 5.2 to 5.7 s, on four threads of a loaded machine. Both were removed. A fifth of such a short job's profile is the first touch of its buffers.
