# A flush can close a deadlock for an application's transaction (open)

Case: `wrong-flush-makes-transaction-deadlock-victim`. Found by a model testing merged statements.

**How it shows.** A transaction has waited for another for nearly `deadlock_timeout`. A flush then waits for a row of the first, while it holds a key that
the second needs. The first one's check finds the circle, and it gets 40P01. The case passes on an idle machine, where the flush gives up after 25 ms, and failed
in about half of its runs at a load of over 300 on 32 cores, where flushes wait longer.

**Cause.** A flush holds several clients' keys while it waits, and the server aborts whoever runs the check, however soon the flush would have given up.

**Why it is open.** Only a flush that never waits closes no circle, and `INSERT` has no `NOWAIT`. The shortest `lock_timeout`, 1 ms, narrows the window without closing it,
and also ends the waits that flushes need to extend a table or to follow each other on a key. Locking keys beforehand with `SKIP LOCKED` cannot see an uncommitted
insert, and needs rights that an insert does not. A lower `deadlock_timeout` for flushes needs a superuser, and makes them check only once. We tried none of these.
No row is lost or doubled, and the transaction gets an error that applications must already expect.
