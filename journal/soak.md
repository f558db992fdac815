# The soak, and a roll from 0.2.0

Each round of the [fault campaign](fault-campaign.md) had a new cluster, so no node lived for two minutes. In `carpoolbench faults soak` the rounds share one. The first node is never killed, drained or upgraded,
but meets every other fault, and a new primary in each round. Between rounds it has neither clients nor backends, and is then measured. The least reading of the last third
may exceed that of the first by 4 MB of heap, 24 MB of resident memory, three goroutines and three descriptors. Least readings ignore peaks, and a leak raises them too.

The runs had PostgreSQL 18 with its data in memory and seed 39, on four cores of a busy machine. The first three had 600 clients and 1,500 rows a second, and the others the 1,000 and 3,000 of `make soak`. The heap includes 17 MB of ballast.

| Run | Minutes | Faults | Acknowledged | Uncertain | Broken promises | Heap, MB | Goroutines | Descriptors | End |
|---|---|---|---|---|---|---|---|---|---|
| 1, `997d05c` | 31 | 759 | 2,595,612 | 11,381 | 0 | From 23 to 30 | 23-28 | 29-31 | **Failed:** the heap grew |
| 2, `e330775` | 13 | 297 | 1,060,186 | 4,866 | 0 | 23-27, last 24 | 23-25 | 29 | **Stopped** in round 10 |
| 3, with those fixes | 25 | 660 | 2,159,566 | 8,762 | 0 | From 19.6 to 24.7 | 23-24 | 29-30 | **Failed:** the heap grew |
| 4, `74133b1`: sessions are let go | 31 | 660 | 5,105,096 | 22,635 | 0 | From 20.0 to 23.5 | 23-25 | 29 | Passed, but still growing |
| 5, `00e49ca`: unused plans too | 31 | 759 | 5,201,401 | 18,224 | 0 | From 20.1; 21.7-22.5 in the second half, last 21.9 | 23-24 | 29 | Passed |

## What they found

- **Queues outlived their tables.** Each kept room for its largest backlog, its hot keys and its table, until there were 10,000. A queue is now forgotten after a minute without use.
- **The gauge was wrong too.** It forced a collection by asking for a heap profile, and then read a metric that included the profile's own garbage. That grows with a process's age: late in run 1 it
  read 32 MB where 27.4 were live. It now reads the size from before the profile is written, and allows the same growth. Both changes came between runs 1 and 2, so neither has a figure of its own.
- **[A login could prolong a stall by 10 s.](bugs/look-up-held-up-the-end-of-a-stall.md)**
- **With a silent host in `upstream`, a primary's restart of one second cost ten.** One search waits `connect-timeout` for that host while the primary is down, and the next once it is up.
  The second wait is meant, since the silent host may have been promoted. The first could be spared, and was left; the manual has the remedy.
- Run 2 stopped because the relay no longer recognised a merged call, whose SQL had changed, and so found no commit reply to lose. That was the test's fault, and is fixed.
- **[Ended sessions stayed in memory](bugs/ended-sessions-stayed.md),** about 4 MB of them in run 3.
- **[Plans piled up for clients that came and went](bugs/plans-piled-up-for-returning-clients.md).** Run 4 passed with this leak, since it grew by only 0.2 MB a round. A pass alone does not show flat memory; read the series.

## The roll

The campaign's `--only 'node drained'` rolled three nodes, with a `--binary` that starts 0.2.0 the first time and a new build after that. There were 600 clients at 3,000 rows a second, 1% bad rows,
and a synchronous standby. Each server had a round of keyless inserts and one of counters, with 12 drains each, and every node ended on the new build.

| New build | PostgreSQL | Acknowledged | Refused by a drain | Uncertain | Audit |
|---|---|---|---|---|---|
| `ad1f806` | 18 | 104,437 | 6,907 | 0 | Clean |
| `ad1f806` | 15 | 102,304 | 6,967 | 0 | Clean |
| `ce32ad1` | 18 | 92,461 | 7,525 | 0 | Clean |
| `ce32ad1` | 15 | 99,503 | 7,486 | 0 | Clean |

A third round, of updates, could not begin: the campaign aims at a flush, and 0.2.0 merges no update.
