# A long tail of tables and roles

This design has been replaced: see [one-flush.md](one-flush.md).

## Problem

`carpoolbench suite tables1000` spreads rows over 1,000 tables and 20 roles by Zipf's law, which makes 20,000 forms on each node.
It ran at 0.53 to 0.64 of the direct rate, and at a fixed 11,000 rows/s its p99 was seconds. Few rows had a batch mate, and a rare
form's rows were replayed.

`pg_stat_statements`, for 5 s of a run at 12,300 rows/s and 551 µs of database CPU a row:

| Statement | Calls | Planned afresh |
|---|---|---|
| Clients' inserts, alone | 51,029 | 47,011 |
| Making their commits durable | 63,888 | 0 |
| Probes of their sequences | 61,037 | 21,220 |
| Merged statements, of about one row | 11,697 | 83 |

So a row cost three statements, a commit and a plan, where a direct one costs a statement and a commit. The plans came from the
clients' own Parse messages: 4,000 clients each meet each table anew. The profile was flat, led by hash and catalog cache look-ups.

## Options

| Option | Outcome |
|---|---|
| A cheaper replay | Worked out: at best the direct rate, as each row still has its commit |
| A transaction for each row, committed asynchronously, and one durable commit behind them | Needs no study at all. Rejected: a row is visible before it is durable, so another client's `DO NOTHING` could skip a key that a crash then frees |
| Several shapes' merged statements under one commit | Worked out: a merged statement depends on the role's rights, so 60,000 studies, and for each table on each backend four round trips to prepare and stamp it |
| One backend for all roles, with `SET ROLE` | Needs the proxy's user to be a member of them all |
| **Clients' own statements, of any tables, under one commit for each role** | Chosen |

With the client's own statement the server checks the rights, each reply has one owner, and the statement that fails names the bad row.
What is left of a verdict is whether user code runs and whether rows could see each other, and that is the same for all roles. So there are
1,000 studies a node and not 20,000. What can differ between roles (the search path, the isolation level, row security) went into the
table's version, which every flush compares. A client's Parse joins the same batch, as a Parse with no row.

Sharing a commit needed three more rules. Deferred foreign keys are made immediate, or two tables' rows could be each other's parents.
Rows are sorted by table and key. A batch has at most 32, since each may wait 25 ms for a lock and the sum must stay under `deadlock_timeout`.

## Following the bottleneck

Single runs of 7 s on a machine with other work (load 25 to 40), unless said. CPU a row was much steadier than the rate.

| Step | rows/s | Database CPU a row, µs |
|---|---|---|
| Replays | 12,300 | 551 |
| Mixed batches; a form with 16 rows a second keeps its own shape | 34,400 | 214 |
| Only one with 1,000 rows a second does | 51,300 | 150 |
| The same, with one flush at a time for each role | 50,000, and twice the p99 | 154 |
| The same, checking only one table of each batch: wrong, but a bound | 83,200 | 90 |
| **Checking only tables that may have changed** | 66,300 | 111 |

- The first two rows were measured with `pg_stat_statements` on. In the second, own shapes made 25,000 flushes of one or two rows in 5 s.
- We guessed that too many cold backends were the cost, and that one flush at a time would help. It did not.
- Comparing a table's version takes 26 µs on a warm backend, and seemed affordable. In the run it was two fifths of the database's
  time. One hashed sum in place of ten sorted lists took 23 µs, and was dropped. `b621cce` is the version that always compares.
- The stamp that merged flushes use fails the flush when it trips. For a statement that names 1,000 tables, every `ANALYZE` would then
  cost every backend a flush. So here a changed stamp only turns the comparison back on, and one backend's comparison counts for all.
- A study spent 1.4 ms, more than on anything else, hashing every function in `pg_proc` to find two.

## Result

`carpoolbench suite tables1000` on PostgreSQL 18, three runs each, taken in turn. The machine has 32 cores, 8 of them the database's, and had
other work (load 33 to 68, ours included). Every audit was clean.

| | rows/s | p99, ms | Database CPU a row, µs |
|---|---|---|---|
| Direct connections | 25,900, 24,600, 27,300 | | |
| Replays (`8a45a06`) | 18,500, 15,900, 15,500 | 472, 1,921, 2,626 | 378, 463, 476 |
| Mixed batches (`7665440`) | 67,200, 63,900, 70,300 | 168, 172, 160 | 111, 114, 105 |

That is 2.6 times the direct rate. At a fixed 11,000 rows/s the rarest tables' p99 was 17, 7 and 9 ms; at 33,000, half of the new rate, it was 33 ms in one run.

The benchmark warms the proxies up for 10 s, and direct connections for one. Given the same 20 s in all, 32 direct connections reached 27,900. Given one second,
the proxies reached 2,100: **three cold nodes took 7 s to catch up with 11,000 rows/s**, with a p99 of up to 4.3 s. In that time they open 192
backends, plan the catalog queries on most of them at 20 ms each, and make some 5,000 studies, a quarter of them because another role's was late.

`tables50`, `bad1` and `fixed` do not mix, and did not move: 240,000 and 246,000 rows/s, 299,000 and 297,000, and a p99 of 4.9 ms both times
(`52501ad` and `34e4c1f`, 3 s each). Two more pairs ran at a load of over 100, and show only a like CPU a row, but for one run of `tables50` at 43 µs before.

## What was tried and left

- **Mixed batches for 50 tables** cost 41 µs a row against 25 for shapes of their own (one run each). They stay off below 256 forms.
  With 400 tables and one role they doubled the rate, from 42,300 to 82,800.
- **Upserts' longer lock wait** (`9f9c223`). With hot counters on 200 tables and 20 roles, 100 ms gave 37,900 rows/s, a p99 of 735 ms, and 657 ms
  for the rarest tables. 25 ms gave 43,200, 1,833 and 127; replays had given 21,400, 1,203 and 343. We kept the bystanders' figure. Hot keys
  that many roles share remain slow.
- **More roles than backends** is unchanged: logins limit it, and [backend-budget.md](backend-budget.md) has that.

## Mistakes

- A locked table's rows were first replayed, to get them out of the shared queue. That broke the promise that they stay parked, and
  few could be gathered for a test. Now the table is marked stale, and its rows wait for a study, which waits for the lock.
- That showed an older fault: a client's `lock_timeout` did not end its wait for a study.
- The first draft forgot that at `REPEATABLE READ` the check reads an old snapshot. Such forms do not mix.
- A review found that a role at its connection limit, if first to send a form, kept other roles waiting for its study. They now begin their own after 250 ms.
- Replays of a simple query sent their RowDescription before a trigger's notices, where the server sends it after. The differential
  cases found that when refused forms were replayed.
