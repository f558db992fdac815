# A standby that stalls

**Problem.** On separate machines a synchronous standby raised the p99 to 107 and 188 ms, and 1.3 to 1.9% of flushes rolled back, against 0.4 at most without one. A steady commit delay of 15 ms on one machine had brought on neither.

**Method.** What was missing was unevenness. We stopped the standby's WAL receiver for 6 ms on average, one time in 33 for 60 ms, and let it run for 6 ms in between. Three nodes took 20,000 rows/s of the reference load from 3,000 clients.
Beside them `pgbench` made 100 direct single-row commits a second. Its p99, 59 to 61 ms in every run, is the standby's own.

**The profile.** Seven to nine flushes waited in `SyncRep`, and under one was running. The nodes' debug logs gave the rollbacks' causes. The extra ones are lock timeouts (55P03): a row races another node's for its key,
the winner holds that until the standby answers, and the loser's flush waits only four times the usual flush.

| Attempt | Bad rows | p50/p99, ms | Lock timeouts | Rolled back |
|---|---|---|---|---|
| None | 1% | 8.4/71 | 4 | 0.1% |
| | 3.5% | 8.1/77; 8.3/70 | 51; 71 | 0.9%; 1.0% |
| 1. A flush waits for a lock for 1.5 times the slowest recent commit | 1% | 7.6/70 | 0 | 0.1% |
| | 3.5% | 8.4/80; 8.8/76 | 0; 2 | 0.3%; 0.1% |
| 2. While commits are most of a flush, a stall does not slow the pace of new flushes | 1% | 6.7/90 | 45 | 0.6% |

At 3.5% there are as many races each second as at the full rate.

**The wrong guess** was that the rollbacks make the tail. The first attempt ends them, and the p99 stays. A flush that gives up goes again without that row, and is ready to commit when the stall ends.
One that waits can only begin then. The second does the server's work during the stall, but has more keys held at once. Neither was kept; both are in [a patch](stalling-standby.patch).

So the tail is the standby's, and the nodes add 10 to 17 ms to it. [fleet-targets.md](fleet-targets.md) has the same comparison on separate machines.
