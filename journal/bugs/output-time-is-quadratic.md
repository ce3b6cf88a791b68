# The output's time grew with the square of the partitions

- **Found by** a model tester. With 131,072 partitions, the output took minutes.
- **Cause.** `OutputShuffle` searched every partition of the worker for each file, and there is a file for every 16 partitions.
- **Fix.** Each partition lists the files of its rows, and a file visits only those partitions.
- **Test.** `engine/output_time_is_quadratic`.
- **Cost.** About 10 bytes of heap for each pair of a file and a partition with rows in it, during one batch of partitions.
