# The price of a flush

PostgreSQL 18, default settings, 1% bad rows. "Large" is 8 cores for the server, three nodes and 4,000 clients on a quiet machine. "Small" is 4 cores on a machine with other work,
where runs differ by a fifth. Each figure is of one run. Variants in one table took turns each second within a run.

## Problem

[The size rule](batch-size.md) looked at one queue. With several tables, each queue saw a light load and hardly waited, although together they filled the server.
One history workload kept 8 cores 76% busy at 40,000 rows/s, with 6 rows a batch. The application workload, with 36 tables, got 0.19 of direct connections on the small set-up.

Counting flushes by queue showed four causes, and only one was the size rule.

| Cause | Remedy |
|---|---|
| Each queue priced a flush by its own rows | One measure of the node's work, below |
| JDBC sets `extra_float_digits` and Sequelize `client_min_messages`, so each driver had its own queues, studies and backends | Those count only for a plan that can tell |
| One slow flush of twenty tables set all of them apart for 2 s, and a busy server had one each second. Their flushes had 5 rows, and the shared ones 45 | A table rejoins after four quick flushes |
| A stall drew in every backend, and each was slow at first | A queue widens step by step. [The pool](busy-backends.md#when-to-open-another) does too |

## The rule

    patience = fixed x (3 ms x (busy - 1.5) + 10 x delay)

`busy` is the backends that all nodes' flushes keep busy, and `fixed` the part of those that larger batches could spare. `delay` is by how much an empty request takes longer than its least,
which is mostly its wait for a core. It needs no count of cores, and it shows sessions' and other clients' load too: it was 0.1 ms on an idle server and 1.5 to 4 ms on a full one.

Waiting lowers `fixed`, so the rule settles by itself. A row waits only if another is likely to come in that time, and for at most half of its client's time between two rows.
That one limit replaced the tests for a queue gone quiet and for eager clients. The size at which a batch leaves early now follows the rows of all queues.

We also weighed a patience of `busy` squared, on paper. It makes a quiet table wait 10 ms beside a flood whose batches are large already, and gains nothing by that.

## Choosing the constants

Large, history seed 3 (three tables), 75,000 rows/s, before `delay` was added. Worth is a flush's fixed cost in rows; the code of that time doubled it on a busy server.

| ms for each busy backend | Longest wait, ms | Worth | p50, p99, ms | Server µs a row | Batch |
|---|---|---|---|---|---|
| The old rule, in a run of its own that was still behind from its start | | 15 | 14.0, 514 | 70 | 51 |
| 1 | 10 | 15 | 7.1, 14.8 | 68 | 39 |
| 3 | 10 | 7.5 | 7.6, 16.1 | 63 | 46 |
| 3 | 10 | 15 | 9.0, 17.7 | 62 | 57 |
| 3 | 10 | 30 | 9.6, 19.8 | 58 | 59 |
| 10 | 10 | 60 | 11.8, 21.5 | 53 | 81 |
| 10 | 15 | 30 | 12.3, 23.0 | 51 | 90 |

Saturated, in thousand rows/s:

| Worth | Old rule | 7.5 | 15 | 30 | 60 | 120 |
|---|---|---|---|---|---|---|
| Seed 3, three tables | 105 | 121 | 137 | 139 | 130 | 123 |
| Seed 2, one table | 148 | 145 | 135 | 131 | 120 | 132 |
| Seed 5, one table, three drivers | 132 | 118 | 140 | 121 | 116 | 112 |

So only the load with several tables gained. We had expected larger batches to help all three. On seed 2 they left more of the cores idle.
Worth is now 20 on any server, and half of that again for each further table in a shared flush.

The runs of seeds 2 and 5 at 100,000 rows/s had a p99 of over a second, where the old rule's shorter runs had 22 and 45 ms. They stored more than was offered, so they were likely still behind from their cold start.
Flushes did not yet widen by steps then.

With the final rule, large. A cell has p50/p99 in ms and the server's µs a row at a fixed rate, and then thousand rows/s saturated:

| Variant | Seed 3, at 100,000 | Seed 4, at 145,000 | Seed 6, at 120,000 |
|---|---|---|---|
| **As it is** | 9.4/19.1, 48; 162 | 7.0/14.8, 34; 213 | 9.2/17.2, 47; 160 |
| Worth 10 | 7.4/18.4, 56; 159 | 6.6/14.3, 38; 217 | 8.3/17.3, 54; 157 |
| Worth 40 | 168 | 208 | 152 |
| A longest wait of 5 ms | 7.9/16.9, 57 | 6.9/13.1, 34 | 8.9/17.1, 48 |
| No growth with crowding | 9.9/19.4, 52; 149 | 6.6/14.9, 33; 215 | 8.8/18.2, 48; 154 |
| Four more flushes at once | 9.3/19.1, 50 | 6.8/15.6, 33 | 8.9/16.0, 48 |

The runs lasted 20 s and had no checkpoint. No variant is better on all three, so sizes are no longer the limit. Saturated, the server is 82% busy, with four or five flushes waiting for a page.
Seed 3 needed 6 s to work off its cold start.

## Cold start: missed

The reference row at 70,000 a second, three runs: the p99 of the first 250 ms was 175 to 207 ms, of the second 35 to 88, and of the third 12 to 15. It had been [325, 229 and 78](held-rate.md#cold-start).
On the small set-up no row is answered for over 60 ms: a login takes 10, the first study 40, and the first flush 12 or more. Sessions' new backends, and the rollbacks that turn guards on, come after that.
For its first second a node also takes all rows for its own, since other nodes' backends report late. To start from an equal share was not tried.

## Slow states

`TestNoSlowStateOutlastsAStall` draws servers of 2 to 16 cores with up to 16 queues, at loads of up to 65%, and stalls them for half a second. Their cores are shared evenly and show no contention,
so that neither crowding nor a quota helps. At first more than 25 of 600 never recovered, or never kept up.

Flushes that queue for a core look slow, slow flushes were cut smaller, and smaller ones were more. Now `delay` narrows a queue, which left 2 of 200, each with 16 queues.
Over 5 ms it also stops the cutting, which left none of 500.

No model showed our other mistake. Patience was at first counted from the last batch. On a saturated server rows come in waves, so the first of each left alone, and on two nodes of three
about a third of the flushes had five rows or fewer. Such flushes have no guards, so 2 to 3% of all aborted. Mending it took a 2-core server from 66,100 to 67,500 rows/s, which is within the noise.

## What it costs elsewhere

In the model, old and new, as p50/p99 in ms:

| Load | Commits of 0.3 ms | Of 4 ms |
|---|---|---|
| 5,000 rows/s on three nodes | 0.62/1.11, 0.62/1.03 | 4.3/5.8, 4.3/5.0 |
| 10,000 | 0.80/1.56, 0.89/1.21 | 4.4/5.7, 4.5/5.3 |
| 20,000 | 1.37/2.74, 1.06/1.38 | 5.0/6.4, 4.7/5.3 |
| 64 clients, back to back | 1.10/2.05, 1.16/1.59 | 4.4/7.2, 4.5/4.6 |

At 20,000 rows/s a batch has 5 rows and not 9, so one table under a moderate load costs the server more than it did. With only one free backend, the median at 5,000 was 0.76 ms.
With no wait at all, 64 clients under slow commits took every backend and lost a tenth of their rate. So about ten flushes now share a commit's time evenly.

A lone client is unchanged there. With an earlier form of the rule, on the small set-up, 8 clients got 6,800 and then 7,300 rows/s, and 200 got 63,600 and 64,700.

## What gained nothing

| Idea | Result, on the small set-up; for the application load unless said |
|---|---|
| A table gets its own queue at 5,000 rows/s, not 1,000 | Batches of 90 and not 25, at the same 135 µs a statement |
| Test for new casts once a flush, not for each table | Without that test at all, about 1% of the server's time |
| A backend counts as cold for 0.2 s, not for its first lease | 57 backends either way |
| Few and large flushes on a 2-core server: Worth 8, 20 and 60, reference row | 63,800, 67,500 and 67,500 rows/s. Batches stay near 200, since the clients are all in them. A fifth of that server goes to 1% of other work, and a fifth to claims and probes |
| No free backends once the rows' own work fills one | Reference row at 25,000 a second: 84 µs a row and not 94, at the same 2.7/6.5 ms. The old rule had 77, at 6.2/12.0. But in the model 500 clients under slow commits lost 6% |
