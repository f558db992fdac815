# Upserts with hot keys

## Problem

Counters with Zipf keys reached 2.8 times the unbatched ceiling, with the database 14% busy. The wait events showed why: 0.9
backends running and 2 waiting for a `transactionid`. Every batch holds the hottest keys until it commits, so the flushes of all
nodes together run one at a time, and 20 µs a row on one core is 50,000 rows/s.

## Options

Putting the hot keys last in a batch [could gain 1.4x at most](flush-policy.md). Adding up a key's increments in the proxy is not
exact: each client must get its own count back, and only the server knows what the expression means.

So each node divides the keys by the same hash, and flushes each stripe by itself. One run each, on a busy host:

| Stripes | Thousand rows/s | p99 ms | Database µs a row | Rows a batch |
|---|---|---|---|---|
| 1 | 58 | 149 | 18 | 607 |
| 2 | 97 | 95 | 21 | 262 |
| 4 | 102 | 137 | 27 | 113 |
| 8 | 96 | 140 | 34 | 46 |

Two and four could hardly be told apart. We took four, which depends less on where the few hottest keys fall. On a quiet machine,
three runs each in turn, it gave 101,000, 93,000 and 94,000 rows/s against 50,000, 55,000 and 59,000. The median latency fell
from 68 ms to 21, p99 stayed between 135 and 230, and a row cost 35 µs instead of 20.

We had expected over 3x. But closed-loop clients pile up in the stripe with the hottest key. That key has 6% of the rows, each of
which needs a statement of its own, while the other stripes spend CPU on small batches.

The first version divided any shape that repeated a key. A differential case with six rows then committed them one by one, so
now only batches of 128 rows start the division.

## A queue for the hottest keys

Since clients pile up behind the hottest key, we gave the few hottest keys a queue of their own, so that the stripes would run free (7accba7). It was worse: 42,000 to 70,000 rows/s
with a p99 of 1.1 to 1.7 s, against 65,000 to 78,000 and 230 to 320 ms without it, on a busy host. Each node found its own set of hot keys. Where two disagreed, one's stripe waited for the other's
hot queue, which stripes by a common hash never do. It was removed in 61d1407.

## Since then

Stripes are now halved one by one, into eight at most, and [the repeats of a key are folded](folding-repeats.md). The halves nest, so nodes that have divided differently wait only within one branch.
