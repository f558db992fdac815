# What passing through costs, and its floor

## The problem

Five pgbench loads got 0.60 of PgBouncer. A prepared select cost the node 70 µs against 37, and filled its cores.

| Share of the node's CPU for a select | Before | After | PgBouncer |
|---|---|---|---|
| The two sends | 39% | 48% | 74% |
| Of that, waking the reader's idle core | 18% | 22% | 29% |
| Receiving | 13% | 5% | 7% |
| Of that, a bare ACK for the server's two small packets | 8% | none | 1% |
| Outside system calls | 45% | 45% | 17% |
| µs in all | 70 | 51 to 59 | 35 |

So the floor is about 29 µs of system calls, which PgBouncer pays too. The rest is flat: no function of ours has 1%. With 30 clients in place of 500, whose memory then stays in the caches, it was still 35%.

## What was tried

PostgreSQL 18 on a shared host, whose speed drifted by a third between runs; 24 backends, 6 cores for the server and 3 for the node. Builds took turns, for a second each.

| Change | Gain by itself |
|---|---|
| **The counts in an array,** with OIDs for names | On an idle backend the check runs in 6.0 µs, not 7.8. With its planning it takes 25, not 50 |
| The counts as columns | 7.5 and 38 µs |
| No counts of scans | 5.0 and 26 µs, which is not worth a weaker proof |
| A read's check inside its transaction, since taken out | With the array: the server 73 and 61 µs for a select, against 79 and 83; the node 64 and 55, against 63 and 68 |
| The same for a simple Query, by sending it in the extended protocol | 44.5, 44.8 and 42.5 thousand a second, against 40.6, 43.5 and 41.6. The server gains nothing, and `statement_timestamp()` and its log would differ. Left out |
| **Renew the deadline of a pause** that has run out in the queue | Each transaction of a queueing client had its backend watched, or its `BEGIN` sent alone. An insert transaction: 12.0, 14.5 and 13.6 thousand, against 11.8, 11.9 and 11.7 |
| **No offer of a known read for merging,** and an array for the lease's phases | A select: 67, 69 and 47 thousand, against 56, 55 and 58. The profile allows about 4% |
| Yield before each send, so that sends come in bursts | 37 to 58 thousand selects, against 63 to 71 |
| Huge pages for the heap | 61 µs against 60 and 65. For a merged row, 29 and 29 |
| Dock a client again one insert after its select, and not ten | A merged row: 31, 31 and 36 µs, against 30, 31 and 27 |

A merged row takes 29 µs here, where the load generator takes 21 to write a request and read a reply. System calls are 14 of the 29. The rest is as flat as [before](client-io.md#what-stops-12-µs), so 20 is out of reach.

## A check inside the transaction

No query of ours was to run between a client's last statement and its commit, since the commit may run code that the check would miss. A proved read's commit runs none. If DDL has made it write, the backend has read
that definition before the check, which then fails. But an error in the check rolls the read back, and so had to go to the client. We first took that for a small price. It is a wrong answer:
once the right to a statistics function was revoked, a bystander's `SELECT 1` got 42501. The error cannot be hidden either, since the statement may have written. So this was [taken out](check-inside.patch).
The column "After" above, and the prepared select below, were measured with it. Without it that select got 0.63, 0.72 and 0.62, on a busier machine that held PgBouncer to 47 to 68 thousand.

## After an ANALYZE

Every backend that next used the table was swept, for about 5 ms each, and lost its statements. The mark now asks whether any relation has changed. If a backend then reads only relations, and none has changed from before
the transaction until its proofs have been verified, nothing can have come and gone. And once one backend has been surprised inside a transaction, all are marked anew.

| Sweeps after each of three, at 2,500 transactions a second | |
|---|---|
| Before | 18, 18, 18 |
| With the look in the mark | 12, 11, 9 |
| And all marked anew | 7, 4, 7 |

## What is left

`carpoolbench pgbench --cores 6 --processes 3 --backends 24 --scale 24`, over PgBouncer, in three runs of a second. The aim of 0.8, with no load under 0.6, is missed. The call had [shared plans](steady-plans.md), since taken out; without them it got 0.36 to 0.47.

| Prepared select | Simple select | Insert transaction | TPC-B | Call | Geometric mean |
|---|---|---|---|---|---|
| 0.60, 0.56, 0.54 | 0.46, 0.41, 0.47 | 0.80, 1.37, 0.74 | 0.83, 0.71, 1.13 | 0.68, 0.70, 0.98 | 0.66, 0.69, 0.73 |

Selects stay bound by the node. Only fewer sends for each can change that: several clients' reads in one write, with one check. A prototype of that got 1.7 to 3.3 times PgBouncer's rate. It was not built, since it hands a backend on
before its check, and needs a way out from behind a slow or blocked read.
