# Folding the repeats of a hot key

## Problem

Counters with Zipf keys reached about 4.6 times direct, with a p99 of 270 ms; the aim was 7. The hottest key has 6% of the rows. One statement may not update a key twice,
so each repeat cost a statement and a version of the row, all in [one stripe](hot-keys.md) and so on one core. Closed-loop clients then pile up in that stripe, which is the tail.

## Options

| Option | Result |
|---|---|
| Eight stripes for four | [10 to 34% more rows](held-rate.md#hot-keys), and mostly a longer tail |
| Halve only the stripes in which rows pile up | Kept, since it also serves updates and triggers. By itself it gave counters nothing: see the first line below |
| Add up the steps in the node, and send one row | Not exact. The server tests each proposed row, although the key exists |
| Put the sum into the last row's parameter | It may not fit that type, and the parameter may be used twice. Not built |
| **Send every repeat, and let only the last of a key update** | Chosen |

We had written that adding up cannot be exact, since only the server knows what an expression means. A whitelist knows it for `t.n + step`. `ON CONFLICT DO UPDATE .. WHERE false`
tests the proposed row and changes nothing, and a later row of the same statement may still update that key. So a batch takes two statements: each key's first row, and then all repeats.
The last of a key returns its count, and the node subtracts the steps to get the others'. Larger batches fold more, so the hot stripe now catches up by itself.

## What keeps it exact

| Danger | Rule |
|---|---|
| A count on the way would overflow | All steps go one way, so it lies between two that the server has accepted. Other rows take the old rounds |
| It would fail a check, key, foreign key or index expression | Nothing may read an assigned column. Overwritten values have a fixed size, and are not NULL |
| A guard inside the statement leaves out a row whose step is in the sum | Guards run in the earlier round trip, which holds no row's lock. A distant server with guards on therefore gets no folding |
| A trigger or a logical slot would miss the versions | Neither folds |
| Two keys have one hash | Their bytes are compared |
| `+` is the user's own | Any such operator on integers stops it. The first version looked only for the user's *functions*; a test with `CREATE OPERATOR + (.. FUNCTION = int84mul)` got wrong counts |

## Measured

PostgreSQL 18 on 8 cores, three nodes, 4,000 clients, 1% bad rows and 1% other work. One run of 3 s each, in turn; all audits clean.

| | Thousand rows/s | Times direct | p99, ms | Server µs a row |
|---|---|---|---|---|
| Up to eight stripes | 92 | 6.0 | 277 | 64 |
| With folding | 144 | 9.5 | 66 | 40 |
| Slow commits, up to eight stripes | 78 | 12.9 | 463 | 59 |
| With folding | 115 | 19.2 | 124 | 41 |

The runs with folding also had the last two fixes of [a slow state](bugs/fight-over-hot-keys-kept-itself-on.md). Updates by key do not fold yet.
