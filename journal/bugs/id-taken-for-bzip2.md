# A text file was taken for bzip2

- **Found by** a model, as a lead from reading.
- **Symptom.** A file whose first id starts with `BZh91A` was refused as corrupt bzip2.
- **Cause.** `Compression` compared six of the ten bytes of the stream and block headers, all of which are printable.
- **Fix.** It compares all ten. A shorter prefix counts only if the file ends there, so a truncated header stays an error.
- **Test.** `CompressionTest.readsIdThatStartsLikeBzip2` and `rejectsTruncatedBzip2Header`.
- **Limit.** A first id that starts with `BZh91AY&SY` is still refused.
