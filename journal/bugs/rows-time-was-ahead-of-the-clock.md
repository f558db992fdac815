# A row's now() was later than its commit

Case: `wrong-now-of-a-copied-row-is-later-than-its-commit`. Found by a model testing merged inserts.

**How it shows.** In a batch of a thousand narrow rows, the last ones had a `now()` up to 0.3 ms after their `clock_timestamp()`.

**Cause.** Each row's time is a microsecond after that of the one before, on the guess that no row takes less.

**Considered.** Waiting only before a `COPY`. The case then showed the bug for arrays too, and again for under 512 of those on a table with no index.

**Fix.** The first round trip reads the transaction's age, and the node holds the rows until the clock has reached the last one's time. Large flushes over arrays get such a round trip too.

**Cost.** Up to a microsecond a row, less that round trip, and the timer's lateness. It was not measured by itself.

**Test.** The case. It needs a quick machine to fail; a test in Go with 1,500 clients did not. Arrays were tried by that case under `wal_level = logical`.
