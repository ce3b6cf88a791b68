# Lengths in frames were used without a check

**Found by** reasoning about altered plain frames. A model tester then saw SIGSEGV where the [warm-up](bug-warm-up.md) had torn a length-prefixed message.

**Cause.** `NativeMemory` checks no bounds in production, and the decoders trusted every count, offset and key of a chunk.

**Fix.** A `Chunk` has its size. Workers check batch entries, chunk headers, packed columns, change lists, bitmaps, the coverage of each inbox block, the order of subscribed slots,
message keys, bytes messages, counted partials and index responses. A violation throws `IndexOutOfBoundsException` before the access.

**Not fixed.** The states that a move hands over are decoded without checks, so whoever can alter plain frames can still corrupt memory there. Files and peer copies are decoded only after their CRC32C
has matched, but a forged one with a right checksum is trusted too. An altered *value* in a plain frame is not detected.

**Test.** `MalformedChunkTest` alters one byte of a superstep's input, with every type of such chunks, under the tests' bounds checker. It does not alter batches, subscriptions or index responses.

**Cost.** One more pass over the byte counts of packed values (one word per 16 values) and over each new subscription, and a comparison per message or change. The time was not measured.
