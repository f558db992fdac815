# The backstop made more reads wait for an absent standby

Case: `hang-reads-that-name-a-level-wait-for-an-absent-standby`. Found by a model testing the fixes of the barriers.

**How it showed.** With the standby away, no read at a low level was answered, nor one that only named `client_min_messages` or set the level to `on`, nor `DISCARD ALL`.

**Cause.** A proof that nothing was stored was no longer believed once either setting was named, or the level was low.

**Fix.** Only a level that may be low counts. While the standby is known to be away, such a read has its locks looked at ahead of its commit, as unproved code has.
A Query from `BEGIN` to `COMMIT` has that sent by itself (`hang-query-of-reads-at-a-low-level-waits-for-an-absent-standby`). Any other of several statements [still waits](reads-still-wait-for-an-absent-standby.md). To believe the proof there would lose the rows of its next gap just when a failover is likeliest.

**Cost.** During that fault, a copy of the server's lock table for each such read, and a lone `SELECT` has a later `statement_timestamp()`. `current_query()` lacks a `COMMIT` that is sent by itself.

**Test.** `TestUncheckedReadDoesNotWaitForTheStandby` and `TestQueryWhoseCommitIsCutOffEndsAsDirectly`.
