# Showing why it is slow

Two things were invisible. The node's own round trips had counts for some kinds and no times, so an operator could not tell that a `SET` costs a sweep and a scrub.
And a merged request never reaches the server as it was written, so `pg_stat_activity`, the slow-query log and a tracing comment all lose it.

## The node's own work

| Option | Verdict |
|---|---|
| The server's time, from `pg_stat_statements` | It needs the extension, and misses the round trips, which are most of the cost |
| A label from the caller's function name | No caller would change, but each renaming would change the metrics |
| **A purpose on `relay.Query`, and on leases and dials** | Chosen. `Ask` is the one door, so a new query counts as `other` until it is named |

`SHOW COSTS` reads the metrics twice, a second apart. So it keeps no history, costs nothing until it is asked, and cannot disagree with the dashboard.
The times are waits, with the queue for a core on both sides. A check that shares a `COMMIT`'s Sync comes in the same reply, so the node cannot time it.

With pgbench, 100 clients and four busy cores, one script in 24 had a `SET` and a `RESET`. Its sweeps and scrubs were 4.4 of the 15 requests under way.

## A merged request's text

| Option | Verdict |
|---|---|
| Copy each text into the session's status | A kilobyte for each client, and a copy for each row |
| Send the comments on to the server | A flush would be parsed anew each time, which is most of what it saves |
| A log of requests above a threshold | A setting to get wrong, and after a stall thousands of lines |
| **Lend the text while it merges, and keep each second's slowest** | Chosen |

A row pays two uncontended locks and one comparison. The clock is not read more often: the change to `idle` only comes earlier.
`BenchmarkShowing` takes 35 ns a request on four cores, against 27 before. That is 35 ns of one core, where a row costs a node about 30 µs.
A request must be an eighth slower than the record to replace it, or the rows that end a stall would each be copied.

A trace reaches the dashboard as an exemplar, since a label for each would grow without bound. That needs OpenMetrics, which spells the bucket `1` as `1.0`.

## In a browser

Neither Debian nor the conda-forge channel at hand had Grafana, so **the dashboard has still never been opened in it.**
Prometheus 2.42 drew four of the new queries in Chromium under that load, and their values matched `SHOW COSTS`. It stored the exemplars with the comment's trace ID.
