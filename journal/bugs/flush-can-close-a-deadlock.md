# A flush can close a deadlock for an application's transaction (narrowed)

Cases: `wrong-flush-makes-transaction-deadlock-victim`, which is right since the third attempt, and `wrong-flush-closes-a-deadlock-that-it-cannot-foresee`, which is open. Found by a model testing merged statements.

**How it shows.** A transaction has waited for another for nearly `deadlock_timeout`. A flush then waits for a row of the first, while it holds a key that
the second needs. The first one's check finds the circle, and it gets 40P01. Flushes that were aimed at the 40 ms before that check caused it in 151 of 320 tries.

**Cause.** A flush holds several clients' keys while it waits, and the server aborts whoever runs the check, however soon the flush would have given up.

**Why it is open.** Only a flush that never waits closes no circle, and `INSERT` has no `NOWAIT`. No row is lost or doubled, and the transaction gets an error that applications must already expect.

| Tried | Result |
|---|---|
| A build whose flushes of several rows wait 1 ms, the shortest `lock_timeout` | No victim in 320 tries, which left 3 ms between the flush and the second transaction. The window is narrower, and still open. But flushes also wait for each other: with two nodes and 100 hot keys, 21% rolled back where none had, and the rate fell by 10 and 19%. Plain inserts had up to 1% of rollbacks, each of which wastes IDs |
| Locking the keys first with `FOR NO KEY UPDATE NOWAIT`, by hand | It saw an updated row. It missed an uncommitted insert and a locked parent row, for both of which the upsert then waited |
| On paper, a lower `deadlock_timeout` for flushes | It needs a superuser, and a flush checks only once, perhaps before the circle is closed |
| On paper, holding flushes back while `pg_locks.waitstart` shows that a check is near | Another session's timeout cannot be read, and a busy server runs the check late. Every long wait in the database would stall all merging |

## A second attempt

The idea was a flush that never waits while it holds a key. It first waits for other flushes by advisory locks, for which no application waits. Then it takes its rows
`FOR NO KEY UPDATE SKIP LOCKED`, and leaves out those that it could not have. We ran that as SQL on PostgreSQL 18, with 30 keys, a `deadlock_timeout` of 200 ms, and flushes aimed at the 22 ms before the check.

| The first transaction holds | Victims in 30 tries: today | With a wait of 1 ms | With `SKIP LOCKED` |
|---|---|---|---|
| A row that the flush updates | 29 | 0 | 0 |
| A new row with one of its keys | 30 | 0 | 25 |
| A parent of one of its rows | 30 | 1 | 29 |

It would make the case right and leave the bug. Parents could be locked the same way, by a role that may update them, but nothing shows an uncommitted key without waiting for it.
It also took 234 µs in place of 153 for the 30 rows, and a slot of the lock table for each key. So it was not built.

Once a table has had a blocked row, its flushes wait only 2 ms for the next second. So the wide window opens at most about once a second for a table and node, unless its keys are hot.

## The third attempt, which is kept

The short wait of the first table is needed only when some session is about to run its check, and `pg_locks.waitstart` shows that coming. So a flush of several clients' rows
looks there, once in 200 ms for each node, in the same round trip. If a session has waited for between 0.4 and 1.25 of `deadlock_timeout`, flushes of the tables that waiting sessions of its database
hold wait 1 ms. Where keys are hot they take turns first, since they could no longer outwait each other. A lone row waits in full. With no such session nothing changes but for the look.

Flushes aimed at the 25 ms before the check, with the second transaction up to 3 ms behind them, made a victim in 29 of 120 tries before, and in 1 of 120 after, on a busy machine.

| Two nodes, 300 clients, four cores of a very busy machine; thousand rows/s in two runs | Before | After |
|---|---|---|
| 100 hot keys | 14.4, 12.4 | 13.9, 11.8 |
| The same, with a session always near its check | 13.4, 13.1 | 14.2, 10.0 |
| Plain inserts | 28.9, 20.1 | 29.0, 19.6 |
| The same, with such a session | 28.1, 26.7 | 27.4, 15.7 |

The machine's load more than doubled during the second runs, so they bound the cost only loosely.

A server-wide `deadlock_timeout` of 200 ms passed between two looks: `wrong-flush-closes-a-deadlock-under-a-servers-short-deadlock-timeout`. A look now lasts a fifth of that timeout, and a flush waits for two fifths at most.
So such a server's locks are listed more often. The case was then right on 18. It aims at a few milliseconds, and is not kept; `TestShortDeadlockTimeoutHasMoreLooks` is.

**Left open.** That millisecond; a session with another `deadlock_timeout` than the flush's role has; and a check that the server runs late.

**A fourth attempt** made flushes wary from 20 ms of any session's wait, in place of 400. The open case was then right in three runs of three. With an own timeout of 100 ms in place of 300, one of three still had a victim.
Flushes on hot keys wait that long for each other, and so would mostly be wary. It was not kept. Nothing is left to try but flushes of one row.

**Test.** `TestFlushMakesNoBystanderADeadlocksVictim`, with upserts, updates, a trigger, a new key, a parent and units.

## Why no further attempt was built

Only a flush that never waits while it holds another client's key is safe, so each option was judged by that, on paper.

- The shortest `lock_timeout` is 1 ms, and the server fails whoever runs the check. Only a superuser can make that the flush.
- Rows could go singly whenever a waiting session holds their table. That is exact. But single rows on a hot key wait for each other, and so would keep that state on.
- The timeouts of roles could be read from `pg_db_role_setting`. That misses the case's, and leaves the millisecond.
