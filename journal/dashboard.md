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

## What a crash cost

The page showed `reload_ms` and `redo_ms`. For a crash that paused a job for 17 s, they added up to 3.2 s, and the pause was drawn as one long superstep.

| Option | Verdict |
|---|---|
| From `worker_lost` to `recovery_completed` | Rejected: it omits the detection and the repeated part of the interrupted superstep |
| A cost per crash in the replicated state | Rejected: the events already determine it, also for jobs of 0.1.0 |
| **The gap between the supersteps around the crash, less a normal superstep** | Chosen. It is the rule of `time_breakdown_ms`, except that the normal superstep is the mean of the rate's window |

Wrong guess: that `recovery_completed` precedes the interrupted superstep's event. On a real cluster it follows, so the first version drew the redo as a superstep.

## The token in a second tab

Session storage is per tab, so a job's link had no token in a new tab. The token in every job link would leak it with each copied link. It is now in local storage,
which is per origin, port included. The cost is that the read-only token outlives the browser session.

With TLS, a new secret changes the certificate, and `fetch` reports that like a refused connection. So the outage warning of an HTTPS page names both causes.
