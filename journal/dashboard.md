# The dashboard's authentication, failover and rendering

## Problem

The page has to be authenticated without a token in any log, follow a change of leader, and stay usable with 1,000 workers and 32,768 partitions.

## Authentication

| Option | Verdict |
|---|---|
| The token in the query string | Rejected: proxies log it |
| A login that sets a cookie | Rejected: cookies ignore ports, so every other service on the host would receive it; it needs a CSRF defense; and it does not reach the next leader's host |
| The API token in the fragment | Rejected: a link gets pasted and stays in the browser's history, and that token can run code on the workers |
| **A read-only token in the fragment** | Chosen. Prometheus uses the same token |

The cost is that the static files need no token, since a browser cannot send a header with a navigation. Their content security policy
names the coordinators' addresses. The token is derived, so it cannot be revoked without changing the secret.

## Failover

A redirect to the leader fails exactly when it is needed: the page's own coordinator is the one that died. So the page learns all addresses
once (`GET coordinators`) and probes them in parallel, like the Java client. That needs CORS, and `*` is safe because no ambient credential exists.

## Rendering

- The job status repeats four field names for each of 32,768 partitions. `partition_ranges` has one entry per run of equal partitions, about one per shard.
- The map and the timeline are canvases, and the timeline keeps the slowest superstep of each pixel column. The DOM has fewer than 300 elements
  at 1,000 workers. A full render with 10,000 supersteps took 33 ms of script time in headless Chromium (one reading on a loaded machine, only a guide).
- Wrong guess: that colored cells would show a recovery at any scale. In the 1,000-worker screenshot, 32 recomputing cells of 2 × 2 pixels were
  invisible. An unlabeled box now takes the color of its recomputing cells.
- The first recovery band was translucent. The interrupted superstep's bar spans the whole recovery, so the band turned gray. It is now opaque.
