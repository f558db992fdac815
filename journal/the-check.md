# The check

## The problem

Each transaction that passed through brought 9 KB of the proxy's own SQL: a test of 7.5 KB, planned anew, a copy of the server's lock table,
and a reset that dropped every statement and plan. Five pgbench loads ran at 0.09 of PgBouncer. All of it was there because the analysis of a statement
was only a hint. With a proof, one doubt is left: the definitions may have changed since they were read.

## What was built

A backend counts the pages that it reads from each catalog, and cannot run a definition that it has not read. One prepared statement behind the client's
Sync returns the counts of seven catalogs. If they are as before, and the transaction's definitions were verified since they last moved, the backend is released as it is.
Otherwise the definitions are compared, the barrier is taken, and all that the server can list is read back: a *sweep*.

| Question | Options | Choice |
|---|---|---|
| The server zeroes the counts once a second, when it goes idle. That is just between a commit and its check | (a) Take each zeroing for a move. (b) Force the zeroing ahead of a lease | (b). By arithmetic, (a) costs each backend a sweep every second, and each kind of statement a comparison after it. With (b) a backend is *marked* when its mark is over 0.4 s old, and a statement in autocommit has 0.6 s. The check of a longer transaction shares the Sync of its `COMMIT` or `ROLLBACK`, so the server is not idle between them. A run of 117,705 selects on 18 backends had 18 sweeps, one for each cold backend |
| How to know that no count was zeroed, when the server may skip some | (a) One sentinel. (b) Scan each catalog in each check. (c) Scan each once, in the mark | (c). A prototype of (a) missed 2 of 2,880 leases. With (c) the check reads no table |
| Sequences | (a) Read and `DISCARD SEQUENCES` in one flight. (b) Discard in a second round trip. (c) Discard ahead of the next lease, in its first write | (a) loses a value when the check fails, since a changed default may have drawn from any sequence. Only an error can stop a pipeline, and one would reach the server's log after every `ANALYZE`. (b) was built first, then (c): see below |
| The failure of that discard | A Sync behind it, or none | None: `BEGIN`, `DISCARD SEQUENCES`, `COMMIT`, so that a cancel also stops the client's statement. A bare `DISCARD` would take the snapshot ahead of a `SET TRANSACTION` |

The check asks for `currval` only where the sequence's own count has risen, so the server logs no error. That replaced a table of streaks, which guessed.

## Numbers

PostgreSQL 18, 200 clients on 24 backends, with server, proxy and pgbench on the same three cores. Other work kept the machine's load between 60 and 270, so compare only within a row.
A cell has the server's and the proxy's µs of CPU for a transaction.

| Load | PgBouncer 1.26 | With (b) | With (c) | Runs |
|---|---|---|---|---|
| Prepared select | 57, 35 | 67, 51 | | 1 |
| Simple select | 63, 27 | 86, 50 | | 1 |
| Insert transaction | 185, 76 | 248, 139 | | 1 |
| PL/pgSQL call | 163, 40 | 225, 83 | | 1 |
| PL/pgSQL call, busier machine | 248, 56 | 388, 123 | 318, 90 | 3 |
| Insert transaction, busier machine | 247, 89 | 345, 168 | 371, 179 | 3 |

The last row shows no gain, within a spread of a third. The release before took about 1,800 µs of the server's for the first, in another setting.
The check and kept statements were built together, so there is no figure for either alone; `max-backend-statements=0` turns the second off.
In the proxy, system calls are 55% of a select's time, and the proof 1%.

## What it costs

- A backend's first read of any definition fails the check. A table with 100 partitions costs each backend 100 sweeps, of a few milliseconds each. The old signs of DDL
  would tell most such reads from changes, but missed 2 of 17 kinds of DDL.
- A new backend's first transaction cost the server about 40 ms, most of it in planning look-ups, and it made two. It now makes one, and sessions take turns, so that a herd shares it.
- A node with under three transactions a second on a backend pays a round trip for the mark each time.

## Wrong guesses

- That only DDL can outdate a proof. A reload can change the search path, so the check also has the time of the last one.
- That a Parse runs nothing. An array's literal runs its domain's checks, so such a Parse is followed by a sweep if its statement may leave anything.
- That a failed check is rare enough to use any old mark of the server's commits. A read on a cold backend then waited for an absent standby.
- That the proxy's own look-ups should count as moves. They read the catalogs, so each comparison would have called for the next. They only void the mark.

## A first use is no longer a sweep

A profile of drawn workloads with partitions, 4 to 7 s after their start, gave pass-through 30 to 45% of the server. Each of a hundred backends failed its check once for each partition,
and each failure planned the look-up of versions anew. Two changes:

1. **Look-ups stay prepared on a backend that no client uses.** The client's own cannot keep them, since a failed check ends in a scrub. In 3 s of one run each, 76 look-ups took the server 491 ms before, and 80 took 28 ms after.
   The client's backend still does it where no other is at hand, so that a small budget or a connection limit costs no wait.
2. **A failed check asks why.** If the backend has read only `pg_class` and tables' constraints, and [has heard of no change to any relation](new-names.md#the-look) since before the proofs were verified, what it read is what was proved.
   Unlike the old signs of DDL this is a whitelist: any read of a function, type, cast, operator, schema or domain's check is still a sweep. So is any read after an `ANALYZE`. [Schemas, functions and types followed later](first-uses.md).
   On a drawn workload with eight partitions, 7 to 10 s after the start, sweeps fell from 461 to 26, and the last two seconds' rate rose from 24,000 to 42,000 rows/s. That is one run each, on a busy machine.

With a hundred tables and a full pool, look-ups were still planned 98 times in 3 s, for 4.4 s of the server's time: their backend was the first to be evicted, and sessions that had queued for 100 ms all
went ahead on their own. That backend is now worth as much as a login's last, and the queue is left only if it does not move. They then no longer showed among the costliest statements. The rate did not rise, since the flushes of a hundred tables were the limit.
