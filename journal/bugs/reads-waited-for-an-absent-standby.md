# Statements that wrote nothing waited for an absent standby

Case: `hang-reads-wait-for-an-absent-standby`. Found by a model testing faults.

**How it showed.** At the default level, `EXPLAIN UPDATE`, `DO` and an `UPDATE` of no rows hung while the synchronous standby was away.

**Cause.** A backend's first doubt, and its first after a reload, always got a barrier, since no earlier load time was known to compare with.

**Fix.** The server says whether the backend has ever read its configuration again. Ahead of a simple Query that may commit a write, the load time is
read if the last reading is over a second old.

**Cost.** At most one more round trip a second on each backend.

**Since then.** The gaps that this left led to [a new design](hint-decided-what-was-durable.md).

**Test.** `TestWhatWritesNothingDoesNotWaitForTheStandby` in test/sessions.
