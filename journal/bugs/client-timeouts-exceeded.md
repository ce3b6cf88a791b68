# Clients exceeded their timeouts in a partition

**Found by** a model tester. With the packets to all coordinators dropped, `job list` failed after 38 s instead of 20, `job events --follow` after 188 s instead of 120, and Python after 90 s instead of 60.

**Cause.** Socket timeouts grow by half of the elapsed time, and were not limited to the remaining time.

**Fix.** The Java client's leader probe and each Python request get at most the remaining time, and at least 1 s. Python finishes its round after the deadline, since a silent coordinator could otherwise hide a new leader.

**Cost.** Python no longer awaits a slow leader beyond `failover_timeout`. **Tests.** `LeaderConnectionTest`, `test_stops_at_failover_timeout_without_responses`, `operator/client_timeouts_in_partition`.
