# What the database waits for

PostgreSQL 18.6 on 8 cores, three proxies and 4,000 clients, unless a line says otherwise. The same build's cost differed by half
between hosts, so only figures of one table or one sentence compare.

## The long run's tail was the load generator's

A rate that held for 6 s did not hold for 70, and we blamed the checkpoint. Then we sampled wait events every 20 ms beside the
latency of each 3 s. At 195,000 rows/s p99 was 21 to 23 ms in most intervals, and 50 to 190 ms in nine. Five of those came before the
checkpoint, their spacing grew steadily, and the database waited for nothing unusual in any of them.

Each client appends its attempts to a slice. At a fixed rate all 4,000 slices fill at the same moment, and the generator stopped
to copy them, while latency ran from the time an attempt was due. It now makes the room beforehand. This changes the measurement
and not the proxy, so earlier long runs understate every build.

With the room made, one 70 s run held 175,000 rows/s with a p99 of 23.8 ms. That is 6.9x, on a host that saturated at 8.5x. Five of its
24 intervals passed 25 ms: the first three, while the table was small, the one in which the checkpoint began (43 ms), and one under
the checkpoint and an autovacuum (48 ms). The others had 17 to 24 ms.

The checkpoint hardly lowers the ceiling. A saturated 70 s run gave 204,000 to 242,000 rows/s before it, and 204,000 to 247,000 during
it. Extending files and writing WAL each held up about 0.3 backends. So 8x needs a saturation of about 10x, and what limits that is
[the closed loop](#clean-rows-against-the-bulk-ceiling): the database was 58% busy.

## Where a row's CPU goes

| Part | µs a row | Found by |
|---|---|---|
| COPY with two indexes, and drawing the IDs | 12.5 | Forms taking turns, with no proxy |
| The guard for CHECK | under 0.5 | The same |
| The probe for duplicates, [now mostly gone](recent-keys.md) | 3 | The same |
| Replays of 1% of the rows, at about 300 µs each | 3 | `perf` by process, and `bad1` against `clean` |
| Aborts while guards are off | none seen | Under 0.1% of flushes, since bad rows keep the guards on |

In the profile of clean flushes the first entries are `_bt_compare`, the buffer table's hash, `_bt_checkpage` and the pins and locks
of pages: together a quarter of the samples, all on the way down an index. A replay's profile is flat, and a third of it is the kernel.

Sampling context switches with their stacks shows which lock a backend sleeps on:

| Load | Sleeps on a lightweight lock |
|---|---|
| `bad1` | 82% on the way to an index leaf, 13% for WAL |
| `insert-only` | 86% on the way to an index leaf, 4% for the sequence |
| `partitioned` | 82% on the parent table's heap pages, inside the foreign key's check; 10% on an index leaf |

## Forms that did not help

No proxy, forms taking turns every 100 ms, clean rows. Thousand rows/s, and in brackets backend µs a row:

| Connections x rows | COPY | In key order | No prelude | Arrays, IDs by default | Partitions, parents probed | Not probed | And grouped by partition |
|---|---|---|---|---|---|---|---|
| 3 x 1,000 | 277 (8.8) | 283 (8.1) | 287 (8.6) | 245 (9.9) | 155 (17.5) | 171 (15.4) | 175 (14.6) |
| 4 x 750 | 387 (8.2) | 376 (7.8) | 358 (8.5) | 306 (9.9) | 217 (16.2) | 243 (14.4) | 250 (14.1) |
| 6 x 500 | 460 (8.6) | 455 (8.3) | 450 (8.8) | 281 (12.5) | 277 (17.4) | 284 (15.8) | 302 (15.3) |
| 7 x 330 | 365 (11.8) | 385 (11.4) | 359 (11.9) | 242 (15.9) | 251 (21.1) | 268 (19.2) | 282 (18.4) |
| 10 x 330 | 379 (13.2) | 404 (12.6) | 374 (13.3) | 207 (19.0) | 203 (28.1) | 214 (25.6) | 226 (24.3) |

Sorting saves about 4% of the CPU, and through the proxies we could not see it. A prelude that returns arrays instead of rows saved 2%.
Neither was kept.

## Clean rows against the bulk ceiling

The database is only 56% busy, so the limit is the closed loop: rate is clients over round trip, and a row spends about half of its
round trip outside the database. On one host, one run each:

| Change | Thousand rows/s | Database busy | Backends waiting for a proxy |
|---|---|---|---|
| None; the bulk ceiling was 394 | 337 | 56% | 0.5 |
| No `RETURNING`, with a prelude | 342 | 55% | 0.5 |
| The same with no prelude, as for a role that cannot draw IDs | 366 | 56% | none |
| Fewer flushes, of 600 rows instead of 380 | 296 | 41% | 0.4 |
| 8,000 clients, to test the explanation | 409 | 69% | 1.1 |

So the prelude's round trip costs about 7%. A client that asks for its ID needs it: COPY returns nothing, and IDs drawn before their
rows arrive would not rise in the order of acknowledgments.

## Partitions with a foreign key

The server checks the key by a query for each row, which locks the parent. Concurrent flushes share the hot parents, so each such lock
makes a multixact while it holds the parent's page, and in this workload the hottest hundred parents are on one page. No form
avoids that query, and skipping it is not ours to do.

On a fast host `partitioned` reached 190,000 rows/s, 6.9x, where its own bulk ceiling was 297,000. On a slow one it reached 132,000, 5.7x,
against 231,000. The bulk ceiling has no bad rows, and so no guards and no replays. What we tried, on slow hosts:

| Design | Thousand rows/s | Database µs a row | Backends waiting for a page |
|---|---|---|---|
| Arrays with `ON CONFLICT DO NOTHING`, and [COPY with remembered keys](recent-keys.md) | 119-136, and 122-149 | 46-52, and 37-44 | 2.1-2.5, and 2.1-2.7 |
| The latter, on another host | 121, 119 | 43, 43 | 1.8, 2.0 |
| With the rows in key order | 125 | 41 | 1.5 |
| Fewer flushes, of 600 rows instead of 390 | 127, 120 | 32, 33 | 0.6, 0.6 |

More flushes wait for the page and fewer leave cores idle, and the rate is the same. We kept the number that the table above favours
on a fast host. By that table, dropping the probe for parents could still add up to a tenth.

## A role that may only insert

It cannot call `nextval`, so concurrent flushes interleave their IDs and all write to the primary key's last page: 5.6 of 8 backends
were waiting for a page. Without a proxy, taking turns through advisory locks, two at a time, gave 119,000 rows/s against 147,000.
Fewer and larger flushes did help, so such a shape now starts another flush for every 400 waiting rows, not 160. Two runs each gave
117,000 and 114,000 rows/s against 89,000 and 90,000, and 1.5 backends waiting for a page instead of 5.

COPY leaves the contention behind, and without `RETURNING` this role is as fast as any. With it, the role would have to find its rows
again, and it may read no column but the ID. A grant of `USAGE` on the sequence is the cure.

## Rows of 2 KB

`row2k` ran at 106,000 rows/s where the bulk ceiling for those rows was 135,000. That is 79%, where small rows reach 65% to 86%.
