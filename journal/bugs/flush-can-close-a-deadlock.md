# A flush can close a deadlock for an application's transaction (open)

Case: `wrong-flush-makes-transaction-deadlock-victim`. Found by a model testing merged statements.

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
