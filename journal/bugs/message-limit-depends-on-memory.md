# The limit of messages depended on the worker's memory

- **Found by** a model tester. A partition sent 140 million messages on a worker with 4G. After a crash, the job failed on a replacement with 5G.
- **Cause.** `MessageSegments` checked the total only when a list was full, and a list's length follows the memory. A receiver also counted messages after the senders had combined each list.
- **Fix.** The end of a partition's superstep checks the totals. A receiver with a combiner has no limit, since it reads one run at a time.
- **Test.** `memory/message_limit_depends_on_memory`. It needs gigabytes of messages, so there is no unit test.
- **Cost.** A job slightly above the documented limit, which some workers completed, now always fails.
