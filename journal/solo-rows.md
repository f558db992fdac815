# Rows that must have a transaction each

**Problem.** `NEW.updated_at := now()` is the commonest trigger, and most audit tables have `DEFAULT now()`. Such rows passed through. Alone on four cores that ran at 0.28 of direct
connections, for twice their CPU. In the mixed application they were a tenth of the statements, and about a third of the primary.

## Options

| Option | Verdict |
|---|---|
| Share the time without being asked | Breaks the promise that each row has its own. It stays `share-transaction` |
| Give each row another `now()` in one transaction | Impossible. The server sets it only when a top-level transaction starts, and never looks for a function in `pg_temp` |
| Skip the trigger, and do its work | Needs `session_replication_role`, which few roles may set, and which also skips foreign keys |
| Commit each row asynchronously, and wait once | Another client can read a row that a crash then removes |
| One such row in each ordinary flush | Judged on paper. They outnumber the flushes, and each would bring its table's check, which costs more than a lease's |
| A flush for each row, on one backend, with a short check for all but the first | Built. The server paid as much as before |
| **The same, with up to eight transactions in one round trip** | Chosen |

`carpoolbench run --form touched`, 500 clients, one node, PostgreSQL 18, four busy cores. Builds took turns, for 3 s each.

| Design | Rows a second | The server's µs a row | The node's |
|---|---|---|---|
| Passed through | 5,100; 5,500; 6,100 | 267; 249; 251 | 181; 169; 172 |
| A flush each, with seven statements | 8,700 | 283 | 90 |
| With three | 8,000; 8,500 | 243; 268 | 101; 101 |
| Eight to a round trip | 11,400; 10,800 | 177; 168 | 64; 63 |
| 32 direct connections, earlier | 8,900 | 154 | |

We had expected a backend that keeps to one table to be warm. It is not if it sleeps between rows: the insert took 86 to 101 µs, and 60 in a pipeline.
pgbench, with the same statements and no proxy, gave the limit: 0.6 to 0.85 of a direct row's CPU. The leaders' checks and the bad rows, which run twice, are the rest.
That server's commits hardly waited. With a slow disk or a standby, a backend sleeps in each, and less is gained.

## Why a follower needs no check of its table

The first row of a flight, the leader, is an ordinary flush. The others had arrived before its check, so a direct client could have planned them then.
What is left is that the backend runs something newer. It cannot without reading the catalog, so each follower commits only if these hold:

| Test | Covers |
|---|---|
| No page of nine catalogs was read, and no name sought | New bodies, triggers, defaults, types and rights |
| The backend has heard of no change to a function or a relation | A namesake that ends no plan |
| The configuration is the same | Defaults and styles |
| Under 0.9 s have passed | The server zeroes those counts at most once a second, and the leader has made it do so |

The counts only rise, so a change fails all later followers, even if the one that met it failed first for its own row. A client's first row never follows:
behind a lock it could meet a renamed label in a plan that is not its own.

## When

A form goes solo only from 80 rows a second on a node, and is studied for that only then. A lone row would pay for a whole check.
Rows still pass through if their time may decide a conflict, if they are a unit, or if their table is blocked.
So they do once half of the flush backends are solo: with slow commits each row needs a backend for as long in any case.

Solo flights first kept to the node's bound on flushes. With a quarter of the rows solo, those then waited 520 ms and the others 35. The bound works by making commits larger, which theirs cannot be, so they no longer count.
Rows that had waited a second also went back to their sessions, to be judged late. On an overloaded server that was nearly half of them, at twice the cost. The plan now judges that.
They can still fall behind on a saturated server, and are [the likely cause of a worse tail](mixed-application.md#at-full-size).

They count as passed, since they share no commit. As for any flush, a cancel does not stop a row that was sent, and a backend that is lost in silence leaves up to eight uncertain.

## Where it lost

All of that was measured with quick commits and hundreds of clients. A PL/pgSQL call on a quiet machine with a real disk was slower solo than passed through. Thousand calls a second, in three turns, with 8 cores for the server and 32 backends:

| Design | 1,000 clients | 40 clients |
|---|---|---|
| Passed through | 17.6, 14.7, 14.4 | 16.5, 14.1, 14.6 |
| Solo, as above | 14.1, 13.5, 12.2 | **7.5, 6.5, 6.7** |
| With 18 flights and not 10 | 17.9, 14.8, 15.7 | 8.5, 7.3, 8.4 |
| Rows beyond the next flight pass through, while a commit takes three times a row's work ([patch](solo-overflow.patch)) | 17.8, 14.7, 14.6 | 8.0, 6.6, 7.1 |

Ten backends committed one row after another while the others idled. Nor did the server save anything: a row cost it 382 to 449 µs against 321 to 406, since a backend that sleeps in each commit is not warm.
The overflow hardly began with 40 clients, probably since the leader's check counts as work in a small flight. And on busy cores six clients lost even with quick commits: 2 to 4 thousand against 7 to 10.

So each shape now has **trials.** If three quarters of 32 commits take over 200 µs, or as many flights have fewer than 12 rows, its rows pass through for a second, and then for twice as long each time, up to a minute.
We first timed commits in the node, which took a busy machine for a slow disk. They are now timed by the server's clock, from one follower's end to the next one's start.

| Thousand calls a second | 1,000 clients | 40 | 16 |
|---|---|---|---|
| With trials | 15.7, 12.5, 14.5 | 16.0, 11.6, 13.5 | 11.9, 10.4, 12.2 |
| Passed through, in turn | 16.1, 12.5, 14.8 | 16.5, 12.5, 14.8 | 14.0, 13.2, 13.4 |

The last two columns are of the second after a `TRUNCATE`, which has a trial in it.

With that rule alone the mixed application's p99 rose in each of three seeds, from 331, 1,325 and 667 ms to 907, 1,558 and 839, at about the same rate. Its solo rows are spread over many tables, whose leases are cold.
We guessed that a saturated server was the difference, and lifted the pause while an empty request waited for a millisecond. **That failed both ways,** on a busier host: the p99 still rose, from 416, 910 and 424 ms to 942, 1,142 and 717,
and the call with 40 clients fell to 10.9, 10.8 and 13.2 thousand against 17.5, 17.2 and 16.9.

So trials are held only while most of a node's rows are solo. That leaves the mixed application as it was, and the call as in the table above. This last form was not timed on the quiet machine. On busy cores it paused no shape of those three seeds, and did pause the call under slow commits.
A load in which solo rows are under half may still have those rows slower than passed through.

## Timed again, and kept

They are a second way to commit, and rest on the server's zeroing its counts at most once a second. So we [deleted them](without-solo-rows.patch), and expected the mixed application not to notice.
On a quiet machine with 32 cores and PostgreSQL 18, the builds took turns at `carpoolbench run --form application --seed N --warm-up 12s --duration 4s --no-ceiling`. Every audit was clean.

| Seed | Thousand statements/s: with (965b0ce8) | Without | p99, ms: with | Without |
|---|---|---|---|---|
| 2011 | 17.4\* | 22.6 | 1,684\* | 985 |
| 2012 | 29.6 | 27.4 | 629 | 662 |
| 2013, four times | 39.1, 36.7, 39.6, 40.5 | 31.5, 36.2, 34.8, 32.3 | 535, 567, 559, 649 | 824, 942, 748, 983 |

The host took three processors from the starred run. Seed 2013 lost in each pair: by the medians 15% of its rate, and its p99 rose by over half.
The build without them also lacked [prefetching](prefetching.md#deleted), but that spares only a node's CPU, and the server was 96 to 98% busy. So they still pay, and stay.
