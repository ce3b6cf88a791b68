# Keepalives after the first came every 75 s

- **Found by** a model tester, who read the sockets' timers. The manual promises 45 s, for firewalls that drop a connection after 60 s.
- **Cause.** Linux restarts the timer with `TCP_KEEPINTVL` after each probe, and only `TCP_KEEPIDLE` was set.
- **Fix.** Both are 45 s.
- **Test.** `workers/keepalive_interval_exceeds_documented`.
