# A row's now() was later than its commit

Case: `wrong-now-of-a-copied-row-is-later-than-its-commit`. Found by a model testing merged inserts.

**How it shows.** In a batch of a thousand narrow rows, the last ones had a `now()` up to 0.3 ms after their `clock_timestamp()`.

**Cause.** Each row's time is a microsecond after that of the one before, on the guess that no row takes less.

**Considered.** Waiting only before a `COPY`. The case then showed the bug for arrays too, and again for under 512 of those on a table with no index.

**A first fix** read the transaction's age in the first round trip, and held the rows in the node. It spared batches of under 32 rows, and of under 512 on a table with an index, on the guess that the statements ahead of them take long enough.
On PostgreSQL 15 and 16 those are one fewer, and about one run in six then had rows up to 2 µs ahead.

**Fix.** Ahead of any `COPY` or arrays, one statement returns only when the server's clock has reached the last row's time. It has no threshold, and no flush needs a round trip for it.

**Cost.** One statement in a flush of one round trip, and up to a microsecond a row of the server's CPU if the transaction is still that young. It was not measured by itself.

**Test.** The case. It needs a quick machine to fail; a test in Go with 1,500 clients did not. Arrays were tried by that case under `wal_level = logical`.
